package dev.magpie.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Sends a request's body within a time limit. */
final class Upload {
  private static final long CLOSE_AGAIN_MS = 100;
  private static final ScheduledThreadPoolExecutor WATCHDOG =
      new ScheduledThreadPoolExecutor(
          1,
          task -> {
            Thread thread = new Thread(task, "magpie-uploads");
            thread.setDaemon(true);
            return thread;
          });

  static {
    WATCHDOG.setRemoveOnCancelPolicy(true);
  }

  private Upload() {}

  /**
   * Returns when the answer has begun. A socket's write has no time limit, so the connection is
   * closed under it once each MiB, and the answer, have had the time for a silence.
   */
  static void send(HttpURLConnection connection, byte[] body, long silenceMs) throws IOException {
    connection.setDoOutput(true);
    try (OutputStream out = connection.getOutputStream()) {
      out.write(body);
    }
    long limitMs = silenceMs * (2L + (body.length >> 20));
    AtomicBoolean overdue = new AtomicBoolean();
    Runnable close =
        () -> {
          overdue.set(true);
          try {
            connection.disconnect();
          } catch (RuntimeException raced) {
            // The sender's thread has changed the connection meanwhile. The next turn closes it.
          }
        };
    // Repeatedly, since the JDK meets a failed write with one more try on a new connection.
    Future<?> watch = WATCHDOG.scheduleWithFixedDelay(close, limitMs, CLOSE_AGAIN_MS, MILLISECONDS);
    try {
      connection.getResponseCode();
    } catch (IOException | RuntimeException failure) {
      // The JDK's connection may fail in any way when another thread closes it.
      if (!overdue.get()) {
        throw failure;
      }
    } finally {
      watch.cancel(false);
    }
    if (overdue.get()) {
      throw new SocketTimeoutException("it did not take the request within " + limitMs + " ms");
    }
  }
}
