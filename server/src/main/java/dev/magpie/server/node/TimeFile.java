package dev.magpie.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.metadata.DurableFiles;
import dev.magpie.server.metadata.voter.Seating;
import dev.magpie.server.metadata.voter.Voter;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Threads;
import dev.magpie.server.time.RememberedTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the cluster's time across a restart, which limits how far a start of the whole cluster
 * must trust the clocks. Only the gap after lost results depends on it, so it may be old, damaged
 * or absent. But a leap waits until most voters have it here. Thread-safe.
 */
final class TimeFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimeFile.class);

  private static final String NAME = "time";
  private static final long MAX_AGE_MS = 5000;

  /** For how long a leap that was announced is waited for. It may have failed. */
  private static final long NOTICE_LIFE_MS = 60_000;

  private final ScheduledExecutorService writer = Threads.scheduler("time-file");
  private final Path dataDir;
  private final Path file;
  private final @Nullable RememberedTime atStart;
  // The rest belongs to the writer.
  private RememberedTime written;
  private long announcedMs;
  private long announcedAtNanos;

  TimeFile(Path dataDir) {
    this(dataDir, read(dataDir));
  }

  private TimeFile(Path dataDir, @Nullable RememberedTime atStart) {
    this.dataDir = dataDir;
    this.file = dataDir.resolve(NAME);
    this.atStart = atStart;
    this.written = new RememberedTime(0, atStart == null ? 0 : atStart.beganMs());
  }

  /**
   * Only a voter's history tells the node's own disk from that of a restore drill, so without one
   * the timeline is forgotten. Call before the voter starts: it would fetch the cluster's history,
   * which would speak for the drill's timeline at the next start.
   */
  static TimeFile open(NodeConfig config, Seating seating) {
    RememberedTime found = read(config.dataDir());
    if (found == null || found.beganMs() == 0 || Voter.hasHistoryOnDisk(config, seating)) {
      return new TimeFile(config.dataDir(), found);
    }
    RememberedTime timeOnly = new RememberedTime(found.timeMs(), 0);
    TimeFile opened = new TimeFile(config.dataDir(), timeOnly);
    try {
      opened.write(timeOnly);
      DurableFiles.sync(config.dataDir());
    } catch (IOException e) {
      LOG.warn("Cannot forget the timeline in {}: {}", opened.file, e.toString());
    }
    return opened;
  }

  @Nullable RememberedTime atStart() {
    return atStart;
  }

  /** Keeps the file current from now on. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void follow(Supplier<RememberedTime> clock) {
    // It looks more often than it writes, so that a step of the time is soon on the disk.
    writer.scheduleWithFixedDelay(() -> update(clock.get()), 0, 1, SECONDS);
  }

  /** Completes once the disk has the time of a coming leap. No earlier one replaces it soon. */
  CompletableFuture<Void> announce(long timeMs) {
    return CompletableFuture.runAsync(
        () -> {
          announcedMs = notBeforeAnnounced(timeMs);
          announcedAtNanos = System.nanoTime();
          try {
            write(new RememberedTime(announcedMs, written.beganMs()));
            DurableFiles.sync(dataDir);
          } catch (IOException e) {
            LOG.warn("Cannot write the time of a leap to {}: {}", file, e.toString());
            throw new UncheckedIOException(e);
          }
        },
        writer);
  }

  static @Nullable RememberedTime read(Path dataDir) {
    try {
      String text = Files.readString(dataDir.resolve(NAME));
      String[] words = text.split("\\s", -1);
      long timeMs = Long.parseLong(words[0]);
      if (words.length < 4) {
        // Earlier builds of this format wrote no timeline.
        return text.equals(lineOf(timeMs)) ? new RememberedTime(timeMs, 0) : null;
      }
      RememberedTime time = new RememberedTime(timeMs, Long.parseLong(words[2]));
      return text.equals(textOf(time)) ? time : null;
    } catch (IOException | NumberFormatException absentOrDamaged) {
      return null;
    }
  }

  private long notBeforeAnnounced(long timeMs) {
    boolean awaited = Futures.millisSince(announcedAtNanos) < NOTICE_LIFE_MS;
    return awaited ? Math.max(timeMs, announcedMs) : timeMs;
  }

  private void update(RememberedTime now) {
    long timeMs = notBeforeAnnounced(now.timeMs());
    if (Math.abs(timeMs - written.timeMs()) < MAX_AGE_MS && now.beganMs() == written.beganMs()) {
      return;
    }
    try {
      write(new RememberedTime(timeMs, now.beganMs()));
    } catch (IOException e) {
      LOG.debug("Cannot write {} for now", file, e);
    }
  }

  private void write(RememberedTime time) throws IOException {
    Path draft = file.resolveSibling(NAME + ".new");
    Files.deleteIfExists(draft);
    Files.writeString(draft, textOf(time), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    written = time;
  }

  private static String textOf(RememberedTime time) {
    return lineOf(time.timeMs()) + lineOf(time.beganMs());
  }

  /** The time twice, so that damage shows. */
  private static String lineOf(long timeMs) {
    return timeMs + " " + Long.toHexString(timeMs) + "\n";
  }

  @Override
  public void close() {
    writer.shutdownNow();
  }
}
