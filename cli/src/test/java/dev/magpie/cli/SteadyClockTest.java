package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.lab.disk.FaultyDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script that keeps a step of the machine's clock from the tests. */
@Tag("slow")
class SteadyClockTest {
  /** Stands in for a machine that was suspended for an hour after the offset had been taken. */
  private static final String STEPPED_CLOCK =
      """
      #include <sys/syscall.h>
      #include <time.h>
      #include <unistd.h>
      int clock_gettime(clockid_t clock, struct timespec *now) {
        int status = syscall(SYS_clock_gettime, clock, now);
        if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
        return status;
      }
      """;

  @Test
  void aStepOfTheMachinesClockDoesNotReachTheCommand(@TempDir Path folder) throws Exception {
    assumeTrue(FaultyDisk.isAvailable(), "no C compiler");
    Files.writeString(folder.resolve("step.c"), STEPPED_CLOCK);
    String script =
        """
        cc -fPIC -shared -o step.so step.c
        before=$(date +%s)
        after=$(LD_PRELOAD="$LD_PRELOAD $PWD/step.so" date +%s)
        echo $((after - before))
        """;
    Process process =
        new ProcessBuilder(
                Path.of("../scripts/steady-clock").toRealPath().toString(), "sh", "-ec", script)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(Long.parseLong(output)).isBetween(0L, 600L);
  }
}
