package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.StorageCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk of 90 MB, whose reserve is 30 MB. */
class RoomTest {
  private static final long MB = 1 << 20;

  private long usedMb;

  @Test
  void theBallastIsPartOfTheReserve(@TempDir Path folder) throws IOException {
    try (Disk disk = diskIn(folder)) {
      disk.tendBallast();
      assertThat(disk.store().resolveSibling("ballast")).hasSize(15 * MB);

      assertThat(hasRoomAt(0, 59, disk)).isTrue();
      assertThat(disk.roomBytes()).isEqualTo(MB);
      assertThat(hasRoomAt(1, 60, disk)).isFalse();
    }
  }

  @Test
  void aDiskThatEventsHaveFilledKeepsItUntilAnotherProgramTakesTheRest(@TempDir Path folder)
      throws IOException {
    try (Disk disk = diskIn(folder)) {
      Path ballast = disk.store().resolveSibling("ballast");
      disk.tendBallast();

      assertThat(hasRoomAt(0, 62, disk)).isFalse();
      disk.tendBallast();
      assertThat(ballast).exists();

      usedMb = 75;
      disk.tendBallast();
      assertThat(ballast).doesNotExist();
    }
  }

  @Test
  void littleRoomReturnsLateAndMuchAtOnce(@TempDir Path folder) throws IOException {
    try (Disk disk = diskIn(folder)) {
      assertThat(hasRoomAt(0, 61, disk)).isFalse();
      assertThat(hasRoomAt(19, 59, disk)).isFalse();
      assertThat(hasRoomAt(20, 59, disk)).isTrue();
      assertThat(hasRoomAt(21, 61, disk)).isFalse();
      assertThat(hasRoomAt(22, 50, disk)).isTrue();
    }
  }

  private boolean hasRoomAt(long second, long megabytesUsed, Disk disk) {
    usedMb = megabytesUsed;
    disk.measureFree(SECONDS.toNanos(second));
    return disk.hasRoom();
  }

  @SuppressWarnings("serial")
  private Disk diskIn(Path folder) throws IOException {
    return new Disk(
        folder,
        StorageCluster.ID,
        Long.MAX_VALUE,
        path ->
            new File(path.toString()) {
              @Override
              public long getTotalSpace() {
                return 90 * MB;
              }

              @Override
              public long getUsableSpace() {
                return (90 - usedMb) * MB - new File(this, "ballast").length();
              }
            });
  }
}
