import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends OTLP exports at a steady rate, and retries each until it is saved. See run.py.
 *
 * <p>A span has eight attributes and takes 330 bytes. Spans are up to 5 ms out of order.
 * One source in twenty has a clock that is up to an hour slow or ten minutes fast. One export in a
 * hundred is followed by the first half of an earlier one, from up to five minutes ago.
 */
public final class SpanLoad {
  static final int RATE = Integer.getInteger("rate", 300_000);
  static final int SIZE = Integer.getInteger("size", 512);
  static final int SOURCES = Integer.getInteger("sources", 600);
  static final int SECONDS = Integer.getInteger("seconds", 40);
  static final int THREADS = Integer.getInteger("threads", 600);
  static final boolean FLAGS = !Boolean.getBoolean("no-flags");
  static final boolean NAMED = !Boolean.getBoolean("no-source");
  // With no-flags: one export in a hundred is followed by the outer span of a request that its source
  // exported three exports ago. It is dated now, as after a step of the clock, and must not count.
  static final boolean STEPS = Boolean.getBoolean("steps");
  static final long START_NANOS = (System.currentTimeMillis() + 500) * 1_000_000;

  static final byte[] SPAN =
      field(2, field(1, text("T".repeat(16))), field(2, text("S".repeat(8))), field(4, text("P".repeat(8))),
          field(5, text("POST /v1/charges")), text("0\2" + "9BBBBBBBB" + "AEEEEEEEE"),
          attribute(9, "http.request.method", "POST"), attribute(9, "http.route", "/v1/charges"),
          attribute(9, "url.scheme", "https"), attribute(9, "url.path", "/v1/charges"),
          attribute(9, "server.address", "api.example.com"), attribute(9, "client.address", "192.0.2.17"),
          attribute(9, "http.response.status_code", "200"), attribute(9, "merchant.id", "acct_MMMMM"),
          text(FLAGS ? "\205\1\1\3\0\0" : ""));
  static final int TRACE = at("TTTT"), ID = at("SSSS"), PARENT = at("PPPP");
  static final int BEGIN = at("BBBB"), END = at("EEEE"), MERCHANT = at("MMMM");

  static final AtomicLong next = new AtomicLong();
  static final AtomicLong saved = new AtomicLong();
  static final Map<String, Integer> answers = new ConcurrentSkipListMap<>();
  static final List<Long> waitsMs = Collections.synchronizedList(new ArrayList<>());

  final List<URI> nodes;
  final ByteBuffer request = ByteBuffer.allocate(1000 + SIZE * SPAN.length).order(ByteOrder.LITTLE_ENDIAN);
  int node;
  Socket socket;
  InputStream in;

  SpanLoad(List<URI> nodes, int node) {
    this.nodes = nodes;
    this.node = node;
  }

  public static void main(String[] urls) throws Exception {
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      threads.add(new Thread(new SpanLoad(Arrays.stream(urls).map(URI::create).toList(), i)::run));
      threads.get(i).start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    List<Long> late = waitsMs.subList(waitsMs.size() / 2, waitsMs.size()).stream().sorted().toList();
    System.out.printf("{\"saved\": %d, \"answers\": \"%s\", \"p50_ms\": %d, \"p99_ms\": %d}%n",
        saved.get(), answers, late.get(late.size() / 2), late.get(late.size() * 99 / 100));
  }

  void run() {
    long stopMs = START_NANOS / 1_000_000 + 1000L * SECONDS;
    for (long export; (export = next.getAndIncrement()) * SIZE < (long) RATE * SECONDS && System.currentTimeMillis() < stopMs; ) {
      LockSupport.parkNanos(dueNanos(export) - System.currentTimeMillis() * 1_000_000);
      deliver(export, SIZE);
      saved.addAndGet(SIZE);
      waitsMs.add(System.currentTimeMillis() - dueNanos(export) / 1_000_000);
      if (STEPS && export % 100 == 50 && export >= 3 * SOURCES) {
        deliverOuter(export, export - 3 * SOURCES);
      }
      if (export % 100 == 99) {
        deliver(export - new SplittableRandom(export).nextLong(Math.min(export, 300L * RATE / SIZE)), SIZE / 2);
      }
    }
  }

