package dev.magpie.server.group.closing;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Padded;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.senders.SenderRoster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks all nodes whether the cluster is holding senders up. A group cannot see that by itself: its
 * sender may be waiting at a node that is cut off, or for another group's disks. The roll is called
 * only when a window is about to close without word from all its senders. In a large cluster the
 * question is passed on through a tree. Thread-safe.
 */
public final class RollCall {
  /** A node that takes longer to answer counts as silent. */
  static final long TIMEOUT_MS = 1000;

  /** A question may be lost with a connection that the node's last process left behind. */
  private static final long ASK_AGAIN_MS = 100;

  /** Further repeats come sooner, because a dead node counts as silent if all of them are lost. */
  private static final long REPEAT_MS = 50;

  private static final long PAUSE_MS = 50;
  private static final long NEVER_MS = Integer.MAX_VALUE;
  private static final int FAN_OUT = 4;

  /** A group that nobody serves for longer is in no ordinary takeover or planned move. */
  private static final long TAKEOVER_MS = 2000;

  /**
   * @param others the addresses of the nodes for which the asked one shall answer too
   */
  @Peers.Named("shard.roll-call")
  record Question(List<String> others) implements Peers.Request<Answer>, Padded {}

  /**
   * For one node or several.
   *
   * @param heldAgoMs how long ago one last held a batch that it could not get saved
   * @param served the groups that they serve
   * @param openForMs for how long all have been running without a pause or a cut
   * @param failed the addresses of those that did not answer
   */
  record Answer(
      boolean silent, long heldAgoMs, List<Integer> served, long openForMs, List<String> failed)
      implements Padded {
    /** A dead node is not silent. It holds nobody up, though its senders may be backing off. */
    static Answer none(String node, boolean silent) {
      return new Answer(silent, NEVER_MS, List.of(), 0, List.of(node));
    }

    static Answer of(List<Answer> all) {
      return new Answer(
          all.stream().anyMatch(Answer::silent),
          all.stream().mapToLong(Answer::heldAgoMs).min().orElseThrow(),
          all.stream().flatMap(one -> one.served().stream()).distinct().toList(),
          all.stream().mapToLong(Answer::openForMs).min().orElseThrow(),
          all.stream().flatMap(one -> one.failed().stream()).toList());
    }
  }

  /**
   * All times are the cluster's.
   *
   * @param calledMs when the last call began that is over
   * @param troubleMs when a node last held a batch for long or was silent, or a group was unserved
   * @param outageMs when a node was last silent, or a group had long been unserved
   * @param unservedMs when all nodes last answered, and there was a group that none of them served
   * @param unservedForMs for how long that had been so
   * @param onlyDead whether the last call found a node dead, and none silent
   * @param oneHangs whether it found one silent, and all others well
   */
  record Findings(
      long calledMs,
      long troubleMs,
      long outageMs,
      long unservedMs,
      long unservedForMs,
      boolean onlyDead,
      boolean oneHangs) {
    static final Findings NONE = new Findings(0, 0, 0, 0, 0, false, false);
  }

  private final Context context;
  private final Loop loop;
  private final Supplier<List<Integer>> served;
  private final long startedMs;
  private final AtomicBoolean calling = new AtomicBoolean();
  private volatile LongSupplier heldAgoMs = () -> NEVER_MS;
  private volatile Findings findings = Findings.NONE;
  private volatile long faultMs;
  private volatile Set<String> failed = Set.of();
  // Since when each call has found these ingest nodes away, by the loop's time. Belongs to the
  // loop.
  private final Map<String, Long> awaySinceMs = new HashMap<>();
  // Since then each call has found a group that nobody serves. Belongs to the loop.
  private long unservedSinceMs;

  /** The supplier gives the groups that this node serves. */
  public RollCall(Context context, Loop loop, Supplier<List<Integer>> served) {
    this.context = context;
    this.loop = loop;
    this.served = served;
    this.startedMs = loop.nowMs();
  }

