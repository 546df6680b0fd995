package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Version;
import dev.magpie.server.security.TlsEngines;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the release archive holds. {@link ReleaseIT} runs it. */
class ArchiveIT {
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)(?:#([^)\\s]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @SuppressWarnings("NullAway.Init")
  @TempDir
  static Path dir;

  @BeforeAll
  static void unpack() throws Exception {
    String archive = "target/magpie-" + Version.NUMBER + ".tar.gz";
    Cli.ok(new ProcessBuilder("tar", "-xzf", archive, "-C", "" + dir, "--strip-components=1"));
  }

  @Test
  void itHasTheClientsAndNoLibraryThatOnlyTestsOrOtherSystemsLoad() {
    assertThat(dir.resolve("clients/java"))
        .isDirectoryContaining("glob:**.jar")
        .isDirectoryContaining("glob:**.pom");
    assertThat(dir.resolve("clients/python/src/magpie_client/__init__.py")).exists();
    assertThat(dir.resolve("clients/node/src/index.d.ts")).exists();
    assertThat(dir.resolve("lib"))
        .isDirectoryNotContaining(
            "glob:**{rocksdb,rxjava,io_uring,jcommander,-osx-,-windows-}*.jar");
  }

  /** Without BoringSSL a node works too, only more slowly, so no other test would notice. */
  @Test
  void withItsLibrariesTlsUsesBoringSsl(@TempDir Path secrets) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = dir.resolve("lib") + "/*" + File.pathSeparator + "target/test-classes";

    ProcessBuilder probe =
        new ProcessBuilder(java, "-cp", classPath, TlsEngines.class.getName(), "" + secrets);

    assertThat(Cli.ok(probe).out().lines())
        .contains(
            "accepting nodes: OpenSslEngine",
            "calling nodes: OpenSslEngine",
            "accepting clients: OpenSslEngine",
            "library: BoringSSL");
  }

  @Test
  void theExperimentsAreOffTheClassPathOfANode() {
    assertThat(dir.resolve("lib")).isDirectoryNotContaining("glob:**-lab-{experiments,disk}-*.jar");
  }

  @Test
  void theLibrariesOfParquetAndS3AreOffTheClassPathOfANode() {
    assertThat(dir.resolve("lib")).isDirectoryNotContaining("glob:**/{parquet,s3,sdk}-*.jar");
    assertThat(dir.resolve("lib/archive"))
        .isDirectoryContaining("glob:**/parquet-column-*.jar")
        .isDirectoryContaining("glob:**/s3-*.jar");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bench", "torture", "shapes"})
  void itsLauncherRunsAndListsTheCommandOfEachExperiment(String command) throws Exception {
    assertThat(launch(command, "--help")).contains("Usage: magpie " + command);
    assertThat(launch("help", command)).contains("Usage: magpie " + command);
    assertThat(launch("--help")).containsPattern("(?m)^  " + command + " ");
    assertThat(launch("completion")).contains("_picocli_magpie_" + command);
  }

  private static String launch(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(dir.resolve("bin/magpie").toString()));
    command.addAll(List.of(arguments));
    return Cli.ok(new ProcessBuilder(command)).out();
  }

  @Test
  void everyLinkInItsPagesLeadsToAFileAndAHeadingInIt() throws IOException {
    List<Path> pages;
    try (Stream<Path> files = Files.walk(dir)) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    List<String> dead = new ArrayList<>();
    for (Path page : pages) {
      for (Matcher link = RELATIVE_LINK.matcher(proseOf(page).replaceAll("`[^`\n]*`", ""));
          link.find(); ) {
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        boolean isThere = target.startsWith(dir) && Files.exists(target);
        if (!isThere || (link.group(2) != null && !anchorsOf(target).contains(link.group(2)))) {
          dead.add(dir.relativize(page) + ": " + link.group().substring(1));
        }
      }
    }
    assertThat(pages).contains(dir.resolve("README.md"));
    assertThat(dead).as("links to what is gone, or not in cli/src/release/assembly.xml").isEmpty();
  }

  private static List<String> anchorsOf(Path page) throws IOException {
    return HEADING
        .matcher(proseOf(page))
        .results()
        .map(heading -> heading.group(1).strip().toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("(?U)[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String proseOf(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?s)```.*?```", "");
  }
}
