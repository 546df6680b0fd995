package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.time.RememberedTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeFileTest {
  @Test
  void theTimeBeforeALeapDoesNotReplaceTheOneThatWasAnnounced(@TempDir Path folder)
      throws InterruptedException {
    try (TimeFile file = new TimeFile(folder)) {
      file.announce(900_000).join();
      assertThat(TimeFile.read(folder)).isEqualTo(new RememberedTime(900_000, 0));

      follow(file, new RememberedTime(300_000, 100_000));
      assertThat(TimeFile.read(folder)).isEqualTo(new RememberedTime(900_000, 100_000));
    }
  }

  @Test
  void onlyALeapThatHasHappenedChangesTheTimeline(@TempDir Path folder)
      throws InterruptedException {
    try (TimeFile file = new TimeFile(folder)) {
      follow(file, new RememberedTime(300_000, 100_000));
    }
    try (TimeFile file = new TimeFile(folder)) {
      file.announce(900_000).join();
      assertThat(TimeFile.read(folder)).isEqualTo(new RememberedTime(900_000, 100_000));

      follow(file, new RememberedTime(900_500, 900_010));
      assertThat(TimeFile.read(folder)).isEqualTo(new RememberedTime(900_500, 900_010));
    }
  }

  @Test
  void aDamagedFileTellsNothing(@TempDir Path folder) throws IOException {
    for (String text : List.of("", "16 10\n", "16 10\n9 8\n", "16 10\n8 8", "16 10\nx 8\n")) {
      Files.writeString(folder.resolve("time"), text);
      assertThat(TimeFile.read(folder)).as(text).isNull();
    }
  }

  /** Returns once the file has had its first look at that time. */
  private static void follow(TimeFile file, RememberedTime time) throws InterruptedException {
    CountDownLatch looks = new CountDownLatch(2);
    file.follow(
        () -> {
          looks.countDown();
          return time;
        });
    looks.await();
  }
}
