package dev.magpie.cli.logging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Writes lines on a thread of its own, since a pipe that nobody reads blocks its writer for good.
 * The caller waits for its line, so that the last one before a crash is not lost. But once a line
 * has taken too long, nobody waits until the output has caught up. Thread-safe.
 */
final class LogOutput {
  private static final long PATIENCE_MS = 500;
  private static final int MAX_WAITING_BYTES = 1 << 20;

  private final Executor writer =
      Executors.newSingleThreadExecutor(task -> Threads.daemon("log-output", task));
  private long waitingBytes;
  private boolean blocked;

  /** False if the line was dropped, because too many are waiting. */
  boolean write(byte[] line, OutputStream out) {
    CountDownLatch written = new CountDownLatch(1);
    synchronized (this) {
      if (waitingBytes >= MAX_WAITING_BYTES) {
        return false;
      }
      writer.execute(() -> flush(line, out, written));
      waitingBytes += line.length;
      if (blocked) {
        return true;
      }
    }
    if (!Uninterruptibles.awaitUninterruptibly(written, PATIENCE_MS, MILLISECONDS)) {
      synchronized (this) {
        blocked = waitingBytes > 0;
      }
    }
    return true;
  }

  private void flush(byte[] line, OutputStream out, CountDownLatch written) {
    try {
      out.write(line);
      out.flush();
    } catch (IOException ignored) {
      // There is no other place to report it.
    } finally {
      synchronized (this) {
        waitingBytes -= line.length;
        blocked &= waitingBytes > 0;
      }
      written.countDown();
    }
  }
}
