package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.protocol.Restore.Kind;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bucket has no locks, and any call to it may fail. It begins with a backup of one hour. */
@SuppressWarnings("NullAway.Init")
class BucketBackupTest extends MemoryClusters {
  private static final MemoryBucket.Action FAILURE =
      () -> {
        throw new IOException("the store fails");
      };

  private final MemoryBucket earlier = new MemoryBucket();
  private MemoryCluster cluster;

  @BeforeEach
  void backUpOneOfTwoHours() throws Exception {
    cluster = found(START, MONTH_MS);
    publish(cluster, HOUR, 1);
    cluster.backUpTo(new BucketPlace(earlier));
    publish(cluster, HOUR, 1);
  }

  /** Every listed file must be sound. */
  private static Holdings heldIn(MemoryBucket bucket) throws IOException {
    BackupFolder backup = BackupFolder.open(new BucketPlace(bucket));
    backup.check();
    assertThat(backup.damage()).isEmpty();
    return backup.holdings();
  }

  private static void assertHolds(MemoryBucket bucket, int hours) throws IOException {
    Holdings held = heldIn(bucket);
    for (Kind kind : Kind.values()) {
      assertThat(WindowSets.sizeOf(held.covered(kind))).isGreaterThanOrEqualTo((long) hours * HOUR);
    }
  }

  private void assertRestoresAll(MemoryBucket bucket) throws Exception {
    MemoryCluster heir = heirAt(START + 3 * HOUR);
    heir.restoreFrom(new BucketPlace(bucket));
    assertThat(eventsOfFirstHours(heir, 2)).isEqualTo(2 * HOUR);
  }

  @Test
  void aRunThatFailsAtAnyStepSaysSoAndLosesNothingAndTheNextOneCompletesIt() throws Exception {
    for (int step = 0; ; step++) {
      MemoryBucket bucket = earlier.copy();
      bucket.atStep(step, FAILURE);
      Throwable failure = catchThrowable(() -> cluster.backUpTo(new BucketPlace(bucket)));
      if (!bucket.hasActed()) {
        assertThat(step).isGreaterThan(20);
        assertRestoresAll(bucket);
        return;
      }
      assertThat(failure).as("step %d", step).hasMessageContaining("the store fails");
      assertHolds(bucket, 1);
      cluster.backUpTo(new BucketPlace(bucket));
      assertHolds(bucket, 2);
    }
  }

  /** The slow run lacks a window, so its files have the other's names, but not their bytes. */
  @Test
  void aRunThatIsOvertakenAtAnyStepSpoilsNothingOfTheOthers() throws Exception {
    int refused = 0;
    for (int step = 0; ; step++) {
      MemoryBucket bucket = earlier.copy();
      cluster.lose(START + HOUR + 1, START + HOUR + 2);
      bucket.atStep(
          step,
          () -> {
            cluster.stores.bringBack();
            cluster.backUpTo(new BucketPlace(bucket));
          });
      Throwable failure = catchThrowable(() -> cluster.backUpTo(new BucketPlace(bucket)));
      if (!bucket.hasActed()) {
        break;
      }
      assertHolds(bucket, 2);
      if (failure != null) {
        assertThat(failure).as("step %d", step).hasMessageContaining("another backup");
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aRunThatIsPausedBeforeItDeletesAFileSparesOneThatALaterRunLists() throws Exception {
    BackupFolder paused = BackupFolder.open(new BucketPlace(earlier));
    // The two steps of the manifest's write come first.
    earlier.atStep(
        2,
        () -> {
          cluster.lose(START + HOUR, START + HOUR + 1);
          cluster.backUpTo(new BucketPlace(earlier));
        });

    paused.removeIf((file, covered) -> file.run().kind() == Kind.RESULTS);

    assertThat(earlier.hasActed()).isTrue();
    assertHolds(earlier, 1);
  }

  @Test
  void aWriteThatIsSentTwiceIsNoRival() throws Exception {
    MemoryBucket bucket = new MemoryBucket();
    bucket.repeatsWrites = true;
    cluster.backUpTo(new BucketPlace(bucket));

    assertThat(bucket.files.keySet()).noneMatch(name -> name.contains("-rev-"));
    assertRestoresAll(bucket);
  }

  @Test
  void aBackupDownloadsOnlyFilesWithoutANoteAndARestoreTrustsNone() throws Exception {
    cluster.backUpTo(new BucketPlace(earlier));
    earlier.downloads = 0;
    cluster.backUpTo(new BucketPlace(earlier));
    assertThat(earlier.downloads).isLessThan(earlier.files.size() - 2);

    String file = "results/" + earlier.list("results").get(0);
    earlier.files.put(file, new byte[7]);
    assertThatThrownBy(() -> assertRestoresAll(earlier)).hasMessageContaining(file + " is damaged");
    earlier.notes.remove(file);
    cluster.backUpTo(new BucketPlace(earlier));
    assertRestoresAll(earlier);
  }

  @Test
  void aFailingStoreIsNotSkippedAsDamage() throws Exception {
    MemoryCluster heir = heirAt(START + 3 * HOUR);
    earlier.atStep(1, FAILURE);
    assertThatThrownBy(() -> heir.restoreFrom(new BucketPlace(earlier), "--skip-damaged"))
        .hasMessage("the store fails");

    heir.restoreFrom(new BucketPlace(earlier));
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(HOUR);
  }

  @Test
  void aServerThatIgnoresConditionsIsRefused() {
    earlier.ignoresTags = true;
    assertThatThrownBy(() -> cluster.backUpTo(new BucketPlace(earlier)))
        .hasMessageContaining("ignores If-None-Match or If-Match");
  }
}
