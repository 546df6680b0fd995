package dev.magpie.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the cluster's time across a restart, which limits how far a start of the whole cluster
 * must trust the clocks. No promise depends on it, so it may be old, damaged or absent.
 * Thread-safe.
 */
final class TimeFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimeFile.class);

  private static final String NAME = "time";
  private static final long MAX_AGE_MS = 5000;

  private final ScheduledExecutorService writer = Threads.scheduler("time-file");
  private final Path file;
  // Belongs to the writer.
  private long writtenMs;

  TimeFile(Path dataDir) {
    this.file = dataDir.resolve(NAME);
  }

  /** Only the file's first line counts. */
  @Nullable Long read() {
    try {
      String text = Files.readString(file);
      long timeMs = Long.parseLong(text.split(" ", -1)[0]);
      return text.startsWith(lineOf(timeMs)) ? timeMs : null;
    } catch (IOException | NumberFormatException absentOrDamaged) {
      return null;
    }
  }

  /** Keeps the file current from now on. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void follow(LongSupplier timeMs) {
    // It looks more often than it writes, so that a step of the time is soon on the disk.
    writer.scheduleWithFixedDelay(() -> update(timeMs.getAsLong()), 0, 1, SECONDS);
  }

  private void update(long timeMs) {
    if (Math.abs(timeMs - writtenMs) < MAX_AGE_MS) {
      return;
    }
    try {
      DurableFiles.replaceLazily(file, draft -> Files.writeString(draft, lineOf(timeMs)));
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
