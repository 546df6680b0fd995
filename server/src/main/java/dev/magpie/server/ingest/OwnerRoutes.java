package dev.magpie.server.ingest;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Padded;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.closing.AnnouncedBatches;
import dev.magpie.server.group.closing.Noted;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.legacy.Arbitrate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Takes what a batch needs to its group's owner: directly, or through a third node while the link
 * to the owner is bad. Such a link moves no log, and an exporter knows no other node. Thread-safe.
 *
 * <p>An owner that gives no answer is probed, directly and through a few relays. Requests take a
 * relay only while its probes pass and the direct ones do not, so an owner that is down causes no
 * traffic but the probes. A relay asks only directly, so no request goes in a circle. Each request
 * but a report is sent once, and retries are left to the caller.
 */
final class OwnerRoutes {
  private static final long PROBE_TIMEOUT_MS = 1000;
  private static final long PROBE_PAUSE_MS = 250;
  private static final int RELAYS_AT_ONCE = 3;

  /** A report that has no answer after so long is sent through a relay too. */
  private static final long REPORT_MS = 50;

  /** The longest that any caller waits. */
  private static final long RELAY_TIMEOUT_MS = BatchForwarder.PATIENCE_MS;

  /** It is bulky so that it tests the very connection that carries the pieces. */
  @Peers.Named("ingest.probe")
  record Probe() implements Peers.BulkyRequest<Reached>, Padded {}

  record Reached() implements Padded {}

  @Peers.Named("ingest.relay-probe")
  record RelayProbe(String address) implements Peers.BulkyRequest<Reached>, Padded {}

  @Peers.Named("ingest.relay-forward")
  record RelayForward(Forward forward) implements Peers.BulkyRequest<Forward.Outcomes> {}

  @Peers.Named("ingest.relay-limit-query")
  record RelayLimitQuery(GroupRequests.LimitQuery query)
      implements Peers.Request<GroupRequests.Limit> {}

  @Peers.Named("ingest.relay-saved-query")
  record RelaySavedQuery(GroupRequests.SavedQuery query)
      implements Peers.Request<GroupRequests.Saved> {}

  @Peers.Named("ingest.relay-sequence-query")
  record RelaySequenceQuery(GroupRequests.SequenceQuery query)
      implements Peers.Request<GroupRequests.NextSequence> {}

  @Peers.Named("ingest.relay-arbitrate")
  record RelayArbitrate(Arbitrate request) implements Peers.BulkyRequest<Arbitrate.Outcome> {}

  @Peers.Named("ingest.relay-announcements")
  record RelayReport(AnnouncedBatches.Report report) implements Peers.Request<Noted> {}

  private final Context context;
  private final Peers peers;
  private final Loop loop;
  // Both hold peer addresses, and change only on the loop. Each owner that has a relay is probed.
  private final Map<String, String> relayByOwner = new ConcurrentHashMap<>();
  private final Set<String> probedOwners = new HashSet<>();
  private final AtomicLong relayedBytes = new AtomicLong();
  private int firstRelay;

  OwnerRoutes(Context context, Loop loop) {
    this.context = context;
    this.peers = context.peers();
    this.loop = loop;
    this.firstRelay = Crowd.scatter(context.self());
    peers.serve(Probe.class, probe -> CompletableFuture.completedFuture(new Reached()));
    peers.serve(
        RelayProbe.class,
        relay -> orRefusal(peers.ask(relay.address(), new Probe(), PROBE_TIMEOUT_MS)));
    peers.serve(RelayForward.class, relay -> passOn(relay.forward()));
    peers.serve(RelayLimitQuery.class, relay -> passOn(relay.query().group(), relay.query()));
    peers.serve(RelayArbitrate.class, relay -> passOn(relay.request().group(), relay.request()));
    peers.serve(RelayReport.class, relay -> passOn(relay.report().group(), relay.report()));
    peers.serve(RelaySequenceQuery.class, relay -> passOn(relay.query().group(), relay.query()));
    peers.serve(RelaySavedQuery.class, relay -> passOn(relay.query().group(), relay.query()));
  }

  CompletableFuture<Forward.Outcomes> ask(Forward forward, long timeoutMs) {
    return ask(forward.group(), forward, new RelayForward(forward), timeoutMs);
  }

  CompletableFuture<GroupRequests.Limit> ask(GroupRequests.LimitQuery query, long timeoutMs) {
    return ask(query.group(), query, new RelayLimitQuery(query), timeoutMs);
  }

  CompletableFuture<GroupRequests.Saved> ask(GroupRequests.SavedQuery query, long timeoutMs) {
    return ask(query.group(), query, new RelaySavedQuery(query), timeoutMs);
  }

  CompletableFuture<GroupRequests.NextSequence> ask(
      GroupRequests.SequenceQuery query, long timeoutMs) {
    return ask(query.group(), query, new RelaySequenceQuery(query), timeoutMs);
  }

  CompletableFuture<Arbitrate.Outcome> ask(Arbitrate request, long timeoutMs) {
    return ask(request.group(), request, new RelayArbitrate(request), timeoutMs);
  }

