package dev.magpie.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the server's folders to the map in docs/design/architecture.md. */
class ServerLayoutTest {
  static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.magpie.server");

  private static final Path SOURCES = Path.of("../server/src/main/java");

  @Test
  void foldersFormNoCyclesWithTheirSubfoldersCountedIn() {
    slices().matching("dev.magpie.server.(*)..").should().beFreeOfCycles().check(SERVER);
    for (String layer : "api group result history failover contracts engine".split(" ", -1)) {
      slices()
          .matching("dev.magpie.server." + layer + ".(*)..")
          .should()
          .beFreeOfCycles()
          .check(SERVER);
    }
  }

  /** The simulation could not replace what they reached there. */
  @Test
  void protocolLogicKeepsOffTheRealWorld() {
    forbid(
        "ingest group result history retention legacy failover clock",
        "api config engine node security");
  }

  /** The rest of the server is written against them. */
  @Test
  void theContractsAndTheConfigurationUseNothingElseOfTheServer() {
    String[] independent = folders("contracts config");
    noClasses()
        .that()
        .resideInAnyPackage(independent)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.magpie.server..", "dev.magpie.summary..")
                .and(resideOutsideOfPackages(independent)))
        .check(SERVER);
  }

  @Test
  void retriesAreRecognisedWithoutSpansOrSenders() {
    forbid("group.retry", "group.spans group.senders legacy");
  }

  @Test
  void spansAndSendersDoNotUseEachOther() {
    forbid("group.spans", "group.senders");
    forbid("group.senders", "group.spans");
  }

  /**
   * It reads the sources, since a constant that is inlined leaves no dependency in a class file.
   */
  @Test
  void theClassesThatRunAGroupDependOneWay() throws IOException {
    List<String> downwards =
        List.of("Groups", "GroupOwner", "WindowSealer", "WindowJudge", "TroubleWatch");
    for (int i = 1; i < downwards.size(); i++) {
      String file = downwards.get(i) + ".java";
      Path source = sources().stream().filter(one -> one.endsWith(file)).findAny().orElseThrow();
      String code = Files.readString(source).replaceAll("(?s)/\\*.*?\\*/|//[^\n]*", "");
      assertThat(code.split("\\W+", -1))
          .as(file)
          .doesNotContainAnyElementsOf(downwards.subList(0, i));
    }
  }

  @Test
  void noTwoClassesHaveTheSameName() {
    assertThat(SERVER.stream().filter(JavaClass::isTopLevelClass).map(JavaClass::getSimpleName))
        .filteredOn(name -> !name.equals("package-info"))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void eachPackageSaysWhatItHolds() throws IOException {
    assertThat(sources())
        .filteredOn(source -> !source.startsWith(SOURCES.resolve("org")))
        .isNotEmpty()
        .allSatisfy(source -> assertThat(source.resolveSibling("package-info.java")).exists());
  }

  private static List<Path> sources() throws IOException {
    try (Stream<Path> all = Files.walk(SOURCES)) {
      return all.filter(path -> path.toString().endsWith(".java")).toList();
    }
  }

  private static void forbid(String users, String used) {
    noClasses()
        .that()
        .resideInAnyPackage(folders(users))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(folders(used))
        .check(SERVER);
  }

  private static String[] folders(String names) {
    return Stream.of(names.split(" "))
        .map(name -> "dev.magpie.server." + name + "..")
        .toArray(String[]::new);
  }
}
