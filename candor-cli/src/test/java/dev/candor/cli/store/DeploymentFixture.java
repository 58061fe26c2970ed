package dev.candor.cli.store;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link Deployment} without running nodes. */
abstract class DeploymentFixture {
  @TempDir Path root;
  Deployment nodes;

  @BeforeEach
  void createDeployment() throws IOException {
    nodes = new Deployment(root);
  }

  @AfterEach
  void closeDeployment() {
    nodes.close();
  }
}
