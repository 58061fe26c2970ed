package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TestPortsTest {
  @Test
  void freeAddressesAreDistinctAndNotEphemeral() {
    assertThat(Stream.generate(TestMesh::findFreeAddress).limit(200))
        .doesNotHaveDuplicates()
        .allMatch(address -> address.port() < 10_000);
  }
}
