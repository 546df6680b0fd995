package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeFileTest {
  @Test
  void theTimeBeforeALeapDoesNotReplaceTheOneThatWasAnnounced(@TempDir Path folder)
      throws InterruptedException {
    try (TimeFile file = new TimeFile(folder)) {
      file.announce(900_000).join();
      assertThat(TimeFile.read(folder)).isEqualTo(900_000);

      CountDownLatch looks = new CountDownLatch(2);
      file.follow(
          () -> {
            looks.countDown();
            return 300_000;
          });
      looks.await();
      assertThat(TimeFile.read(folder)).isEqualTo(900_000);
    }
  }
}