  static long dueNanos(long export) {
    return START_NANOS + (long) (1e9 * export * SIZE / RATE);
  }

  void deliver(long export, int spans) {
    fill(export, spans);
    deliver();
  }

  void deliverOuter(long export, long ofInner) {
    fill(ofInner, 1);
    int at = request.position() - SPAN.length;
    long trace = request.getLong(at + TRACE), parent = request.getLong(at + PARENT);
    fill(export, 1);
    request.putLong(at + TRACE, trace).putLong(at + ID, parent);
    deliver();
  }

  void deliver() {
    while (true) {
      String answer;
      try {
        answer = exchange();
      } catch (IOException broken) {
        answer = "broken";
        socket = null;
        node++;
      }
      answers.merge(answer, 1, Integer::sum);
      if (answer.startsWith("200")) {
        return;
      }
      LockSupport.parkNanos(200_000_000);
    }
  }

  String exchange() throws IOException {
    if (socket == null) {
      URI url = nodes.get(node % nodes.size());
      socket = new Socket(url.getHost(), url.getPort());
      socket.setTcpNoDelay(true);
      in = new BufferedInputStream(socket.getInputStream());
    }
    socket.getOutputStream().write(request.array(), 0, request.position());
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int letter = in.read();
      if (letter < 0) {
        throw new IOException("closed");
      }
      head.append((char) letter);
    }
    int from = head.indexOf("content-length: ") + 16;
    byte[] body = in.readNBytes(Integer.parseInt(head, from, head.indexOf("\r", from), 10));
    return head.substring(9, 12) + (body.length == 0 ? "" : new String(body, ISO_8859_1).replaceAll("[^a-z ]", ""));
  }

  void fill(long export, int spans) {
    int source = (int) (export % SOURCES);
    byte[] resource =
        field(1, attribute(1, NAMED ? "service.instance.id" : "host.name", "api-" + source),
            attribute(1, "service.name", "checkout"), attribute(1, "cloud.region", "region-" + source % 16));
    byte[] scope = head(2, spans * SPAN.length);
    int length = resource.length + scope.length + spans * SPAN.length;
    byte[] all = head(1, length);
    request.clear().put(text("POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-protobuf\r\n"));
    request.put(text("Content-Length: " + (all.length + length) + "\r\n\r\n")).put(all).put(resource).put(scope);
    long skewNanos = source % 20 == 0 ? new SplittableRandom(source).nextLong(-3600, 600) * 1_000_000_000 : 0;
    long periodNanos = dueNanos(SOURCES) - START_NANOS;
    SplittableRandom random = new SplittableRandom(export).split();
    for (int i = 0; i < spans; i++) {
      int at = request.position();
      long end = dueNanos(export) + skewNanos - periodNanos * (SIZE - i) / SIZE - random.nextLong(5_000_000);
      request.put(SPAN).putLong(at + TRACE, random.nextLong()).putLong(at + ID, random.nextLong());
      request.putLong(at + PARENT, random.nextLong()).putLong(at + END, end);
      request.putLong(at + BEGIN, end - (long) (2e7 * Math.exp(random.nextGaussian())));
      int merchant = random.nextInt(1 << random.nextInt(21));
      for (int digit = 0; digit < 5; digit++) {
        request.put(at + MERCHANT + digit, (byte) ('a' + (merchant >> 4 * digit & 15)));
      }
    }
  }

  static int at(String placeholder) {
    return new String(SPAN, ISO_8859_1).indexOf(placeholder);
  }

  static byte[] attribute(int number, String key, String value) {
    return field(number, field(1, text(key)), field(2, field(1, text(value))));
  }

  static byte[] field(int number, byte[]... parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(head(number, Arrays.stream(parts).mapToInt(part -> part.length).sum()));
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }

  static byte[] head(int number, int length) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(number << 3 | 2);
    for (; length > 127; length >>= 7) {
      out.write(length | 128);
    }
    out.write(length);
    return out.toByteArray();
  }

  static byte[] text(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