  /**
   * A window may close long before a silent link has failed, so a report does not wait for that.
   * Nothing else makes a window await a new session, so its first batch goes both ways at once.
   */
  CompletableFuture<Noted> ask(AnnouncedBatches.Report report, long timeoutMs) {
    RelayReport relayed = new RelayReport(report);
    CompletableFuture<Noted> answer = ask(report.group(), report, relayed, timeoutMs).copy();
    boolean hasNewSession =
        report.batches().stream().anyMatch(one -> one.id() != null && one.id().sequence() == 0);
    loop.schedule(
        hasNewSession ? 0 : REPORT_MS,
        () -> {
          Member owner = context.directory().view().ownerOf(Context.groupLog(report.group()));
          if (!answer.isDone() && owner != null) {
            relaysTo(owner.peerAddress()).stream()
                .limit(1)
                .forEach(
                    relay -> peers.ask(relay, relayed, timeoutMs).thenAccept(answer::complete));
          }
        });
    return answer;
  }

  private <R> CompletableFuture<R> ask(
      int group, Peers.Request<R> direct, Peers.Request<R> relayed, long timeoutMs) {
    String log = Context.groupLog(group);
    Member owner = context.directory().view().ownerOf(log);
    if (owner == null || owner.id().equals(context.self())) {
      return context.askOwner(log, direct, timeoutMs);
    }
    String address = owner.peerAddress();
    String relay = relayByOwner.get(address);
    if (relay != null) {
      return peers.ask(relay, relayed, timeoutMs);
    }
    CompletableFuture<R> answer = peers.ask(address, direct, timeoutMs);
    answer.whenComplete(
        (reply, failure) -> {
          if (failure != null && Loop.cause(failure) instanceof NoAnswer) {
            loop.execute(() -> beginProbing(address));
          }
        });
    return answer;
  }

  /** The last message may exceed the share, so that one of any size can pass. */
  private CompletableFuture<Forward.Outcomes> passOn(Forward forward) {
    long bytes = forward.bytes();
    long most = context.heap().relayed();
    if (relayedBytes.getAndUpdate(held -> held < most ? held + bytes : held) >= most) {
      return CompletableFuture.failedFuture(
          Refusal.overloaded("the relay has too much to pass on"));
    }
    return passOn(forward.group(), forward)
        .whenComplete((outcomes, failure) -> relayedBytes.addAndGet(-bytes));
  }

  private <R> CompletableFuture<R> passOn(int group, Peers.Request<R> request) {
    return orRefusal(context.askOwner(Context.groupLog(group), request, RELAY_TIMEOUT_MS));
  }

  private static <R> CompletableFuture<R> orRefusal(CompletableFuture<R> answer) {
    return answer.exceptionally(
        failure -> {
          throw Retry.asRefusal(failure);
        });
  }

  private void beginProbing(String owner) {
    if (probedOwners.add(owner)) {
      probe(owner);
    }
  }

  /** The first relay to pass is taken at once, since a silent link takes a second to fail. */
  private void probe(String owner) {
    CompletableFuture<Reached> direct = peers.ask(owner, new Probe(), PROBE_TIMEOUT_MS);
    loop.after(
        firstRelayTo(owner),
        relay -> {
          if (!direct.isDone() || direct.isCompletedExceptionally()) {
            relayByOwner.put(owner, relay);
          }
          loop.after(direct, reached -> goDirectly(owner), silence -> probeAgain(owner));
        },
        none -> {
          firstRelay += RELAYS_AT_ONCE;
          goDirectly(owner);
        });
  }

  private void probeAgain(String owner) {
    loop.schedule(PROBE_PAUSE_MS, () -> probe(owner));
  }

  private void goDirectly(String owner) {
    relayByOwner.remove(owner);
    loop.schedule(PROBE_PAUSE_MS, () -> probedOwners.remove(owner));
  }

  private CompletableFuture<String> firstRelayTo(String owner) {
    List<CompletableFuture<String>> probes = new ArrayList<>();
    for (String relay : relaysTo(owner)) {
      probes.add(
          peers.ask(relay, new RelayProbe(owner), PROBE_TIMEOUT_MS).thenApply(reached -> relay));
    }
    return probes.isEmpty()
        ? CompletableFuture.failedFuture(new NoAnswer(owner, "no third node is up"))
        : Futures.firstValueOf(probes);
  }

  /** The few that are next to be tried. */
  private List<String> relaysTo(String owner) {
    ClusterView view = context.directory().view();
    List<String> others =
        view.members().values().stream()
            .filter(member -> view.present().contains(member.id()))
            .filter(member -> !member.id().equals(context.self()))
            .map(Member::peerAddress)
            .filter(address -> !address.equals(owner))
            .toList();
    return IntStream.range(0, Math.min(RELAYS_AT_ONCE, others.size()))
        .mapToObj(i -> others.get(Math.floorMod((long) firstRelay + i, others.size())))
        .toList();
  }
}
