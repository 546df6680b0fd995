package dev.magpie.server.node;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.server.Context;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Nodes;
import dev.magpie.server.api.metrics.Acks;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import dev.magpie.server.engine.metadata.Metadata;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.net.NettyPeers;
import dev.magpie.server.failover.takeover.FailoverController;
import dev.magpie.server.history.query.Share;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.restore.Restores;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.RedatedWindows;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.views.Views;
import dev.magpie.server.ingest.Feeds;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.result.publish.ResultFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node does for its clients. Until it has joined, that is only to say what it waits for. */
final class NodeBackend implements Backend {
  /** The parts that exist once the node has joined. */
  record Joined(
      Metadata metadata, Storage storage, ClusterClock clock, Core core, Fellows fellows) {}

  private final NodeConfig config;
  private final NettyPeers peers;
  private final SeatKeeper seatKeeper;
  private final NodeMetrics metrics;
  private final Acks acks = new Acks();
  private final CompletableFuture<Joined> joined = new CompletableFuture<>();
  private volatile String obstacle = "is starting";

  NodeBackend(NodeConfig config, NettyPeers peers, SeatKeeper seatKeeper) throws IOException {
    this.config = config;
    this.peers = peers;
    this.seatKeeper = seatKeeper;
    this.metrics = new NodeMetrics(config, seatKeeper);
    Handovers.serveQueries(peers, config.id(), seatKeeper);
    GiveUp.serveCheckups(
        peers, config.id(), () -> isWell() && parts().storage().shortSegments() == 0);
  }

  void waitFor(String what) {
    obstacle = "waits for " + what;
  }

  void begin(Joined parts) {
    joined.complete(parts);
    StatusSurvey.serve(parts.core().context(), () -> report(parts));
  }

  @Nullable Joined partsIfJoined() {
    return joined.isDone() ? joined.join() : null;
  }

  @Override
  public @Nullable String clusterId() {
    return peers.clusterId();
  }

  @Override
  public long generation() {
    Joined parts = partsIfJoined();
    return parts == null ? 0 : parts.metadata().directory().view().guidance().generation();
  }

  @Override
  public Layout layout() {
    return parts().core().context().layout();
  }

  @Override
  public long firstWindow() {
    return parts().core().context().firstWindow();
  }

  @Override
  public CompletableFuture<Long> lookForRestored(long window) {
    return past().lookFor(window);
  }

  @Override
  public Restores restores() {
    return parts().core().restores();
  }

  @Override
  public CompletableFuture<Long> nextSequenceOf(String source, String session) {
    return coreAs(Role.INGEST).ingest().nextSequenceOf(source, session);
  }

  @Override
  public Feeds feeds() {
    return parts().core().feeds();
  }

  private RestoredPast past() {
    return parts().core().past();
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch) {
    long beganNanos = System.nanoTime();
    return acks.watch(coreAs(Role.INGEST).ingest().save(batch), beganNanos);
  }

  @Override
  public NameList listFor(String source, String audience) {
    Joined parts = partsIfJoined();
    return parts == null ? NameList.NONE : parts.core().lists().offeredTo(source, audience);
  }

  @Override
  public Credits credits() {
    return coreAs(Role.INGEST).credits();
  }

  @Override
  public CompletableFuture<Withdrawal> withdraw(Batch batch) {
    return coreAs(Role.INGEST).ingest().withdraw(batch);
  }

  @Override
  public CompletableFuture<Receipt> refuseUnread(Batch standIn, String why) {
    return coreAs(Role.INGEST).ingest().refuseUnread(standIn, why);
  }

  @Override
  public TimeOfDay clock() {
    return parts().core().context().clock();
  }

  @Override
  public long graceMs() {
    return parts().core().context().graceMs();
  }

  @Override
  public @Nullable String timeDisagreement() {
    return parts().clock().disagreement();
  }

  @Override
  public void describe(Page page) {
    metrics.writeTo(page, partsIfJoined(), isWell());
    if (config.has(Role.INGEST)) {
      acks.writeTo(page);
      Joined now = partsIfJoined();
      page.gauge(
          "held_requests",
          "Senders' requests that wait for credit.",
          now == null ? 0 : now.core().credits().waiting());
    }
    page.gauge("peer_connections", "Its connections to and from other nodes.", peers.connections());
  }

