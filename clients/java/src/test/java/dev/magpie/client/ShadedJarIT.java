package dev.magpie.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Version;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class ShadedJarIT {
  private static final String NAME = "target/magpie-client-shaded-" + Version.NUMBER;

  @Test
  void theJarHoldsNothingOutsideMagpiesOwnPackages() throws IOException {
    try (ZipFile jar = new ZipFile(NAME + ".jar")) {
      assertThat(jar.stream().filter(entry -> !entry.isDirectory()).map(ZipEntry::getName))
          .contains("dev/magpie/client/MagpieClient.class")
          .filteredOn(name -> !name.startsWith("dev/magpie/"))
          .isSubsetOf("META-INF/MANIFEST.MF", "META-INF/LICENSE", "META-INF/NOTICE");
    }
  }

  @Test
  void theClientUsesNoClassThatWasLeftOut() {
    StringWriter report = new StringWriter();
    PrintWriter out = new PrintWriter(report);
    ToolProvider.findFirst("jdeps").orElseThrow().run(out, out, "--missing-deps", NAME + ".jar");

    List<String> missing =
        report
            .toString()
            .lines()
            .map(String::strip)
            .filter(line -> line.matches("dev\\.magpie\\.(client|protocol).*"))
            .toList();
    assertThat(missing)
        .isNotEmpty()
        .allMatch(
            line -> line.matches(".*-> (org.slf4j|org.jspecify|io.micrometer|jakarta.servlet).*"));
  }

  @Test
  void thePomStandsAloneAndBringsOnlySlf4j() throws IOException {
    assertThat(Files.readString(Path.of(NAME + ".pom")))
        .contains(
            "<name>", "<description>", "<url>", "<licenses>", "<developers>", "<scm>", "slf4j-api")
        .containsOnlyOnce("<scope>compile</scope>")
        .doesNotContain("<parent>", "${", "<scope>runtime</scope>");
  }
}
