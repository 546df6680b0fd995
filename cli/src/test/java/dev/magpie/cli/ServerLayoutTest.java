package dev.magpie.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the server's folders to the map in docs/design/architecture.md. */
class ServerLayoutTest {
  static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.magpie.server");

  @Test
  void foldersFormNoCyclesWithTheirSubfoldersCountedIn() {
    slices().matching("dev.magpie.server.(*)..").should().beFreeOfCycles().check(SERVER);
    for (String layer : "pipeline failover contracts engine".split(" ", -1)) {
      slices()
          .matching("dev.magpie.server." + layer + ".(*)..")
          .should()
          .beFreeOfCycles()
          .check(SERVER);
    }
  }

  /** Whatever it reached there, the simulation could not replace. */
  @Test
  void protocolLogicKeepsOffTheRealWorld() {
    noClasses()
        .that()
        .resideInAnyPackage(folders("pipeline failover contracts.time"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(folders("api config engine node security"))
        .check(SERVER);
  }

  private static String[] folders(String names) {
    return Stream.of(names.split(" "))
        .map(name -> "dev.magpie.server." + name + "..")
        .toArray(String[]::new);
  }
}
