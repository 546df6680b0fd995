package dev.magpie.client;

import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends one source's events to a Magpie cluster. Thread-safe.
 *
 * <pre>{@code
 * try (MagpieClient client = MagpieClient.builder("api-17", "http://magpie-1:7401").build()) {
 *   client.record("acct_5d8b", "eu-west-1", 8265);
 * }
 * }</pre>
 *
 * Events are buffered, sent in batches, and sent again until a node answers; the cluster counts
 * each once. While the buffer is full, new events are dropped. {@link #stats} accounts for all.
 */
public final class MagpieClient implements AutoCloseable {
  public static final Duration DEFAULT_BATCH_INTERVAL = Duration.ofMillis(500);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final SecureRandom SESSIONS = new SecureRandom();

  private final Settings settings;
  private final InstantSource clock;
  private final Outbox outbox;
  private final EventLoop loop;
  private final Sender sender;
  private final AtomicBoolean closing = new AtomicBoolean();
  private final CompletableFuture<ClientStats> closed = new CompletableFuture<>();

  private MagpieClient(
      Settings settings, long bufferBytes, EventLoop loop, Dialer dialer, InstantSource clock) {
    this.clock = clock;
    this.settings = settings;
    this.loop = loop;
    outbox = new Outbox(bufferBytes);
    SplittableRandom random = new SplittableRandom(SESSIONS.nextLong());
    sender = new Sender(settings, new SocketHost(loop, dialer, clock), outbox, random);
  }

  /** The URLs are of any nodes that take events. The client learns of the others from them. */
  public static Builder builder(String source, String... urls) {
    return builder(source, List.of(urls));
  }

  public static Builder builder(String source, List<String> urls) {
    return new Builder(source, urls);
  }

  /** The longest that an event waits for its batch to leave, while the cluster keeps up. */
  public static Duration longestWait(Duration batchInterval) {
    return batchInterval.plusMillis(Rhythm.slackMs(batchInterval.toMillis()));
  }

  /** Records a request that ended just now. See {@link #record(long, String, String, long)}. */
  public boolean record(String merchant, String region, long latencyUs) {
    return record(clock.millis(), merchant, region, latencyUs);
  }

  public boolean record(Event event) {
    return record(event.timeMs(), event.merchant(), event.region(), event.latencyUs());
  }

  /**
   * Buffers an event. It never waits for the network or for room, and never throws.
   *
   * @return false if the event will not be sent: it is invalid, the buffer is full, or the client
   *     is closed
   */
  public boolean record(long timeMs, String merchant, String region, long latencyUs) {
    Outbox.Admission admission;
    try {
      admission = outbox.add(timeMs, merchant, region, latencyUs);
    } catch (Refusal bad) {
      Warnings.INVALID.warn("{} drops an event: {}", settings.source(), bad.detail());
      return false;
    }
    if (admission == Outbox.Admission.FILLED) {
      loop.offer(sender::advance);
    } else if (admission == Outbox.Admission.STRAGGLER) {
      loop.offer(sender::straggled);
    } else if (admission == Outbox.Admission.DROPPED) {
      String reason = closing.get() ? "it is closed" : "its buffer is full";
      Warnings.DROPPED.warn("{} drops events: {}", settings.source(), reason);
      return false;
    }
    return true;
  }

  /**
   * Sends what is buffered at once. The future completes when every event that was recorded before
   * the call is settled, which takes as long as the cluster is away. All are saved if {@link
   * ClientStats#lost} has not risen.
   */
  public CompletableFuture<ClientStats> flush() {
    CompletableFuture<ClientStats> done = new CompletableFuture<>();
    long position = outbox.accepted();
    if (!loop.offer(() -> sender.flush(position, done))) {
      done.complete(stats());
    }
    return done;
  }

  public ClientStats stats() {
    return sender.stats();
  }

  /** The URL of the node to which the client is connected, if it is. */
  public Optional<String> node() {
    return sender.node();
  }

  /** Takes no more events, waits up to ten seconds for receipts, and disconnects. */
  @Override
  public void close() {
    CompletableFuture<ClientStats> done = closeAsync(CLOSE_TIMEOUT);
    if (!loop.isCurrent()) {
      done.join();
    }
  }

  /** As {@link #close}, with another time limit. The future gives the final counts. */
  public CompletableFuture<ClientStats> closeAsync(Duration timeout) {
    if (closing.compareAndSet(false, true)) {
      outbox.close();
      if (!loop.offer(() -> stopOnceFlushed(timeout))) {
        closed.complete(stats());
      }
    }
    return closed.copy();
  }

  private void stopOnceFlushed(Duration timeout) {
    Runnable stop =
        () -> {
          sender.stop();
          closed.complete(stats());
        };
    loop.runAt(EventLoop.nowMs() + Math.min(timeout.toMillis(), Integer.MAX_VALUE), stop);
    // In a task of its own, since the sender may be in the middle of settling a batch.
    flush().thenRun(() -> loop.offer(stop));
  }

  /** A client's settings. Each method throws {@link IllegalArgumentException} for a bad value. */
  public static final class Builder {
    private final String source;
    private final List<String> urls;
    private long bufferBytes = 32 << 20;
    private long batchIntervalMs = DEFAULT_BATCH_INTERVAL.toMillis();
    private long minTimeoutMs = 400;
    private boolean discover = true;
    private BatchListener listener = (batch, outcome) -> {};
    private Credentials credentials = Credentials.fromEnvironment();
    private InstantSource clock = InstantSource.system();
    private @Nullable ClientThreads threads;

    private Builder(String source, List<String> urls) {
      try {
        this.source = Names.check("source", source);
      } catch (Refusal bad) {
        throw new IllegalArgumentException(bad.detail(), bad);
      }
      if (urls.isEmpty()) {
        throw new IllegalArgumentException("a client needs the URL of at least one node");
      }
      urls.forEach(Dialer::parse);
      this.urls = urls.stream().map(url -> url.replaceAll("/+$", "")).toList();
    }

    /** The encoded size of the events that may be pending: 32 MiB, over a million events. */
    public Builder bufferBytes(long bytes) {
      bufferBytes = positive("the buffer's size", bytes);
      return this;
    }

    /**
     * How often a batch is sent: every 500 ms. One is also sent at each window's end, so results
     * come no later for a long interval. It saves CPU on both sides, but a process that dies loses
     * the events that it has not sent.
     */
    public Builder batchInterval(Duration interval) {
      batchIntervalMs = positive("the batch interval", interval.toMillis());
      return this;
    }

    /** The shortest silence after which a node is left: 400 ms. It grows if receipts are slow. */
    public Builder minTimeout(Duration timeout) {
      minTimeoutMs = positive("the timeout", timeout.toMillis());
      return this;
    }

    /** With false, only the given URLs are used: for a cluster behind a load balancer. */
    public Builder discoverNodes(boolean enabled) {
      discover = enabled;
      return this;
    }

    /** For {@code https} URLs. By default, {@link Credentials#fromEnvironment}. */
    public Builder credentials(Credentials given) {
      credentials = given;
      return this;
    }

    public Builder listener(BatchListener batchListener) {
      listener = batchListener;
      return this;
    }

    /** The clock by which the application dates its events, if that is not the system's. */
    public Builder clock(InstantSource eventClock) {
      clock = eventClock;
      return this;
    }

    /** Without this, the client has a thread of its own. */
    public Builder threads(ClientThreads shared) {
      threads = shared;
      return this;
    }

    /** Returns at once, and connects in the background. Each client is a new session. */
    public MagpieClient build() {
      String session = HexFormat.of().toHexDigits(SESSIONS.nextLong());
      Settings settings =
          new Settings(source, session, urls, discover, batchIntervalMs, minTimeoutMs, listener);
      Dialer dialer = new Dialer(urls, credentials);
      ClientThreads used = threads == null ? new ClientThreads(1) : threads;
      MagpieClient client = new MagpieClient(settings, bufferBytes, used.next(), dialer, clock);
      if (threads == null) {
        client.closed.thenRun(used::close);
      }
      if (!client.loop.offer(client.sender::advance)) {
        throw new IllegalStateException("the client's threads have been closed");
      }
      return client;
    }

    private static long positive(String what, long value) {
      if (value <= 0) {
        throw new IllegalArgumentException(what + " must be more than zero");
      }
      return value;
    }
  }
}
