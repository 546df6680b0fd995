package dev.magpie.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.GeneralCodingRules.ACCESS_STANDARD_STREAMS;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.Serializable;
import org.junit.jupiter.api.Test;

/** The directions in which code may depend on other code. */
class ArchitectureTest {
  static final JavaClasses MAGPIE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.magpie");

  @Test
  void modulesDependOnlyDownwards() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .ensureAllClassesAreContainedInArchitecture()
        .layer("summary")
        .definedBy("dev.magpie.summary..")
        .layer("protocol")
        .definedBy("dev.magpie.protocol..")
        .layer("client")
        .definedBy("dev.magpie.client..")
        .layer("server")
        .definedBy("dev.magpie.server..")
        .layer("lab")
        .definedBy("dev.magpie.lab..")
        .layer("bridge")
        .definedBy("dev.magpie.bridge..")
        .layer("archive")
        .definedBy("dev.magpie.archive..")
        .layer("cli")
        .definedBy("dev.magpie.cli..")
        .whereLayer("summary")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("summary", "protocol")
        .whereLayer("bridge")
        .mayOnlyAccessLayers("client", "protocol")
        .whereLayer("archive")
        .mayOnlyAccessLayers("client", "protocol")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(MAGPIE);
  }

  /** The launcher gives a node, and every other command, a class path without these packages. */
  @Test
  void onlyTheirOwnCommandsUseTheExperiments() {
    String[] experiments = {
      "dev.magpie.lab.bench..",
      "dev.magpie.lab.torture..",
      "dev.magpie.lab.shapes..",
      "dev.magpie.lab.disk.."
    };
    noClasses()
        .that()
        .resideOutsideOfPackages(experiments)
        .and()
        .haveNameNotMatching("dev\\.magpie\\.cli\\.lab\\.(Bench|Torture\\w*|Shapes)Command(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(experiments)
        .check(MAGPIE);
  }

  @Test
  void packagesFormNoCycles() {
    slices().matching("dev.magpie.(**)").should().beFreeOfCycles().check(MAGPIE);
  }

  @Test
  void summariesDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAPackage("dev.magpie.summary..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.util.logging..",
                    "org.slf4j..")
                .and(not(type(Serializable.class))))
        .orShould(ACCESS_STANDARD_STREAMS)
        .check(MAGPIE);
  }

  @Test
  void bookKeeperStaysInsideTheStorage() {
    onlyInside("org.apache.bookkeeper..", "dev.magpie.server.engine.storage..");
  }

  @Test
  void zooKeeperStaysInsideTheMetadata() {
    onlyInside("org.apache.curator..", "dev.magpie.server.engine.metadata..");
    onlyInside("org.apache.zookeeper..", "dev.magpie.server.engine.metadata..");
  }

  @Test
  void kafkaStaysInsideTheBridge() {
    onlyInside("org.apache.kafka..", "dev.magpie.bridge..");
  }

  /** The launcher gives only the archive's commands these libraries. */
  @Test
  void parquetAndS3StayInsideTheArchive() {
    onlyInside("org.apache.parquet..", "dev.magpie.archive");
    onlyInside("software.amazon..", "dev.magpie.archive.store");
  }

  /** A checker that shared code with the summaries or the nodes could share their mistakes. */
  @Test
  void theCheckerUsesNothingThatItChecks() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.magpie.lab.verify..", "dev.magpie.lab.torture.check..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("dev.magpie.summary..", "dev.magpie.server..")
        .check(MAGPIE);
  }

  private static void onlyInside(String library, String... home) {
    noClasses()
        .that()
        .resideOutsideOfPackages(home)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(MAGPIE);
  }
}
