package dev.magpie.client.http;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reads from any node of a cluster, and turns to another when one fails. It never turns to another
 * cluster than the one that answered first. Thread-safe.
 */
public final class ClusterApi {
  /** It may be made more than once, so it must start afresh each time. */
  public interface Read<T> {
    T from(NodeApi node) throws IOException;
  }

  private static final int MAX_NODES = 5;
  private static final int SILENCE_MS = 10_000;
  private static final int HURRIED_SILENCE_MS = 1500;
  private static final int PAUSE_MS = 200;
  private static final long PATIENCE_MS = 30_000;
  // A node hears of a handover within moments, unless it is cut off from the voters.
  private static final int ROUNDS_FOR_A_LAGGARD = 10;
  // Each search has a node ask all the others, so it is frequent only while one node is known.
  private static final long URGENT_SEARCH_MS = 2_000;
  private static final long SEARCH_MS = 30_000;
  private static final long RARE_SEARCH_MS = 300_000;

  private final List<URI> given;
  // The node that failed last is at the end.
  private final List<NodeApi> nodes;
  private final int silenceMs;
  private final long patienceMs;
  private final ClusterPin pin = new ClusterPin();
  // Null if only the given nodes may be used.
  private final @Nullable String soughtRole;

  /** Allows a node ten seconds of silence, and {@link #read} half a minute. */
  public ClusterApi(List<URI> urls) {
    this(urls, SILENCE_MS, PATIENCE_MS);
  }

  public ClusterApi(List<URI> urls, int silenceMs, long patienceMs) {
    this(urls, silenceMs, patienceMs, null);
  }

  private ClusterApi(List<URI> urls, int silenceMs, long patienceMs, @Nullable String soughtRole) {
    given = List.copyOf(urls);
    nodes = new ArrayList<>(urls.stream().map(url -> new NodeApi(url, silenceMs, pin)).toList());
    this.silenceMs = silenceMs;
    this.patienceMs = patienceMs;
    this.soughtRole = soughtRole;
  }

  /**
   * The given nodes, and a few more with this role that are up for the first to answer. A copy of
   * the cluster has the same id, and lists the real nodes that it left out as down.
   */
  public static ClusterApi discover(List<URI> urls, String role) throws IOException {
    ClusterApi cluster = seeking(urls, role);
    cluster.addThoseWith(role);
    return cluster;
  }

  /** Likewise, but only the given nodes while none of them tells of others. */
  public static ClusterApi discoverIfPossible(List<URI> urls, String role) {
    ClusterApi cluster = seeking(urls, role);
    cluster.search(role);
    return cluster;
  }

  private static ClusterApi seeking(List<URI> urls, String role) {
    return new ClusterApi(urls.stream().distinct().toList(), SILENCE_MS, PATIENCE_MS, role);
  }

  /**
   * Repeats the search of {@link #discover} until the thread is interrupted, since nodes join,
   * return and are replaced. It cannot wait for a failure, when no known node may be left to ask.
   * Returns at once if this was made from given nodes alone.
   */
  public void keepDiscovering(Runnable afterEach) {
    try {
      for (boolean mayAsk = true; soughtRole != null; afterEach.run()) {
        long usualMs = urls().size() == 1 ? URGENT_SEARCH_MS : SEARCH_MS;
        Thread.sleep(mayAsk && hasRoom() ? usualMs : RARE_SEARCH_MS);
        mayAsk = search(soughtRole);
      }
    } catch (InterruptedException ended) {
      Thread.currentThread().interrupt();
    }
  }

  /** False if the question itself is refused, as it is to a token that may only send. */
  private boolean search(String role) {
    try {
      addThoseWith(role);
      return true;
    } catch (IOException | UncheckedIOException | Refusal unanswered) {
      return !(unanswered instanceof Refusal);
    }
  }

  private void addThoseWith(String role) throws IOException {
    List<ClusterStatus.Node> members = readOnce(NodeApi::status).nodes();
    List<URI> listed = members.stream().map(node -> URI.create(node.url())).toList();
    for (ClusterStatus.Node node : members) {
      if (node.has(role) && node.up()) {
        add(URI.create(node.url()), listed);
      }
    }
  }

  /** Null until a node has named its cluster. */
  public @Nullable String clusterId() {
    return pin.clusterId();
  }

  /** Which cluster and generation this caller keeps to. */
  public ClusterPin pin() {
    return pin;
  }

  public List<URI> urls() {
    return inOrder().stream().map(NodeApi::url).toList();
  }

  /** Tries the nodes in turn until patience ends. A refusal that no retry would mend is thrown. */
  public <T> T read(Read<T> read) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
    while (true) {
      try {
        return readOnce(read);
      } catch (IOException e) {
        if (System.nanoTime() > deadline) {
          throw e;
        }
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  /**
   * Tries each node once. Only if one knew an older generation of voters, which it may be about to
   * leave behind, are they tried again for two seconds.
   */
  public <T> T readOnce(Read<T> read) throws IOException {
    Set<String> reasons = new LinkedHashSet<>();
    for (int round = 1; ; round++) {
      boolean lagging = false;
      for (NodeApi node : inOrder()) {
        try {
          return read.from(node);
        } catch (IOException | Refusal e) {
          if (e instanceof Refusal refusal && !refusal.retryable()) {
            throw refusal;
          }
          lagging |= e instanceof Refusal refusal && Headers.GENERATION.equals(refusal.field());
          reasons.add(String.valueOf(e.getMessage()));
          demote(node);
        }
      }
      if (!lagging || round > ROUNDS_FOR_A_LAGGARD) {
        throw new IOException(String.join("; ", reasons));
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
    }
  }

  /**
   * For a sender's request, whose events lose their window if it waits out a paused node. The first
   * try allows little silence, and each further one twice as much, up to the usual.
   */
  public static <T> Read<T> hurried(Read<T> read) {
    AtomicInteger nextMs = new AtomicInteger(HURRIED_SILENCE_MS);
    return node -> {
      int allowedMs = Math.min(nextMs.get(), node.silenceMs());
      nextMs.set(2 * allowedMs);
      return read.from(new NodeApi(node.url(), allowedMs, node.pin()));
    };
  }

  synchronized List<NodeApi> inOrder() {
    return List.copyOf(nodes);
  }

  private synchronized boolean hasRoom() {
    return nodes.size() < MAX_NODES;
  }

  private synchronized void add(URI url, List<URI> members) {
    if (!hasRoom() && !urls().contains(url)) {
      nodes.removeIf(node -> !given.contains(node.url()) && !members.contains(node.url()));
    }
    if (hasRoom() && !urls().contains(url)) {
      nodes.add(new NodeApi(url, silenceMs, pin));
    }
  }

  private synchronized void demote(NodeApi node) {
    nodes.remove(node);
    nodes.add(node);
  }
}
