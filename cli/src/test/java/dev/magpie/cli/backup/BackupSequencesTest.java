package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A chain of clusters, each restored from the backup of the one before, under random traffic,
 * expiry, losses and kills. Whatever a cluster served at the end of a backup, its heir must serve.
 */
@Tag("slow")
class BackupSequencesTest {
  private record Receipt(int events, String result) {}

  /** The windows with a result, and those that are in the rollup of their hour or their own. */
  private record Served(NavigableSet<Long> results, NavigableSet<Long> summaries) {
    Served() {
      this(new TreeSet<>(), new TreeSet<>());
    }
  }

  private final class Site {
    final MemoryCluster cluster;
    final NavigableMap<Long, Receipt> receipts = new TreeMap<>();
    final Served backedUp = new Served();
    Path folder = newFolder();

    Site(long firstWindow, long retentionMs) throws IOException {
      cluster = new MemoryCluster(windowMs, firstWindow, retentionMs);
      clusters.add(cluster);
      if (keepsWhileIdle) {
        cluster.publisher.keepSummariesWhileIdle();
      }
      note("begins, and keeps results for " + retentionMs / HOUR_MS + " hours");
      publish(1, true);
    }

    void note(String what) {
      story.add("\n%d, before %d: %s".formatted(cluster.firstWindow, cluster.next(), what));
    }

    void publish(long windows, boolean busy) {
      for (long left = windows; left > 0; left--) {
        int events = busy ? dice.nextInt(1, 40) : 0;
        receipts.put(cluster.next(), new Receipt(events, cluster.publish(events)));
      }
    }

    void live(int steps) throws Exception {
      for (int step = 0; step < steps; step++) {
        switch (dice.nextInt(10)) {
          case 0, 1 -> publish(dice.nextLong(1, windowsIn(3)), true);
          case 2 -> publish(dice.nextLong(windowsIn(20), windowsIn(30)), true);
          case 3, 4 -> lose();
          case 5 -> {
            note("lost windows return");
            cluster.stores.bringBack();
            publish(1, true);
          }
          case 6 -> killBackup();
          default -> backUp();
        }
      }
    }

    void lose() {
      long from = Math.max(cluster.firstWindow, cluster.next() - dice.nextLong(1, windowsIn(4)));
      long end = dice.nextLong(from, cluster.next()) + 1;
      publish(1, true);
      note("loses " + from + " to " + (end - 1));
      cluster.lose(from, end);
    }

    void backUp() throws Exception {
      note("is backed up");
      Served now = served(true);
      cluster.backUpTo(folder);
      backedUp.results().addAll(now.results());
      backedUp.summaries().addAll(now.summaries());
    }

    /** Goes on with the folder as it was at one of the run's requests. */
    void killBackup() throws Exception {
      Path remains = newFolder();
      AtomicInteger requests = new AtomicInteger(dice.nextInt(2, 60));
      note("a backup is killed at request " + requests);
      cluster.beforeRequest =
          () -> {
            if (requests.decrementAndGet() == 0) {
              Folders.copy(folder, remains);
            }
          };
      cluster.backUpTo(folder);
      cluster.beforeRequest = () -> {};
      folder = Files.exists(remains) ? remains : folder;
    }

    void restore(Site old) throws Exception {
      note("is restored");
      receipts.putAll(old.receipts.headMap(cluster.firstWindow));
      AtomicInteger requests = new AtomicInteger(dice.nextInt(1, 40));
      cluster.beforeRequest =
          () -> {
            if (requests.decrementAndGet() == 0) {
              cluster.restart();
            }
          };
      cluster.restoreFrom(old.folder);
      cluster.beforeRequest = () -> {};
      assertServes(old.backedUp);
    }

    void assertServes(Served wanted) throws IOException {
      Served now = served(false);
      assertThat(wanted.results().headSet(cluster.firstWindow))
          .filteredOn(window -> !now.results().contains(window))
          .as("results that were backed up but are gone")
          .isEmpty();
      assertThat(wanted.summaries().headSet(cluster.firstWindow))
          .filteredOn(window -> !now.summaries().contains(window))
          .as("windows that were backed up but are in no hour's rollup")
          .isEmpty();
    }

