package dev.magpie.server.engine.storage.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits.Attempt;
import dev.magpie.server.engine.storage.fleet.Recovery.Finding;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The cluster's storage nodes. They read the manifests themselves, to repair and to delete. */
public final class OwnFleet implements Fleet {
  /** Not a ledger: its entries are the {@link ManifestTail}s, by the keys of their logs. */
  public static final long TAILS_LEDGER = 0;

  private static final int TOMBSTONES_AT_ONCE = 64;

  private static final long TELLING_MS = 2000;
  private static final long WITNESSES_MS = 2000;

  private record Sites(ClusterView view, List<Site> sites) {}

  private final String self;
  private final String clusterId;
  private final Supplier<ClusterView> views;
  private final LedgerIds ids;
  private final WriteOffs writeOffs;
  private final Loop loop;
  // They are asked for ten times a second, and a crowd is long to go through.
  private volatile @Nullable Sites lastSites;
  private volatile @Nullable Witnesses witnesses;
  private volatile @Nullable Strangers strangers;
  private volatile Bookies bookies;

  public OwnFleet(
      String self,
      String clusterId,
      Supplier<ClusterView> views,
      Documents documents,
      LedgerIds ids,
      Bookies bookies,
      Loop loop) {
    this.self = self;
    this.clusterId = clusterId;
    this.views = views;
    this.ids = ids;
    this.bookies = bookies;
    this.loop = loop;
    this.writeOffs = new WriteOffs(documents);
  }

  /**
   * Has takeovers heed the bookies' histories and tails, which bookies on simulated disks do not
   * keep.
   */
  public OwnFleet heeding(Histories histories) {
    witnesses = new Witnesses(this, histories);
    Strangers heeded = new Strangers(histories, loop);
    strangers = heeded;
    bookies = new OwnBookies(bookies, heeded);
    return this;
  }

  public @Nullable Witnesses witnesses() {
    return witnesses;
  }

  public String self() {
    return self;
  }

  public String clusterId() {
    return clusterId;
  }

  public LedgerIds ids() {
    return ids;
  }

  public WriteOffs writeOffs() {
    return writeOffs;
  }

  public BookieIncarnation incarnationOf(String node) {
    return new BookieIncarnation(clusterId, node);
  }

  @Override
  public Bookies bookies() {
    return bookies;
  }

  @Override
  public List<Site> sites() {
    ClusterView view = views.get();
    Sites known = lastSites;
    if (known == null || !known.view().equals(view)) {
      known = new Sites(view, sitesIn(view));
      lastSites = known;
    }
    return known.sites();
  }

  /** Whether the node is a member that runs without the role storage, and so serves no copies. */
  public boolean hasLeftStorage(String node) {
    Member member = views.get().members().get(node);
    return member != null && !member.has(Role.STORAGE);
  }

  @Override
  public boolean isOnThisMachine(String node) {
    Map<String, Member> members = views.get().members();
    Member own = members.get(self);
    Member other = members.get(node);
    return own != null && other != null && own.machine().equals(other.machine());
  }

  @Override
  public boolean votersNeed(@Nullable String zone) {
    ClusterView view = views.get();
    // The metadata lists no seats until one has changed.
    List<String> seated = view.guidance().seats().stream().map(Seat::node).toList();
    List<Member> voters =
        view.members().values().stream()
            .filter(node -> seated.isEmpty() ? node.has(Role.VOTER) : seated.contains(node.id()))
            .toList();
    long inside = voters.stream().filter(node -> Objects.equals(node.zone(), zone)).count();
    return inside > 0 && 2 * inside >= voters.size();
  }

  private List<Site> sitesIn(ClusterView view) {
    CopySet set = new CopySet(view, self);
    return view.members().values().stream()
        .filter(member -> member.has(Role.STORAGE))
        .map(
            m ->
                new Site(
                    m.id(),
                    m.machine(),
                    m.zone(),
                    m.id().equals(self),
                    m.leaving(),
                    view.guidance().isDraining(m.id()),
                    set.distanceOf(m.machine())))
        .toList();
  }

  /** They may have been chosen long ago, or on a stale view, and be switched off by now. */
  @Override
  public BiPredicate<Manifest, List<String>> admission() {
    ClusterView view = views.get();
    Map<String, Long> drains = view.guidance().drains();
    return (manifest, newcomers) ->
        view.guidance().drainsBegun() >= manifest.drainsHeeded()
            && view.members().keySet().containsAll(newcomers)
            && newcomers.stream()
                .allMatch(
                    node -> drains.getOrDefault(node, Long.MAX_VALUE) > manifest.drainsHeeded());
  }

