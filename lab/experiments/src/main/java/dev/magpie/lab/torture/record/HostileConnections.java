package dev.magpie.lab.torture.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;

/**
 * Requests that never become a batch, and are made to take a node's memory or its connections. Each
 * public method is one round of an attack, as in {@link HostileSenders}. Thread-safe.
 */
public final class HostileConnections {
  private static final int MIB = 1 << 20;
  private static final int MAX_BODY_BYTES = 16 * MIB;
  private static final int CONNECTIONS_PER_ROUND = 500;
  private static final int DRIPS = 20;
  private static final int DRIP_MS = 400;

  private final List<URI> urls;
  private final Notebook notebook;
  private final List<byte[]> bombs = new ArrayList<>();

  public HostileConnections(List<URI> urls, Notebook notebook) throws IOException {
    this.urls = urls;
    this.notebook = notebook;
    // Far beyond the limit on a body, and just within it: as space, one name, and nested arrays.
    bombs.add(gzip("{\"events\": [", " ", 256 * MIB));
    bombs.add(gzip("{\"events\": [", " ", MAX_BODY_BYTES - MIB));
    bombs.add(gzip("{\"source\": \"", "x", MAX_BODY_BYTES - MIB));
    bombs.add(gzip("{\"ignored\": ", "[", MAX_BODY_BYTES - MIB));
    bombs.add(gzip("{\"resourceSpans\": [", "{ },", MAX_BODY_BYTES - MIB));
  }

  /** A small body that inflates to a huge one. None is a whole document. */
  public boolean sendBomb(SplittableRandom random) throws InterruptedException {
    URI node = urls.get(random.nextInt(urls.size()));
    String path = random.nextBoolean() ? "/v1/events" : "/v1/traces";
    try {
      int status = Wire.postGzipped(node, path, bombs.get(random.nextInt(bombs.size())));
      if (status / 100 == 2) {
        notebook.broken(Promise.NOTHING_ELSE, path + " accepted a body that has no end");
      }
      return true;
    } catch (IOException hungUp) {
      Thread.sleep(DRIP_MS);
      return false;
    }
  }

  /**
   * Connections that stay silent, stop or crawl in the middle of a request, or never read their
   * answers. At the end they are reset. A port with TLS takes them for broken handshakes.
   */
  public boolean crawl(SplittableRandom random) throws InterruptedException {
    List<Crawler> crawlers = new ArrayList<>();
    try {
      for (int i = 0; i < CONNECTIONS_PER_ROUND; i++) {
        URI node = urls.get(random.nextInt(urls.size()));
        try {
          crawlers.add(new Crawler(node, random));
        } catch (IOException away) {
          // The others will do.
        }
      }
      for (int i = 0; i < DRIPS; i++) {
        crawlers.forEach(Crawler::drip);
        Thread.sleep(DRIP_MS);
      }
    } finally {
      crawlers.forEach(Crawler::reset);
    }
    return !crawlers.isEmpty();
  }

  private static byte[] gzip(String start, String filling, int bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(start.getBytes(US_ASCII));
      byte[] block = filling.repeat(MIB / filling.length()).getBytes(US_ASCII);
      for (int i = 0; i < bytes / MIB; i++) {
        out.write(block);
      }
    }
    return packed.toByteArray();
  }

  private static final class Crawler {
    private static final ByteBuffer SPACES =
        ByteBuffer.wrap(" ".repeat(Batch.MAX_BYTES / (DRIPS + 1)).getBytes(US_ASCII));

    private final SocketChannel channel;
    private final ByteBuffer start;
    private final int dripBytes;

    Crawler(URI node, SplittableRandom random) throws IOException {
      int manner = random.nextInt(6);
      start =
          ByteBuffer.wrap(
              switch (manner) {
                case 0 -> new byte[0];
                case 1 -> "POST /v1/events HTTP/1.1\r\nSlow:".getBytes(US_ASCII);
                case 2 -> Wire.head(node, "POST /v1/events", MAX_BODY_BYTES);
                case 3 ->
                    ByteBuffer.allocate(Frames.OPENING_BYTES + Frames.LENGTH_BYTES)
                        .put(Frames.opening())
                        .putInt(Batch.MAX_BYTES)
                        .array();
                case 4 -> Wire.head(node, "GET /v1/stream", 0);
                default ->
                    new String(Wire.head(node, "GET /openapi.json", 0), US_ASCII)
                        .repeat(200)
                        .getBytes(US_ASCII);
              });
      // A request with a body gets nearly all of it, or a byte at a time.
      boolean eager = manner >= 2 && random.nextBoolean();
      dripBytes = manner == 0 || manner > 3 ? 0 : eager ? SPACES.capacity() : 1;
      channel = SocketChannel.open();
      try {
        channel.setOption(StandardSocketOptions.SO_RCVBUF, 4096);
        channel.setOption(StandardSocketOptions.SO_LINGER, 0);
        channel.socket().connect(new InetSocketAddress(node.getHost(), node.getPort()), DRIP_MS);
        channel.configureBlocking(false);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    }

    void drip() {
      try {
        channel.write(start.hasRemaining() ? start : SPACES.slice(0, dripBytes));
      } catch (IOException hungUp) {
        // The node may defend itself.
      }
    }

    void reset() {
      try {
        channel.close();
      } catch (IOException gone) {
        // That was the aim.
      }
    }
  }
}
