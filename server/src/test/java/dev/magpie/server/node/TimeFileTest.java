package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.metadata.voter.Seating;
import dev.magpie.server.metadata.voter.StoredNotes;
import dev.magpie.server.time.RememberedTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeFileTest {
  private static final String OWN_VOTER = "[[voters]]\nid = 'n1'\nhost = '127.0.0.1'\n";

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
    for (String text :
        List.of("", "16 11\n", "16 10", "16 10\n9 8\n", "16 10\n8 8", "16 10\nx 8\n")) {
      Files.writeString(folder.resolve("time"), text);
      assertThat(TimeFile.read(folder)).as(text).isNull();
    }
  }

  @Test
  void theFileOfAnEarlierBuildTellsTheTime(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("time"), "16 10\n");

    assertThat(TimeFile.read(folder)).isEqualTo(new RememberedTime(16, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {OWN_VOTER, "zookeeper = '127.0.0.1:2181/magpie'\n"})
  void aTimelineWithoutAVotersHistoryIsForgottenForGood(String metadata, @TempDir Path folder)
      throws IOException {
    NodeConfig config = withARememberedTimeline(metadata, folder);
    assertThat(atStart(config)).isEqualTo(new RememberedTime(16, 0));

    StoredNotes.writeServedHistory(config.dataDir());
    assertThat(atStart(config)).isEqualTo(new RememberedTime(16, 0));
  }

  @Test
  void aTimelineBesideAVotersHistoryIsKept(@TempDir Path folder) throws IOException {
    NodeConfig config = withARememberedTimeline(OWN_VOTER, folder);
    StoredNotes.writeServedHistory(config.dataDir());

    assertThat(atStart(config)).isEqualTo(new RememberedTime(16, 8));
  }

  private static NodeConfig withARememberedTimeline(String metadata, Path folder)
      throws IOException {
    NodeConfig config =
        NodeConfig.parse("id = 'n1'\nmachine = 'm'\ndata_dir = 'd'\n" + metadata, folder);
    Files.writeString(Files.createDirectories(config.dataDir()).resolve("time"), "16 10\n8 8\n");
    return config;
  }

  private static @Nullable RememberedTime atStart(NodeConfig config) throws IOException {
    try (TimeFile file = TimeFile.open(config, new Seating(config))) {
      return file.atStart();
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
