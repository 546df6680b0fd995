package dev.magpie.server.failover.placement;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.placement.NodeBacklog.Spell;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells other nodes how this one fares, and asks a few of them in turn: its partners, and the nodes
 * that are likeliest to have room. Belongs to the controller's loop.
 */
final class Reports {
  @Peers.Named("placement.wait")
  record Ask() implements Peers.Request<Report> {}

  /**
   * @param waitMs its backlog: the recent one or the mean, whichever is worse
   * @param last its backlog between the last two results
   * @param window only for 0.6, as is {@code partsMs}, whose -1 says that it is not known
   * @param events that it has logged in a second, lately
   * @param takes whether it would take a log of a node that is behind
   * @param idlePercent of its processors, lately. A node of 0.6 leaves it 0
   */
  record Report(
      long waitMs,
      Spell last,
      long window,
      long partsMs,
      long events,
      boolean takes,
      long idlePercent) {
    long busyPercent() {
      return 100 - idlePercent;
    }

    /** Only a node of 0.6 takes logs and states no idle time, so its word must do. */
    boolean takesAndIsBelow(long busyPercent) {
      return takes && (idlePercent == 0 || busyPercent() < busyPercent);
    }
  }

  record Heard(Member node, Report report, long askedMs, long answeredMs) {}

  /** News is old after so long. A node that has had no batch or question for so long rests. */
  static final long FRESH_MS = 1500;

  private static final int TRIPS = 8;

  private final Context context;
  private final Loop loop;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Set<String> asking = new HashSet<>();
  private final long[] tripsMs = new long[TRIPS];
  private int nextTrip;
  private List<Member> partners = List.of();
  // Those, and the roomiest.
  private List<Member> others = List.of();
  private int turn;

  private volatile long askedMs = Long.MIN_VALUE / 2;
  private volatile Report own = new Report(0, Spell.NONE, 0, -1, 0, false, 0);

  Reports(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
    context
        .peers()
        .serve(
            Ask.class,
            ask -> {
              askedMs = loop.nowMs();
              return CompletableFuture.completedFuture(own);
            });
  }

  void follow(Placement placement) {
    partners = placement.partnersOf(context.self());
    others =
        Stream.concat(partners.stream(), placement.roomiestFor(context.self()).stream())
            .distinct()
            .toList();
  }

  void setOwn(Report report) {
    own = report;
  }

  /** When another node last asked for that. */
  long askedMs() {
    return askedMs;
  }

  void askOthers(int count) {
    askInTurn(others, count);
  }

  /** A node without logs may have none, and then asks any. */
  void askAPartner() {
    askInTurn(partners.isEmpty() ? others : partners, 1);
  }

  private void askInTurn(List<Member> nodes, int count) {
    for (int i = 0; i < Math.min(count, nodes.size()); i++) {
      ask(nodes.get(Math.floorMod(turn++, nodes.size())));
    }
  }

  private void ask(Member other) {
    long sentMs = loop.nowMs();
    if (asking.add(other.id())) {
      loop.after(
          context
              .peers()
              .ask(other.peerAddress(), new Ask(), FRESH_MS)
              .thenApply(its -> new Heard(other, its, sentMs, loop.nowMs())),
          one -> {
            asking.remove(other.id());
            tripsMs[nextTrip] = one.answeredMs - sentMs;
            nextTrip = (nextTrip + 1) % TRIPS;
            heard.put(other.id(), one);
          },
          silence -> asking.remove(other.id()));
    }
  }

  void dropOld() {
    heard.values().removeIf(one -> loop.nowMs() - one.answeredMs > FRESH_MS);
  }

  /** A quick one of the last round trips, since slow ones may be the other node's fault. */
  long linkMs() {
    return heard.isEmpty()
        ? 0
        : LongStream.of(tripsMs).sorted().skip(TRIPS / 4).findFirst().orElseThrow();
  }

  Collection<Heard> all() {
    return heard.values();
  }

  /** Of the nodes that it now compares itself with, as they now describe themselves. */
  Stream<Heard> ofOthers() {
    return others.stream()
        .flatMap(
            node ->
                Stream.ofNullable(heard.get(node.id()))
                    .map(one -> new Heard(node, one.report, one.askedMs, one.answeredMs)));
  }

  /** It does not hold for a node that has not answered. */
  boolean holdsForHalf(Predicate<Heard> fact) {
    return !others.isEmpty() && 2 * ofOthers().filter(fact).count() >= others.size();
  }

  /** The middle one, or 0 if no node has answered. */
  long typical(ToLongFunction<Report> figure) {
    long[] all = heard.values().stream().map(Heard::report).mapToLong(figure).sorted().toArray();
    return all.length == 0 ? 0 : all[all.length / 2];
  }
}
