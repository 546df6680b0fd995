package dev.magpie.server.engine.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a JVM of its own, whose name server is a file. A pipe in its place never answers. */
class KnownAddressesTest {
  @Test
  void aNameKeepsItsLastAddressWhileTheNameServerFailsOrIsSilent(@TempDir Path folder)
      throws Exception {
    assertThat(outputOf(Lookups.class, 0, folder))
        .contains(
            "first: 10.0.0.1",
            "never known: none",
            "moved: 10.0.0.2",
            "failing: 10.0.0.2",
            "silent: 10.0.0.2");
  }

  @Test
  void newAndMovedNamesAreFoundAfterASecond(@TempDir Path folder) throws Exception {
    assertThat(outputOf(CachedLookups.class, 30, folder))
        .contains("before: 10.0.0.1 none", "after: 10.0.0.2 10.0.0.3");
  }

  private static String outputOf(Class<?> program, int cacheSeconds, Path folder) throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.net=ALL-UNNAMED",
                "-Dsun.net.inetaddr.ttl=" + cacheSeconds,
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(java.waitFor(30, SECONDS)).isTrue();
      return new String(java.getInputStream().readAllBytes(), UTF_8);
    } finally {
      java.destroyForcibly();
    }
  }

  static final class CachedLookups {
    public static void main(String[] args) throws Exception {
      KnownAddresses.shortenCache();
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      Files.writeString(hosts, "10.0.0.1 old\n");
      System.out.println("before: " + Lookups.addressOf("old") + " " + Lookups.addressOf("new"));
      Files.writeString(hosts, "10.0.0.2 old\n10.0.0.3 new\n");
      Thread.sleep(1100);
      System.out.println("after: " + Lookups.addressOf("old") + " " + Lookups.addressOf("new"));
    }
  }

  static final class Lookups {
    public static void main(String[] args) throws Exception {
      KnownAddresses.install();
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      Files.writeString(hosts, "10.0.0.1 node\n");
      System.out.println("first: " + addressOf("node"));
      System.out.println("never known: " + addressOf("other"));

      Files.writeString(hosts, "10.0.0.2 node\n");
      for (int i = 0; i < 500 && addressOf("node").equals("10.0.0.1"); i++) {
        Thread.sleep(20);
      }
      System.out.println("moved: " + addressOf("node"));

      Files.delete(hosts);
      System.out.println("failing: " + addressOf("node"));
      new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor();
      System.out.println("silent: " + addressOf("node"));
    }

    private static String addressOf(String name) {
      try {
        return InetAddress.getByName(name).getHostAddress();
      } catch (UnknownHostException unknown) {
        return "none";
      }
    }
  }
}
