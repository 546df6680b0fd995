package dev.magpie.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, which tells its options as HotSpot itself reads them. */
class JitPacerTest {
  private static final String AS_LAUNCHED = "--add-opens=java.base/jdk.internal.loader=ALL-UNNAMED";

  static final class Paced {
    private Paced() {}

    public static void main(String[] args) throws InterruptedException {
      HotSpotDiagnosticMXBean vm =
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      Thread pacer = JitPacer.start();
      // It begins as if the process were full, and then opens and shuts in each period.
      for (String awaited : List.of("-1", "2")) {
        while (pacer.isAlive() && !vm.getVMOption("Tier3DelayOff").getValue().equals(awaited)) {
          Thread.sleep(1);
        }
      }
      System.out.printf(
          "paced: %s %s %s%n",
          pacer.isAlive(),
          vm.getVMOption("Tier3DelayOn").getValue(),
          vm.getVMOption("TieredOldPercentage").getValue());
    }
  }

  @Test
  void methodsAreParkedAndLetOutAgain() throws Exception {
    assertThat(outputWith(AS_LAUNCHED)).contains("paced: true -1 100000");
  }

  @Test
  void aJvmWhoseUserHasSetOneOfTheOptionsIsLeftAlone() throws Exception {
    assertThat(outputWith(AS_LAUNCHED, "-XX:Tier3DelayOff=3")).contains("paced: false 5 1000");
  }

  @Test
  void aSmallNodeIsLeftAlone() throws Exception {
    assertThat(outputWith(AS_LAUNCHED, "-XX:TieredStopAtLevel=1")).contains("paced: false 5 1000");
  }

  @Test
  void aJvmThatHidesItsTablesRunsOn() throws Exception {
    assertThat(outputWith()).contains("paced: false 5 1000");
  }

  @Test
  void theBusierAProcessIsTheLessIsLetOutButNeverNothing() {
    assertThat(JitPacer.openShare(0.25)).isEqualTo(1);
    assertThat(JitPacer.openShare(0.6)).isBetween(0.1, 0.2);
    assertThat(JitPacer.openShare(2)).isPositive().isLessThan(0.01);
  }

  private static String outputWith(String... options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options));
    command.add("-XX:+UnlockDiagnosticVMOptions");
    command.add("-Dsun.misc.unsafe.memory.access=allow");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Paced.class.getName()));
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      return new String(java.getInputStream().readAllBytes(), UTF_8);
    } finally {
      java.destroyForcibly();
    }
  }
}
