package dev.magpie.server.contracts.cluster;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Puts one question to many nodes. A few are asked directly, and each of those asks a share of the
 * rest, so that no node talks to all. Whoever does not answer in time is left out. Thread-safe.
 *
 * @param <A> one node's answer
 */
public final class ScatterGather<A> {
  /** A reply: the answers of the node that was asked, and of those that it asked in turn. */
  public interface Answers<A> {
    Map<String, A> byNode();
  }

  private static final int FAN_OUT = 16;

  /** What a node that asks others needs, beyond its wait for them. */
  private static final long RELAY_MS = 300;

  private final Peers peers;
  private final Directory directory;
  private final long waitMs;
  private final Function<List<String>, Peers.Request<? extends Answers<A>>> question;

  /**
   * Asks nothing yet.
   *
   * @param waitMs for a node that answers only for itself
   * @param question makes the request for a node that is to ask these others too
   */
  public ScatterGather(
      Peers peers,
      Directory directory,
      long waitMs,
      Function<List<String>, Peers.Request<? extends Answers<A>>> question) {
    this.peers = peers;
    this.directory = directory;
    this.waitMs = waitMs;
    this.question = question;
  }

  /** What a node that is asked replies: its own answer, and those of the others. */
  public CompletableFuture<Map<String, A>> answer(String self, A own, List<String> others) {
    return ask(others)
        .thenApply(
            answers -> {
              answers.put(self, own);
              return answers;
            });
  }

  /** The answers by the nodes' ids. Never fails. */
  public CompletableFuture<Map<String, A>> ask(List<String> nodes) {
    ClusterView view = directory.view();
    Map<String, Member> members = view.members();
    // Those without a session come last, and so relay nothing.
    List<Member> order =
        nodes.stream()
            .filter(members::containsKey)
            .sorted(
                Comparator.comparing((String id) -> !view.present().contains(id))
                    .thenComparingInt(Crowd::scatter))
            .map(members::get)
            .toList();
    Map<String, A> answers = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    int shares = sharesOf(order.size());
    for (int first = 0; first < shares; first++) {
      List<Member> share = new ArrayList<>();
      for (int i = first; i < order.size(); i += shares) {
        share.add(order.get(i));
      }
      replies.add(askThroughFirst(share, 2).thenAccept(answers::putAll));
    }
    return Futures.all(replies).thenApply(all -> answers);
  }

  /** After this many silent relays, the rest are asked without one. */
  private CompletableFuture<Map<String, A>> askThroughFirst(List<Member> share, int relays) {
    List<Member> rest = share.subList(1, share.size());
    List<String> ids = rest.stream().map(Member::id).toList();
    return peers
        .ask(share.get(0).peerAddress(), question.apply(ids), timeoutMs(ids.size()))
        .thenApply(reply -> reply.byNode())
        .exceptionallyCompose(
            silent -> relays > 1 && !rest.isEmpty() ? askThroughFirst(rest, relays - 1) : ask(ids));
  }

  private long timeoutMs(int others) {
    return others == 0 ? waitMs : RELAY_MS + timeoutMs((others - 1) / sharesOf(others));
  }

  private static int sharesOf(int nodes) {
    return nodes <= Crowd.SMALL ? nodes : FAN_OUT;
  }
}
