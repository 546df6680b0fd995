package dev.magpie.lab.csv;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Says every two seconds how much of a file has been read; a short file passes in silence. */
public final class ProgressStream extends FilterInputStream {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  // 0 for a pipe.
  private final long size;
  private final Consumer<String> progress;
  private long done;
  private long lastReportNanos = System.nanoTime();

  private ProgressStream(InputStream in, long size, Consumer<String> progress) {
    super(in);
    this.size = size;
    this.progress = progress;
  }

  /** As {@link EventCsv#open}. */
  public static InputStream open(Path file, Consumer<String> progress) throws IOException {
    return new ProgressStream(
        EventCsv.open(file), Files.isRegularFile(file) ? Files.size(file) : 0, progress);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = in.read(target, offset, length);
    done += Math.max(count, 0);
    if (System.nanoTime() - lastReportNanos >= PERIOD_NANOS) {
      lastReportNanos = System.nanoTime();
      progress.accept(
          "read " + done / 1_000_000 + " MB" + (size > 0 ? " (" + 100 * done / size + "%)" : ""));
    }
    return count;
  }
}