  @Override
  public LabelAttributes spanLabels() {
    return config.otlp().labels();
  }

  @Override
  public AttributeSchedule proposeAttributes() {
    return parts().core().spanAttributes().proposal();
  }

  @Override
  public CompletableFuture<Void> confirmAttributes(AttributeSchedule proposal, long timeMs) {
    return parts().core().spanAttributes().confirm(proposal, timeMs);
  }

  @Override
  public @Nullable String betterNodeFor(String source) {
    String url = joined.isDone() ? parts().core().ingest().betterNodeFor(source) : null;
    return url != null && parts().fellows().mayName(url) ? url : null;
  }

  @Override
  public Supplier<@Nullable String> ownerUrlOf(String source) {
    int rowStart = layout().rowStartOf(source);
    if (layout().spansGroups(rowStart)) {
      return () -> null;
    }
    String log = Context.groupLog(layout().groupOf(rowStart));
    return () -> {
      Member owner = parts().core().context().directory().view().ownerOf(log);
      return owner != null && owner.has(Role.INGEST) && parts().fellows().mayName(owner.url())
          ? owner.url()
          : null;
    };
  }

  @Override
  public @Nullable String nextNodeFor(String source) {
    FailoverController failover = parts().core().failover();
    int group = layout().groupOf(layout().rowStartOf(source));
    return Optional.ofNullable(failover)
        .flatMap(controller -> controller.placement().nextOwnerOf(Context.groupLog(group)))
        .filter(node -> node.has(Role.INGEST) && !node.id().equals(config.id()))
        .map(Member::url)
        .filter(parts().fellows()::mayName)
        .orElse(null);
  }

  @Override
  public boolean isNodeUrl(String url) {
    return joined.isDone()
        && parts().core().context().directory().view().members().values().stream()
            .anyMatch(node -> node.url().equals(url));
  }

  @Override
  public List<String> ingestUrls() {
    return parts()
        .core()
        .ingest()
        .ingestNodes()
        .someUrls(ThreadLocalRandom.current().nextInt(), parts().fellows()::mayName);
  }

  @Override
  public long ingestEdition() {
    Joined parts = partsIfJoined();
    return parts == null ? 0 : parts.core().ingest().ingestNodes().edition();
  }

  @Override
  public CompletableFuture<Published> published() {
    return feed()
        .confirmedLatest()
        .thenApply(latest -> new Published(past().oldestResult(), latest));
  }

  @Override
  public Published known() {
    return new Published(past().oldestResult(), feed().latest());
  }

  @Override
  public CompletableFuture<Void> whenPublished(long window) {
    return feed().whenPublished(window);
  }

  @Override
  public CompletableFuture<List<byte[]>> results(long from, long to) {
    return past().results(from, to);
  }

  @Override
  public OptionalLong arrivalMs(long window) {
    return feed().arrivalMs(window);
  }

  @Override
  public CompletableFuture<QueryAnswer> query(
      long from, long to, EventFilter filter, LatencyQuestion latencies) {
    return coreAs(Role.API).queries().ask(from, to, filter, latencies);
  }

  @Override
  public Views views() {
    return coreAs(Role.API).views();
  }

  @Override
  public CompletableFuture<BreakdownAnswer> split(
      long from,
      long to,
      BreakdownQuestion question,
      LatencyQuestion latencies,
      LongConsumer room) {
    return coreAs(Role.API).queries().split(from, to, question, latencies, room);
  }

  @Override
  public CompletableFuture<Share> share(
      long from, long to, EventFilter filter, List<String> by, LongConsumer room) {
    return coreAs(Role.API).queries().share(from, to, filter, by, room);
  }

  @Override
  public long oldestEvents() {
    Context context = coreAs(Role.API).context();
    long windows = context.settings().retentionMs() / context.layout().windowMs();
    return Math.max(context.firstWindow(), feed().latest() + 1 - windows);
  }

  @Override
  public CompletableFuture<Boolean> lookForRestoredMarks() {
    return past().lookForMarks();
  }

  @Override
  public Rollups rollups() {
    return coreAs(Role.API).rollups();
  }