    /** Also holds each answer against the receipts. */
    Served served(boolean singlyToo) throws IOException {
      Served served = new Served();
      long hourEnd = 0;
      for (long window : receipts.keySet()) {
        if (window >= hourEnd) {
          long hour = window * windowMs / HOUR_MS;
          hourEnd = windowsIn(hour + 1);
          served.summaries().addAll(inRollup(windowsIn(hour), hourEnd - 1));
        }
        if (singlyToo && !served.summaries().contains(window)) {
          served.summaries().addAll(inRollup(window, window));
        }
        try {
          String result = new String(cluster.api.get("/v1/windows/" + window), UTF_8);
          assertThat(result).isEqualTo(requireNonNull(receipts.get(window)).result());
          served.results().add(window);
        } catch (Refusal gone) {
          assertThat(gone.status()).isIn(Refusal.EXPIRED, Refusal.NOT_FOUND);
        }
      }
      return served;
    }

    NavigableSet<Long> inRollup(long from, long to) throws IOException {
      Rollup rollup = cluster.api.rollup(from, to);
      NavigableMap<Long, Receipt> counted = new TreeMap<>(receipts.subMap(from, to + 1));
      rollup.missing().forEach(run -> counted.subMap(run.from(), run.to() + 1).clear());
      assertThat(rollup.windows()).isEqualTo(counted.size());
      assertThat(rollup.events())
          .as("the events of %d to %d", from, to)
          .isEqualTo(counted.values().stream().mapToLong(Receipt::events).sum());
      return counted.navigableKeySet();
    }
  }

  @TempDir Path folders;
  private final List<MemoryCluster> clusters = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private SplittableRandom dice = new SplittableRandom(0);
  private long windowMs;
  private int folderCount;
  private boolean keepsWhileIdle;

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @Execution(ExecutionMode.CONCURRENT)
  @MethodSource("seeds")
  void theLastClusterServesAllThatWasBackedUp(long seed) {
    dice = new SplittableRandom(seed);
    windowMs = (dice.nextBoolean() ? 15 : 25) * 60_000L;
    try {
      runChain();
    } catch (Exception | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage() + story, e);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @Execution(ExecutionMode.CONCURRENT)
  @MethodSource("seeds")
  void alsoIfIdleClustersKeepTheirSummariesAndAreBackedUpLate(long seed) {
    keepsWhileIdle = true;
    theLastClusterServesAllThatWasBackedUp(seed);
  }

  private void runChain() throws Exception {
    long retentionMs = List.of(HOUR_MS, 24 * HOUR_MS, 40 * HOUR_MS, MONTH_MS).get(dice.nextInt(4));
    Site old = new Site(windowsIn(500_000) + dice.nextInt(100), retentionMs);
    for (int generation = 0; generation < 3; generation++) {
      old.live(dice.nextInt(4, 12));
      old.backUp();
      Site heir = new Site(old.cluster.next() + (long) dice.nextInt(3) * dice.nextInt(5), MONTH_MS);
      // The old cluster runs on, and for an hour or two some of its senders do.
      old.publish(dice.nextLong(windowsIn(2)), true);
      if (!keepsWhileIdle) {
        old.backUp();
      }
      old.publish(dice.nextBoolean() ? 1 : windowsIn(27), false);
      old.backUp();
      old.publish(2, false);
      old.killBackup();
      heir.publish(old.cluster.next() - heir.cluster.next(), true);

      heir.live(dice.nextInt(4));
      heir.restore(old);
      heir.live(dice.nextInt(4));
      heir.publish(dice.nextBoolean() ? windowsIn(27) : 0, true);
      heir.assertServes(old.backedUp);
      old = heir;
    }
  }

  /** Also the first window of the hour with this number. */
  private long windowsIn(long hours) {
    return (hours * HOUR_MS + windowMs - 1) / windowMs;
  }

  private Path newFolder() {
    return folders.resolve("backup-" + folderCount++);
  }

  @AfterEach
  void stop() {
    clusters.forEach(MemoryCluster::close);
  }
}
