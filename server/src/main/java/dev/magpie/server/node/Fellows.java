package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Which URLs this node may name to clients, and which storage ports it may connect to.
 *
 * <p>A copy of the cluster inherits the real nodes' entries and sessions, and those nodes would
 * take the copy's events and entries. So each address that was in the view when we joined is in
 * doubt, until its node shows that it knows us, or has been present for longer than an inherited
 * session lasts.
 */
final class Fellows {
  /** Only members get an answer. */
  @Peers.Named("node.hello")
  record Hello() implements Peers.Request<Welcome> {}

  record Welcome() {}

  private static final long ROUND_MS = 100;
  private static final long ASK_MS = 1000;
  // Three sessions, since each election gives a dead one another term.
  private static final long OUTLAST_MS = 18_000;
  // A crowd waits for the rest instead, or each of its nodes would connect to all.
  private static final int ASKED_IN_A_CROWD = 4;

  /** One address of one node. */
  private static final class Doubt {
    final Member node;
    final boolean mayAsk;
    CompletableFuture<?> asking = completedFuture(null);
    long presentMs;

    Doubt(Member node, boolean mayAsk) {
      this.node = node;
      this.mayAsk = mayAsk;
    }
  }

  private final Supplier<ClusterView> views;
  private final BooleanSupplier connected;
  private final Peers peers;
  private final Loop loop;
  private final Map<String, Doubt> byUrl = new ConcurrentHashMap<>();
  private final Map<String, Doubt> byStore = new ConcurrentHashMap<>();

  /** {@code peers} must serve members only. */
  Fellows(
      String self, Supplier<ClusterView> views, BooleanSupplier connected, Peers peers, Loop loop) {
    this.views = views;
    this.connected = connected;
    this.peers = peers;
    this.loop = loop;
    peers.serve(Hello.class, hello -> completedFuture(new Welcome()));
    ClusterView view = views.get();
    List<Member> others = new ArrayList<>(view.members().values());
    others.removeIf(node -> node.id().equals(self));
    others.stream()
        .filter(node -> node.has(Role.STORAGE))
        .forEach(node -> byStore.put(storeOf(node), new Doubt(node, false)));
    others.removeIf(node -> !node.has(Role.INGEST));
    Collections.shuffle(others);
    others.sort(Comparator.comparing(node -> !view.present().contains(node.id())));
    for (Member node : others) {
      byUrl.put(
          node.url(), new Doubt(node, Crowd.stretch(view) == 1 || byUrl.size() < ASKED_IN_A_CROWD));
    }
    loop.execute(this::review);
  }

  boolean mayName(String url) {
    return !byUrl.containsKey(url);
  }

  /** Fails unless this node may connect to that one's storage port. */
  CompletableFuture<?> checkStorageOf(Member node) {
    String store = storeOf(node);
    return byStore.containsKey(store)
        ? greet(node).thenRun(() -> byStore.remove(store))
        : completedFuture(null);
  }

  private static String storeOf(Member node) {
    return node.id() + " " + node.storageAddress();
  }

  private CompletableFuture<Welcome> greet(Member node) {
    return peers.ask(node.peerAddress(), new Hello(), ASK_MS);
  }

  private void review() {
    ClusterView view = views.get();
    review(view, byUrl, Member::url);
    review(view, byStore, Fellows::storeOf);
    if (!byUrl.isEmpty() || !byStore.isEmpty()) {
      loop.schedule(ROUND_MS * Crowd.stretch(view), this::review);
    }
  }

  private void review(
      ClusterView view, Map<String, Doubt> doubts, Function<Member, String> addressOf) {
    int stretch = Crowd.stretch(view);
    doubts.forEach(
        (address, doubt) -> {
          Member now = view.members().get(doubt.node.id());
          boolean current = now != null && addressOf.apply(now).equals(address);
          boolean present = view.present().contains(doubt.node.id()) && connected.getAsBoolean();
          doubt.presentMs = present ? doubt.presentMs + ROUND_MS * stretch : 0;
          if (!current || doubt.presentMs > OUTLAST_MS) {
            doubts.remove(address);
          } else if (present && doubt.mayAsk && doubt.asking.isDone()) {
            doubt.asking = greet(doubt.node).thenRun(() -> doubts.remove(address));
          }
        });
  }
}
