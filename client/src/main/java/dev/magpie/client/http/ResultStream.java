package dev.magpie.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import org.jspecify.annotations.Nullable;

/** Reads the server-sent events of one answer from {@code /v1/stream}. Not thread-safe. */
public final class ResultStream implements Closeable {
  private static final String DATA = "data:";

  private static final String LOST = "event: lost";

  private final BufferedReader lines;
  private long lostBefore;

  public ResultStream(InputStream body) {
    lines = new BufferedReader(new InputStreamReader(body, UTF_8));
  }

  /**
   * The next result's JSON. Null once the stream has ended or the thread is interrupted. An event
   * counts only with the empty line after it, so one that was cut short is never given.
   */
  public @Nullable String next() throws IOException {
    String data = null;
    boolean lost = false;
    lostBefore = 0;
    for (String line;
        !Thread.currentThread().isInterrupted() && (line = lines.readLine()) != null; ) {
      if (line.startsWith(DATA)) {
        data = line.substring(DATA.length());
      } else if (line.equals(LOST)) {
        lost = true;
      } else if (line.isEmpty() && lost) {
        lostBefore++;
        lost = false;
        data = null;
      } else if (line.isEmpty() && data != null) {
        return data;
      }
    }
    return null;
  }

  /** How many windows just before the last result that was given have lost theirs for good. */
  public long lostBefore() {
    return lostBefore;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
