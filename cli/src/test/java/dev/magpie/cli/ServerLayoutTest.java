package dev.magpie.cli;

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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Holds the server's folders to the map in docs/design/architecture.md. */
class ServerLayoutTest {
  static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.magpie.server");

  private static final Path SOURCES = Path.of("../server/src/main/java");
  private static final Path CONTRACTS = Path.of("../contracts/src/main/java");

  /** The size of release 0.5.0. Make room for a new mechanism by deleting an old one. */
  private static final int MAX_LINES = 83_888;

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
    assertThat(sourcesWithContracts())
        .filteredOn(source -> !source.startsWith(SOURCES.resolve("org")))
        .isNotEmpty()
        .allSatisfy(source -> assertThat(source.resolveSibling("package-info.java")).exists());
  }

  @Test
  void theServerDoesNotOutgrowItsLimit() throws IOException {
    assertThat(linesOf(sources())).isPositive().isLessThanOrEqualTo(MAX_LINES);
  }

  /** Release 0.5.0 had those packages in the server's module, so this is the fair comparison. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/open/the-server-is-over-its-size.md",
      withExceptions = AssertionError.class)
  void theServerWithItsContractsIsNoLargerThanRelease05() throws IOException {
    assertThat(linesOf(sourcesWithContracts())).isLessThanOrEqualTo(MAX_LINES);
  }

  private static int linesOf(List<Path> sources) throws IOException {
    int lines = 0;
    for (Path source : sources) {
      lines += Files.readAllLines(source).size();
    }
    return lines;
  }

  private static List<Path> sourcesWithContracts() throws IOException {
    return Stream.concat(sources().stream(), sourcesIn(CONTRACTS).stream()).toList();
  }

  private static List<Path> sources() throws IOException {
    return sourcesIn(SOURCES);
  }

  private static List<Path> sourcesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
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