  @Override
  public CompletableFuture<Replay> replay(
      int group, long from, long to, EventFilter filter, boolean described, LongConsumer room) {
    Core core = coreAs(Role.API);
    Windows range = new Windows(from, to);
    CompletableFuture<RedatedWindows> read =
        filter.datedByEvent()
            ? core.rollups().findRedated(from, to, true)
            : CompletableFuture.completedFuture(RedatedWindows.NONE);
    return read.thenCompose(all -> core.replays().open(group, range, all, filter, described, room))
        .thenApply(steps -> steps::get);
  }

  @Override
  public boolean isClosingBefore(long timeMs) {
    return parts().core().isClosingBefore(timeMs);
  }

  @Override
  public Executor readers() {
    return coreAs(Role.API).readers();
  }

  @Override
  public Loans loans() {
    return coreAs(Role.API).loans();
  }

  @Override
  public RegionRegistry regions() {
    return parts().metadata().regions();
  }

  @Override
  public Nodes nodes() {
    Metadata metadata = parts().metadata();
    Handovers handovers =
        new Handovers(metadata.directory(), metadata.documents(), peers, seatKeeper);
    return new Departures(parts().core().context(), parts().storage().logs(), handovers, config);
  }

  @Override
  public CompletableFuture<Void> giveUpOn(String node) {
    return new GiveUp(peers, seatKeeper.seating(), joined, this::status).on(node);
  }

  @Override
  public CompletableFuture<ClusterClock.Leapt> leap(long maxWindows) {
    return Retry.refusing(parts().clock().leap(maxWindows));
  }

  @Override
  public CompletableFuture<Integer> finalizeUpgrade() {
    return Retry.refusing(parts().metadata().finalizeUpgrade());
  }

  /** A node that is being drained is not, so that load balancers send it nothing more. */
  @Override
  public boolean ready() {
    return isWell()
        && parts().storage().isRunning()
        && !parts().metadata().directory().view().guidance().isDraining(config.id());
  }

  private boolean isWell() {
    return joined.isDone() && parts().metadata().connected() && voterWaitsFor().isEmpty();
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    if (joined.isDone()) {
      return StatusSurvey.take(parts(), seatKeeper.seating(), isWell());
    }
    List<String> waitingFor = new ArrayList<>(voterWaitsFor());
    waitingFor.add(config.id() + " " + obstacle);
    waitingFor.addAll(seatKeeper.votersWaitFor());
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            config.id(),
            clusterId(),
            null,
            false,
            false,
            waitingFor,
            null,
            null,
            null,
            0,
            null,
            0,
            0,
            List.of(),
            List.of()));
  }

  private StatusSurvey.Report report(Joined parts) {
    List<String> waitingFor = new ArrayList<>(voterWaitsFor());
    // The voter's database is one more copy that must be whole before the next disk may be lost.
    int shortOfMetadata = waitingFor.isEmpty() ? 0 : 1;
    if (!parts.metadata().connected()) {
      waitingFor.add("cannot reach the metadata store");
      waitingFor.addAll(seatKeeper.votersWaitFor());
    }
    if (parts.core().computeHangs()) {
      waitingFor.add("its compute threads do not get through their work");
    }
    waitingFor.addAll(parts.storage().waitingFor());
    waitingFor.addAll(parts.core().feed().waitingFor());
    return new StatusSurvey.Report(
        Version.RELEASE,
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        parts.storage().storedBytes(),
        new ClusterStatus.Traffic(
            peers.connections(), peers.requests(), parts.metadata().requests()),
        parts.storage().underReplicatedSegments() + shortOfMetadata,
        waitingFor,
        parts.core().ownedLogs());
  }

  private List<String> voterWaitsFor() {
    return seatKeeper.waitingFor();
  }

  private ResultFeed feed() {
    return coreAs(Role.API).feed();
  }

  private Core coreAs(Role role) {
    if (!config.has(role)) {
      throw Refusal.unavailable(config.id() + " does not have the role " + role.label());
    }
    return parts().core();
  }

  private Joined parts() {
    if (!joined.isDone()) {
      throw Refusal.unavailable(config.id() + " " + obstacle);
    }
    return joined.join();
  }
}