  /** Answers the other nodes from now on. See {@link Answer} for what the supplier tells. */
  public void serve(LongSupplier heldAgoMs) {
    this.heldAgoMs = heldAgoMs;
    context.peers().serve(Question.class, question -> answerWith(question.others()));
  }

  private long openForMs() {
    return Math.max(1, Math.min(loop.nowMs() - startedMs, context.clock().runningForMs()));
  }

  /** By the calls so far, when a node was last away, or did not affirm that it was open. */
  long faultMs() {
    return faultMs;
  }

  /** Whether the node with this id is gone, or did not answer the last call. */
  boolean hasFailed(String id) {
    ClusterView view = context.directory().view();
    Member node = view.members().get(id);
    return node == null || !view.present().contains(id) || failed.contains(node.peerAddress());
  }

  /** Returns what is known so far, and calls the roll again unless that is under way. */
  Findings call() {
    if (calling.compareAndSet(false, true)) {
      loop.execute(this::askAll);
    }
    return findings;
  }

  Findings findings() {
    return findings;
  }

  /** Asks all nodes, and leaves the findings as they are. It never fails. */
  public CompletableFuture<Boolean> areAllServed() {
    return answerWith(othersIn(context.directory().view()))
        .thenApply(answer -> answer.served().size() == context.layout().groups());
  }

  private List<String> othersIn(ClusterView view) {
    Set<String> owners =
        view.owners().values().stream().map(Ownership::owner).collect(Collectors.toSet());
    // Each caller begins after itself, so all nodes pass questions on to the same few successors.
    return view.members().values().stream()
        .filter(
            node ->
                owners.contains(node.id())
                    || (view.present().contains(node.id()) && !node.leaving()))
        .filter(node -> node.has(Role.INGEST) || node.has(Role.SHARD))
        .filter(node -> !node.id().equals(context.self()))
        .sorted(Comparator.comparing(node -> node.id().compareTo(context.self()) < 0))
        .map(Member::peerAddress)
        .toList();
  }

  private void askAll() {
    long calledMs = context.timeMs();
    ClusterView view = context.directory().view();
    boolean someAreAway = areSomeAway(view);
    answerWith(othersIn(view))
        .thenAcceptAsync(
            answer -> {
              sumUp(calledMs, answer, someAreAway);
              loop.schedule(PAUSE_MS, () -> calling.set(false));
            },
            loop);
  }

  /** Senders that know only a node which has long been away have given up. */
  private boolean areSomeAway(ClusterView view) {
    Set<String> away =
        view.members().values().stream()
            .filter(node -> node.has(Role.INGEST))
            .filter(node -> node.leaving() || !view.present().contains(node.id()))
            .map(Member::id)
            .collect(Collectors.toSet());
    awaySinceMs.keySet().retainAll(away);
    away.forEach(id -> awaySinceMs.putIfAbsent(id, loop.nowMs()));
    return awaySinceMs.values().stream()
        .anyMatch(ms -> loop.nowMs() - ms < SenderRoster.CHRONIC_MS);
  }

  /** For this node and those. It never fails. */
  private CompletableFuture<Answer> answerWith(List<String> others) {
    Answer own = new Answer(false, heldAgoMs.getAsLong(), served.get(), openForMs(), List.of());
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    answers.add(CompletableFuture.completedFuture(own));
    long untilMs = loop.nowMs() + TIMEOUT_MS;
    int size = (others.size() + FAN_OUT - 1) / FAN_OUT;
    for (int from = 0; from < others.size(); from += size) {
      answers.add(ask(others.subList(from, Math.min(others.size(), from + size)), untilMs));
    }
    return Futures.all(answers)
        .thenApply(all -> Answer.of(answers.stream().map(CompletableFuture::join).toList()));
  }