  @Override
  public Optional<Set<String>> presentInCrowd() {
    ClusterView view = views.get();
    return view.members().size() > Crowd.SMALL ? Optional.of(view.present()) : Optional.empty();
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    Strangers heeded = strangers;
    CompletableFuture<Report> answer = bookies.probe(node);
    if (heeded == null) {
      return answer;
    }
    return answer.thenCompose(
        report -> {
          Mark mark = report.mark();
          return (mark == null ? completedFuture(false) : heeded.admit(node, mark))
              .thenCompose(
                  ours ->
                      ours
                          ? answer
                          : LogException.failed(node + " has marks that the metadata lacks"));
        });
  }

  @Override
  public CompletableFuture<Long> create(String log, boolean rollOver) {
    return ids.next(log, rollOver);
  }

  @Override
  public CompletableFuture<Void> checkMetadata() {
    Witnesses heeded = witnesses;
    return heeded == null ? completedFuture(null) : heeded.checkUndisputed();
  }

  /** By the members alone, whatever the tails say. */
  public CompletableFuture<End> recover(Segment open, Attempt attempt) {
    return recover(open, attempt, (node, knows) -> completedFuture(knows));
  }

  @Override
  public CompletableFuture<End> recover(
      String log, Manifest manifest, Manifests manifests, Health health, Attempt attempt) {
    Segment open = manifest.open();
    if (witnesses == null) {
      return open == null ? completedFuture(End.at(0)) : recover(open, attempt);
    }
    TailSurvey tails = new TailSurvey(this, manifests, health, loop, log, manifest);
    CompletableFuture<End> recovered =
        open == null
            ? tails.awaitEnoughMachines().thenApply(heard -> End.at(0))
            : hearWitnesses(log, open, health, attempt)
                .thenCompose(heard -> recover(open, attempt, tails::weigh));
    CompletableFuture<End> end =
        recovered.thenCompose(found -> finishTelling(log, manifest).thenApply(told -> found));
    // Also after a failure: the ledger of a segment that stayed empty may be deleted by now.
    return end.handle((found, failure) -> tails.checkManifest())
        .thenCompose(checked -> checked.thenCompose(current -> end));
  }

  /**
   * Before a takeover does without a fourth member that alone may have the last entries, it asks
   * the nodes outside the segment. They are sent an entry only once three members have synced it.
   */
  private CompletableFuture<Void> hearWitnesses(
      String log, Segment open, Health health, Attempt attempt) {
    if (!attempt.mayEndTheWait()) {
      return completedFuture(null);
    }
    long ledger = open.ledger();
    List<CompletableFuture<Void>> asked = new ArrayList<>();
    for (Site site : sites()) {
      if (!open.members().contains(site.node())) {
        health.use(site.node());
        asked.add(
            bookies
                .extent(site.node(), log, ledger)
                .thenApply(extent -> open.indexOf(Math.max(1, extent.entries())))
                .thenAccept(end -> hear(new DurableMark(ledger, end, ledger)))
                .exceptionally(silent -> null));
      }
    }
    return Futures.doneOrAfter(Futures.all(asked), loop, WITNESSES_MS)
        .thenCompose(heard -> requireNonNull(witnesses).checkNoDiskIsAhead());
  }

  /** The next manifest forgets who has yet to hear of this one's open segment. */
  private CompletableFuture<Void> finishTelling(String log, Manifest manifest) {
    if (manifest.untold().isEmpty()) {
      return completedFuture(null);
    }
    TailDelivery delivery = new TailDelivery(this, requireNonNull(strangers), loop, log, manifest);
    CompletableFuture<Void> told = delivery.toUntold();
    return Futures.doneOrAfter(told, loop, TELLING_MS)
        .thenCompose(
            due ->
                told.cancel(false)
                    ? LogException.failed(
                        "waiting for storage node %s, which must hear of the log's new segment"
                            .formatted(String.join(" or ", delivery.awaited())))
                    : told);
  }

  private CompletableFuture<End> recover(
      Segment open, Attempt attempt, Recovery.Credibility credibility) {
    Witnesses heeded = witnesses;
    CompletableFuture<Finding> found =
        ids.learnRunsBefore(open.ledger())
            .thenCompose(unused -> findEnd(open, attempt, credibility));
    if (heeded == null) {
      return found.thenApply(Finding::end);
    }
    // If entries are missing, a machine that was put back with its memory may have denied them.
    Recovery.Credibility wary =
        (node, knows) ->
            credibility.weigh(node, knows == Knows.NEVER_HAD_IT ? Knows.MAY_HAVE_LOST_IT : knows);
    return found.thenCompose(
        end ->
            heeded
                .review(open, end)
                .exceptionallyCompose(
                    failure ->
                        findEnd(open, attempt, wary)
                            .thenCompose(again -> heeded.review(open, again))));
  }

  @Override
  public CompletableFuture<Void> deliverTail(String log, Manifest manifest) {
    Strangers heeded = strangers;
    return heeded == null
        ? completedFuture(null)
        : new TailDelivery(this, heeded, loop, log, manifest).toAll();
  }

  /** A node that has joined and never stored must not keep a new cluster from starting. */
  @Override
  public List<String> firstToAsk() {
    return sites().stream()
        .filter(site -> !site.draining() && ids.runOf(site.node()) > 0)
        .map(Site::node)
        .toList();
  }

