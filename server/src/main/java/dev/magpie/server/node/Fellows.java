package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Crowd;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.metadata.Metadata;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which URLs this node may name to clients.
 *
 * <p>A copy of the cluster inherits the real nodes' entries and sessions, and those nodes would
 * take the copy's events. So each URL that was in the view when we joined is in doubt, until its
 * node shows that it knows us, or has been present for longer than an inherited session lasts.
 */
final class Fellows {
  /** Only members get an answer. */
  record Hello() implements Peers.Request<Welcome> {}

  record Welcome() {}

  private static final long ROUND_MS = 100;
  private static final long ASK_MS = 1000;
  // Three sessions, since each election gives a dead one another term.
  private static final long OUTLAST_MS = 18_000;

  private static final class Doubt {
    final Member node;
    CompletableFuture<?> asking = completedFuture(null);
    long presentMs;

    Doubt(Member node) {
      this.node = node;
    }
  }

  private final Metadata metadata;
  private final Peers peers;
  private final Loop loop;
  private final Map<String, Doubt> byUrl = new ConcurrentHashMap<>();

  /** {@code peers} must serve members only. */
  Fellows(String self, Metadata metadata, Peers peers, Loop loop) {
    this.metadata = metadata;
    this.peers = peers;
    this.loop = loop;
    peers.serve(Hello.class, hello -> completedFuture(new Welcome()));
    metadata.directory().view().members().values().stream()
        .filter(node -> node.has(Role.INGEST) && !node.id().equals(self))
        .forEach(node -> byUrl.put(node.url(), new Doubt(node)));
    loop.execute(this::review);
  }

  boolean mayName(String url) {
    return !byUrl.containsKey(url);
  }

  private void review() {
    ClusterView view = metadata.directory().view();
    int stretch = Crowd.stretch(view);
    byUrl.forEach(
        (url, doubt) -> {
          Member now = view.members().get(doubt.node.id());
          boolean current = now != null && now.url().equals(url);
          boolean present = view.present().contains(doubt.node.id()) && metadata.connected();
          doubt.presentMs = present ? doubt.presentMs + ROUND_MS * stretch : 0;
          if (!current || doubt.presentMs > OUTLAST_MS) {
            byUrl.remove(url);
          } else if (present && stretch == 1 && doubt.asking.isDone()) {
            // A crowd waits instead, or each of its nodes would connect to all.
            doubt.asking =
                peers
                    .ask(doubt.node.peerAddress(), new Hello(), ASK_MS)
                    .thenRun(() -> byUrl.remove(url));
          }
        });
    if (!byUrl.isEmpty()) {
      loop.schedule(ROUND_MS * stretch, this::review);
    }
  }
}
