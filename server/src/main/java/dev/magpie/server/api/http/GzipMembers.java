package dev.magpie.server.api.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;

/**
 * Inflates any number of gzip members. The JDK's class goes on to the next member by calling {@code
 * read} again, so a long run of empty ones overflows the stack. This turns that call into a loop.
 */
final class GzipMembers extends GZIPInputStream {
  private boolean reading;

  GzipMembers(byte[] body) throws IOException {
    super(new ByteArrayInputStream(body));
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (reading || length == 0) {
      return 0;
    }
    reading = true;
    try {
      int count;
      do {
        count = super.read(into, offset, length);
      } while (count == 0);
      return count;
    } finally {
      reading = false;
    }
  }
}
