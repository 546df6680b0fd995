package dev.magpie.server.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class RunningTimeTest {
  /** A test of voters, in a process of its own, which stalls just after one voter has stopped. */
  static final class StalledTest {
    private StalledTest() {}

    public static void main(String[] args) throws Exception {
      try (VoterCluster cluster = new VoterCluster(Path.of(args[0]), 3).found()) {
        cluster.write("v0", 5);
        cluster.stop("v2");
        String stall = "kill -STOP $PPID; sleep 6; kill -CONT $PPID";
        new ProcessBuilder("sh", "-c", stall).start().waitFor();

        cluster.write("v0", 5);
        cluster.assertNothingLost("v0", "v1");
      } catch (AssertionError failure) {
        System.out.println(failure);
        System.exit(1);
      }
      System.exit(0);
    }
  }

  @Test
  void aStallOfAWholeTestIsNoFaultOfItsVoters(@TempDir Path dir) throws Exception {
    Path log = dir.resolve("log");
    Process test =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                StalledTest.class.getName(),
                dir.resolve("cluster").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(test.waitFor()).as("the exit status after %s", Files.readString(log)).isZero();
    } finally {
      test.destroyForcibly();
    }
  }
}
