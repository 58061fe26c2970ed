package dev.candor.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The core must behave identically under the server and the simulator. */
class ArchitectureTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.candor.core");

  @Test
  void dependsOnNoIoPackage() {
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "dev.candor.core..",
            "dev.candor.client",
            "java.lang..",
            "java.util..",
            "java.math",
            "java.nio",
            "java.nio.charset",
            "java.time",
            "org.agrona.collections",
            "com.dynatrace.hash4j..",
            "org.jspecify..")
        .check(CORE);
  }

  @Test
  void usesNoThreadSystemClockOrUnseededRandom() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\..*\\.(Thread|Runtime|Process\\w*|Timer|Executors|\\w*ExecutorService|ForkJoinPool"
                + "|Clock|Instant\\w*|\\w*Date\\w*|ThreadLocalRandom|Random|UUID)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .accessField(System.class, "out")
        .orShould()
        .accessField(System.class, "err")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(SplittableRandom.class)
        .check(CORE);
  }

  @Test
  void safetyDoesNotDependOnTheOverlay() {
    noClasses()
        .that()
        .resideInAnyPackage("..core.causal", "..core.cache", "..core.lease")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..core.broadcast", "..core.membership", "..core.repair")
        .check(CORE);
  }
}
