package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From the release archive and a list of hosts to a secured cluster, with nothing else. */
@EndToEnd(cores = 3)
class ReleaseIT {
  // What a runtime has, without any of a JDK's tools.
  private static final String JRE =
      "--limit-modules java.se,jdk.crypto.ec,jdk.management,jdk.net,jdk.unsupported";
  private static final Path ANALYZER = Path.of("/usr/bin/systemd-analyze");

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path dir;

  @Test
  void theGeneratedFilesStartASecuredClusterThatGivesTrueAnswers() throws Exception {
    Path archive = Path.of("target", "magpie-" + Version.NUMBER + ".tar.gz").toAbsolutePath();
    run("tar", "-xzf", archive, "--strip-components=1");
    // Each host is another loopback address, so that all can use the same ports.
    String net =
        "127.%d.%d."
            .formatted(
                ThreadLocalRandom.current().nextInt(1, 255),
                ThreadLocalRandom.current().nextInt(255));
    List<Process> nodes = new ArrayList<>();
    try {
      // Its six ports lie 100 apart: below those of other tests, and above Prometheus's.
      int port = 9131;
      Files.writeString(
          dir.resolve("machines.toml"),
          """
          port = %d
          install_dir = "DIR/opt"
          config_dir = "DIR/etc"
          data_dir = "DIR/var"
          cluster = { window = "1s", partial_after = "never" }

          [[machines]]
          hosts = ["NET1", "NET2", "NET3"]
          roles = ["voter", "storage", "shard"]
          java_options = ["-Xmx400m"]

          [[machines]]
          hosts = ["NET4"]
          roles = ["ingest", "api"]
          small = true
          certificate_names = ["front.test", "*.pods.magpie.test"]
          """
              .formatted(port)
              .replace("DIR", dir.toString())
              .replace("NET", net));
      run("bin/magpie", "setup", "machines.toml", "--out", "fleet");
      for (int host = 1; host <= 4; host++) {
        nodes.add(installAndStart(net + host, archive));
      }

      String url = "https://" + net + "4:" + port;
      eventually(
          () ->
              assertThat(run("bin/magpie", "status", "--url", url))
                  .startsWith("ready")
                  .doesNotContain("DOWN"));
      run(
          "bin/magpie",
          "torture",
          "record",
          "--url",
          url,
          "--rate",
          "2k",
          "--sources",
          "8",
          "--duration",
          "3s");
      assertClientsTrustOnlyTheCertifiedNames(net + "4", port);
      assertThat(nodes.get(0).info().arguments().orElseThrow())
          .contains("-Xmx400m")
          .doesNotContain("-Xms384m");
      assertThat(nodes.get(3).info().arguments().orElseThrow())
          .contains("-Xmx120m", "-XX:+UseSerialGC");
      assertThat(flagsOfANodeWith("api")).contains("MaxHeapSize=" + (512 << 20));
      assertThat(flagsOfANodeWith("shard")).contains("MaxHeapSize=" + (2L << 30));

      assertThat(dir.resolve("fleet/hosts")).isDirectoryRecursivelyContaining("glob:**.key");
      try (Stream<Path> shipped = Files.walk(dir.resolve("fleet/hosts"))) {
        assertThat(shipped.map(Path::toString))
            .noneMatch(file -> file.endsWith("ca.key") || file.endsWith(".token"));
      }
    } finally {
      nodes.forEach(Process::destroyForcibly);
      nodes.forEach(node -> node.onExit().join());
    }
  }

  private void assertClientsTrustOnlyTheCertifiedNames(String address, int port) throws Exception {
    Path hosts =
        Files.writeString(
            dir.resolve("hosts"), address + " front.test a.pods.magpie.test other.test\n");
    String names = "MAGPIE_JAVA_OPTS=-Djdk.net.hosts.file=" + hosts;
    run(names, "bin/magpie", "status", "--url", "https://front.test:" + port);
    run(names, "bin/magpie", "status", "--url", "https://a.pods.magpie.test:" + port);
    assertThatThrownBy(
            () -> run(names, "bin/magpie", "status", "--url", "https://other.test:" + port))
        .hasMessageContaining("subject alternative");
  }

  /** The JVM prints its flags and ends, so no node starts. */
  private String flagsOfANodeWith(String role) throws Exception {
    Path folder = Files.createDirectory(dir.resolve(role));
    Files.writeString(folder.resolve("jvm.options"), "-XX:+PrintCommandLineFlags -version");
    Path config = Files.writeString(folder.resolve("node.toml"), "roles = [\"" + role + "\"]");
    return run("bin/magpie", "node", "--config", config);
  }

  private Process installAndStart(String host, Path archive) throws Exception {
    run("fleet/hosts/" + host + "/install.sh", archive, "--no-systemd");
    assertThat(Files.getPosixFilePermissions(dir.resolve("etc/" + host + "/" + host + ".key")))
        .doesNotContain(PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ);
    Path unit = dir.resolve("etc").resolve(host).resolve("magpie-" + host + ".service");
    if (Files.isExecutable(ANALYZER)) {
      assertThat(run(ANALYZER, "verify", unit)).doesNotContain("magpie");
    }
    String start =
        Files.readAllLines(unit).stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findAny()
            .orElseThrow();
    Path log =
        Files.createDirectories(Path.of("target", "node-logs", "release")).resolve(host + ".log");
    return command((Object[]) start.substring("ExecStart=".length()).split(" "))
        .redirectOutput(log.toFile())
        .start();
  }

  private String run(Object... words) throws Exception {
    Process process = command(words).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private ProcessBuilder command(Object... words) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Stream.of("env"), Stream.of(words).map(Object::toString)).toList());
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "MAGPIE_JAVA_OPTS",
                JRE + " -XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + dir,
                "MAGPIE_CA",
                "fleet/secrets/ca.pem",
                "MAGPIE_TOKEN_FILE",
                "fleet/secrets/admin.token"));
    return builder.directory(dir.toFile()).redirectErrorStream(true);
  }
}
