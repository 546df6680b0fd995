package dev.magpie.lab.csv;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Says at most every two seconds how far the work on a file is. A short file passes in silence,
 * however slow the machine is.
 */
public final class FileProgress {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LEAST_DONE = 100_000;

  private final Consumer<String> notes;
  private long lastReportNanos = System.nanoTime();

  public FileProgress(Consumer<String> notes) {
    this.notes = notes;
  }

  /** Counts what is done in bytes or events. */
  public void report(long done, Supplier<String> state) {
    if (done >= LEAST_DONE && System.nanoTime() - lastReportNanos >= PERIOD_NANOS) {
      lastReportNanos = System.nanoTime();
      notes.accept(state.get());
    }
  }

  /** As {@link EventCsv#open}, and reports how much has been read. */
  public InputStream open(Path file) throws IOException {
    long size = Files.isRegularFile(file) ? Files.size(file) : 0;
    return new FilterInputStream(EventCsv.open(file)) {
      private long done;

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = in.read(target, offset, length);
        done += Math.max(count, 0);
        report(
            done,
            () ->
                "read "
                    + done / 1_000_000
                    + " MB"
                    + (size > 0 ? " (" + 100 * done / size + "%)" : ""));
        return count;
      }
    };
  }
}
