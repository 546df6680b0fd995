package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeFileTest {
  private final Path folder;

  TimeFileTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void theNextStartReadsTheTimeThatWasFollowed() throws InterruptedException {
    CountDownLatch looks = new CountDownLatch(2);
    try (TimeFile file = new TimeFile(folder)) {
      file.follow(
          () -> {
            looks.countDown();
            return 300_000;
          });
      looks.await();
    }

    assertThat(read()).isEqualTo(300_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "16 11\n", "16 10", "x 10\n", "17 10\n8 8\n"})
  void aDamagedFileTellsNothing(String text) throws IOException {
    Files.writeString(folder.resolve("time"), text);

    assertThat(read()).isNull();
  }

  @Test
  void theFileOfVersion03TellsTheTime() throws IOException {
    Files.writeString(folder.resolve("time"), "16 10\n8 8\n");

    assertThat(read()).isEqualTo(16);
  }

  private @Nullable Long read() {
    try (TimeFile file = new TimeFile(folder)) {
      return file.read();
    }
  }
}
