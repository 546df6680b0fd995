package dev.magpie.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.runtime.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the cluster's time across a restart, which limits how far a start of the whole cluster
 * must trust the clocks. No answer depends on it, so it may be old, damaged or absent.
 */
final class TimeFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimeFile.class);

  private static final String NAME = "time";
  private static final long MAX_AGE_MS = 5000;

  private final ScheduledExecutorService writer = Threads.scheduler("time-file");
  private final Path file;
  private final LongSupplier clock;
  private long writtenMs;

  /** Keeps the file current from now on. */
  @SuppressWarnings("FutureReturnValueIgnored")
  TimeFile(Path dataDir, LongSupplier clock) {
    this.file = dataDir.resolve(NAME);
    this.clock = clock;
    // It looks more often than it writes, so that a leap is soon on the disk.
    writer.scheduleWithFixedDelay(this::update, 0, 1, SECONDS);
  }

  static @Nullable Long read(Path dataDir) {
    try {
      String line = Files.readString(dataDir.resolve(NAME));
      long timeMs = Long.parseLong(line.substring(0, Math.max(0, line.indexOf(' '))));
      return line.equals(lineOf(timeMs)) ? timeMs : null;
    } catch (IOException | NumberFormatException absentOrDamaged) {
      return null;
    }
  }

  private void update() {
    long timeMs = clock.getAsLong();
    if (Math.abs(timeMs - writtenMs) < MAX_AGE_MS) {
      return;
    }
    Path draft = file.resolveSibling(NAME + ".new");
    try {
      Files.deleteIfExists(draft);
      Files.writeString(draft, lineOf(timeMs), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      writtenMs = timeMs;
    } catch (IOException e) {
      LOG.debug("Cannot write {} for now", file, e);
    }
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
