package dev.magpie.client.http;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Results as they are published: each once, in order, and with a gap only where a node has said
 * that the results are lost, or no longer keeps them. It listens to all the given nodes at once and
 * takes whichever is first, so a dead or paused node costs no time.
 */
public final class ResultFeed implements AutoCloseable {
  /** A result, and the wall-clock time at which it first arrived. */
  public record Arrival(WindowResult result, long arrivedMs) {
    public long freshnessMs() {
      return arrivedMs - result.endMs();
    }
  }

  private static final int RECONNECT_MS = 200;
  private static final int MAX_UNREAD = 4096;

  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>(MAX_UNREAD);
  // Both are guarded by the first. A listener may block while it holds this feed's own lock.
  private final Map<String, Thread> threads = new HashMap<>();
  private boolean closed;
  private volatile @Nullable Long lastWindow;
  private volatile String trouble = "";

  private ResultFeed(ClusterApi cluster, @Nullable Long lastWindow) {
    this.lastWindow = lastWindow;
    listenToAll(cluster);
    startOnce("results-discovery", () -> cluster.keepDiscovering(() -> listenToAll(cluster)));
  }

  /** Begins with what the nodes send to a new reader. */
  public static ResultFeed live(ClusterApi cluster) {
    return new ResultFeed(cluster, null);
  }

  /** Of the cluster whose node answers first. */
  public static ResultFeed live(List<URI> nodes) {
    return live(new ClusterApi(nodes));
  }

  /** Begins with this window, or with the oldest that is kept if that is a later one. */
  public static ResultFeed from(ClusterApi cluster, long window) {
    return new ResultFeed(cluster, window - 1);
  }

  /** Of the cluster whose node answers first. */
  public static ResultFeed from(List<URI> nodes, long window) {
    return from(new ClusterApi(nodes), window);
  }

  /** The next result, or empty if none comes in time. */
  public Optional<Arrival> next(long timeoutMs) throws InterruptedException {
    return Optional.ofNullable(arrivals.poll(timeoutMs, TimeUnit.MILLISECONDS));
  }

  /** Why a node's stream broke since the last result, or an empty text. */
  public String trouble() {
    return trouble;
  }

  /** A listener ends when its node next sends something or falls silent. */
  @Override
  public void close() {
    synchronized (threads) {
      closed = true;
      threads.values().forEach(Thread::interrupt);
    }
  }

  private void listenToAll(ClusterApi cluster) {
    for (NodeApi node : cluster.inOrder()) {
      startOnce("results-" + node.url(), () -> keepListening(node.patient()));
    }
  }

  private void startOnce(String name, Runnable work) {
    synchronized (threads) {
      if (!closed && !threads.containsKey(name)) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        threads.put(name, thread);
        thread.start();
      }
    }
  }

  private void keepListening(NodeApi node) {
    try {
      while (true) {
        try {
          listen(node);
        } catch (IOException | Refusal e) {
          trouble = String.valueOf(e.getMessage());
        }
        Thread.sleep(RECONNECT_MS);
      }
    } catch (InterruptedException ended) {
      Thread.currentThread().interrupt();
    }
  }

  private void listen(NodeApi node) throws IOException, InterruptedException {
    Long last = lastWindow;
    Map<String, String> resume = last == null ? Map.of() : Map.of("Last-Event-ID", last.toString());
    // A proxy may drop the header, and the stream would then begin with the latest result.
    String path = last == null ? "/v1/stream" : "/v1/stream?from=" + (last + 1);
    try (ResultStream stream = new ResultStream(node.exchange(node.connect(path, resume), null))) {
      // A stream that is resumed begins later than asked only if the results between have expired.
      boolean mayLeap = last != null;
      for (String json; (json = stream.next()) != null; mayLeap = false) {
        long nowMs = System.currentTimeMillis();
        Arrival arrival = new Arrival(Json.MAPPER.readValue(json, WindowResult.class), nowMs);
        if (!offer(arrival, stream.lostBefore(), mayLeap)) {
          return;
        }
      }
    }
  }

  /** False if taking this result would leave a gap, so that its stream must start again. */
  private synchronized boolean offer(Arrival arrival, long lostBefore, boolean mayLeap)
      throws InterruptedException {
    long window = arrival.result().window();
    Long last = lastWindow;
    if (last != null && window <= last) {
      return true;
    }
    if (!mayLeap && last != null && window - lostBefore > last + 1) {
      trouble = "a stream went from window " + last + " to " + window;
      return false;
    }
    arrivals.put(arrival);
    lastWindow = window;
    trouble = "";
    return true;
  }
}