  /** The first of them asks the rest. If it cannot, the second does. */
  private CompletableFuture<Answer> ask(List<String> nodes, long untilMs) {
    long leftMs = untilMs - loop.nowMs();
    if (nodes.size() == 1 || leftMs <= 0) {
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      keepAsking(nodes.get(0), ASK_AGAIN_MS, untilMs, answer);
      return answer;
    }
    List<String> rest = List.copyOf(nodes.subList(1, nodes.size()));
    CompletableFuture<Answer> relayed =
        context.peers().ask(nodes.get(0), new Question(rest), leftMs).copy();
    watchRelay(nodes.get(0), ASK_AGAIN_MS, relayed);
    return relayed.exceptionallyComposeAsync(
        failure -> {
          CompletableFuture<Answer> own =
              isPortClosed(failure)
                  ? CompletableFuture.completedFuture(Answer.none(nodes.get(0), false))
                  : ask(nodes.subList(0, 1), untilMs);
          return own.thenCombine(
              ask(rest, untilMs), (first, more) -> Answer.of(List.of(first, more)));
        },
        loop);
  }

  /**
   * Fails the awaited answer if the relay turns out to be dead. It is asked only about itself,
   * since to repeat the whole question would multiply it at each level above a silent node.
   */
  private void watchRelay(String relay, long afterMs, CompletableFuture<Answer> relayed) {
    loop.schedule(
        afterMs,
        () -> {
          if (relayed.isDone()) {
            return;
          }
          context
              .peers()
              .ask(relay, new Question(List.of()), TIMEOUT_MS)
              .whenComplete(
                  (given, failure) -> {
                    if (failure != null && isPortClosed(failure)) {
                      relayed.completeExceptionally(failure);
                    }
                  });
          watchRelay(relay, REPEAT_MS, relayed);
        });
  }

  private static boolean isPortClosed(Throwable failure) {
    return Loop.cause(failure) instanceof NoAnswer none && none.portClosed();
  }

  private void keepAsking(
      String node, long againMs, long untilMs, CompletableFuture<Answer> answer) {
    long leftMs = untilMs - loop.nowMs();
    if (answer.isDone() || leftMs <= 0) {
      answer.complete(Answer.none(node, true));
      return;
    }
    context
        .peers()
        .ask(node, new Question(List.of()), leftMs)
        .whenComplete(
            (given, failure) -> {
              if (failure == null) {
                answer.complete(given);
              } else if (isPortClosed(failure)) {
                answer.complete(Answer.none(node, false));
              }
            });
    loop.schedule(againMs, () -> keepAsking(node, REPEAT_MS, untilMs, answer));
  }

  private void sumUp(long calledMs, Answer answer, boolean someAreAway) {
    long nowMs = context.timeMs();
    boolean followsLastCall = calledMs - findings.calledMs() < 2 * TIMEOUT_MS;
    boolean allServed = answer.served().size() == context.layout().groups();
    if (!followsLastCall || allServed) {
      unservedSinceMs = nowMs;
    }
    long unservedForMs = Math.max(0, nowMs - unservedSinceMs);
    boolean unserved = !allServed && !answer.silent();
    long troubleMs = allServed && !answer.silent() ? nowMs - answer.heldAgoMs() : nowMs;
    boolean closed = unservedForMs > Interruptions.UNNOTICED_MS;
    faultMs = Math.max(faultMs, closed || someAreAway ? nowMs : nowMs - answer.openForMs());
    failed = Set.copyOf(answer.failed());
    // A failed node is not asked once its session has expired, but its senders may still be
    // missing.
    boolean stillAway = someAreAway && followsLastCall;
    boolean dead = !failed.isEmpty() || (stillAway && findings.onlyDead());
    boolean oneHangs =
        failed.isEmpty() ? stillAway && findings.oneHangs() : answer.silent() && failed.size() == 1;
    findings =
        new Findings(
            calledMs,
            Math.max(findings.troubleMs(), troubleMs),
            answer.silent() || unservedForMs > TAKEOVER_MS ? nowMs : findings.outageMs(),
            unserved ? nowMs : findings.unservedMs(),
            unserved ? unservedForMs : findings.unservedForMs(),
            !answer.silent() && dead,
            oneHangs);
  }
}