  /**
   * Those of the silent nodes that must still be told of a segment, or asked for one. One machine
   * may be left out, or two of five or more, so any that tell and any that ask meet on one.
   */
  List<String> awaitedAmong(List<String> nodes, Predicate<String> silent, WriteOffs.Listing given) {
    Set<String> named = Set.copyOf(nodes);
    List<Site> all =
        sites().stream()
            .filter(site -> named.contains(site.node()) && !given.isGone(site.node()))
            .toList();
    List<Site> left = all.stream().filter(site -> silent.test(site.node())).toList();
    return machinesOf(left) > (machinesOf(all) >= 5 ? 2 : 1)
        ? left.stream().map(Site::node).toList()
        : List.of();
  }

  private static long machinesOf(List<Site> sites) {
    return sites.stream().map(Site::machine).distinct().count();
  }

  @Override
  public boolean takesAnnouncements() {
    return witnesses != null;
  }

  @Override
  public CompletableFuture<Map<String, Long>> recordedProgress(Segment open) {
    Witnesses heeded = witnesses;
    return heeded == null ? completedFuture(Map.of()) : heeded.recordedEntriesOf(open);
  }

  @Override
  public void hear(DurableMark mark) {
    Witnesses heeded = witnesses;
    if (heeded != null) {
      heeded.hear(mark);
    }
  }

  /**
   * Tombstones for a closed segment's entries from this one on, as far as they are given up: no
   * member has them, and the operator has written off a quorum, and each that is damaged or silent.
   */
  public CompletableFuture<List<LedgerEntry>> tombstonesFor(
      Segment segment, long from, long to, WriteOffs.Listing given) {
    List<String> members = segment.members();
    if (members.stream().filter(node -> given.covers(node, segment.ledger())).count()
        < Segment.quorumOf(members.size())) {
      return completedFuture(List.of());
    }
    List<CompletableFuture<Boolean>> verdicts =
        LongStream.range(from, Math.min(to, from + TOMBSTONES_AT_ONCE))
            .mapToObj(entry -> isGivenUp(segment, entry, given))
            .toList();
    return Futures.valuesOf(verdicts)
        .thenApply(
            lost ->
                LongStream.range(from, from + lost.stream().takeWhile(yes -> yes).count())
                    .mapToObj(entry -> LedgerEntry.tombstone(segment.ledger(), entry))
                    .toList());
  }

  private CompletableFuture<Boolean> isGivenUp(
      Segment segment, long entry, WriteOffs.Listing given) {
    List<CompletableFuture<Boolean>> lacking = new ArrayList<>();
    for (String node : segment.members()) {
      lacking.add(
          bookies
              .fenceAndRead(node, segment.ledger(), entry)
              .thenApply(
                  answer ->
                      switch (answer.knows()) {
                        case HAS_IT -> false;
                        case NEVER_HAD_IT, MAY_HAVE_LOST_IT -> true;
                        case DAMAGED -> given.covers(node, segment.ledger());
                        case NO_ANSWER -> given.isGone(node);
                      }));
    }
    return Futures.valuesOf(lacking).thenApply(all -> !all.contains(false));
  }

  @Override
  public void close() {
    bookies.close();
  }

  private CompletableFuture<Finding> findEnd(
      Segment open, Attempt attempt, Recovery.Credibility credibility) {
    // The write-offs cost a read, and matter only if somebody does not answer.
    return findEnd(open, attempt, credibility, WriteOffs.Listing.NONE)
        .exceptionallyCompose(
            failure ->
                notAwaited()
                    .thenCompose(
                        listing ->
                            open.members().stream().anyMatch(m -> listing.covers(m, open.ledger()))
                                ? findEnd(open, attempt, credibility, listing)
                                : failedFuture(failure)));
  }

  private CompletableFuture<Finding> findEnd(
      Segment open,
      Attempt attempt,
      Recovery.Credibility credibility,
      WriteOffs.Listing notAwaited) {
    Witnesses heeded = witnesses;
    Map<String, CompletableFuture<Boolean>> inStep = new HashMap<>();
    for (String node : open.members()) {
      inStep.put(node, heeded == null ? completedFuture(true) : heeded.isInStep(node));
    }
    Recovery.Credibility ifInStep =
        (node, knows) ->
            requireNonNull(inStep.get(node))
                .thenCompose(
                    yes ->
                        yes && knows != Knows.HAS_IT
                            ? credibility.weigh(node, knows)
                            : completedFuture(yes ? knows : Knows.NO_ANSWER));
    return new Recovery(bookies, loop, open, notAwaited, ifInStep, attempt).run();
  }

  private CompletableFuture<WriteOffs.Listing> notAwaited() {
    Witnesses heeded = witnesses;
    return heeded == null
        ? writeOffs.read()
        : writeOffs.read().thenCompose(heeded::withForeignDisk);
  }
}
