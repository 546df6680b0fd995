package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.storage.fleet.BookieConnections;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Fleet.End;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits.Attempt;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs as lists of BookKeeper ledgers. docs/design/storage.md has the protocol and why it is safe.
 */
public final class LedgerLogStore implements LogStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerLogStore.class);
  private static final long SLOW_MS = 500;
  private static final long RETRY_FOR_MS = 1500;
  private static final long RETRY_AFTER_MS = 50;
  private static final long GIVE_UP_MS = 20_000;
  private static final long WRITE_OFF_FOR_MS = 5000;
  private static final long PROBLEM_SHOWN_MS = 15_000;

  // After this, an older first index will do: a standby replays while the voters may be electing.
  private static final long FIRST_INDEX_MS = 30;

  private record Problem(String message, long at) {}

  private record Takeover(String log, long epoch, LongUnaryOperator pastLoss, long began) {
    Segment segmentAfter(End end, LedgerWriter ledger) {
      long lost =
          end.mayHaveGoneOn() ? Math.max(0, pastLoss.applyAsLong(end.index()) - end.index()) : 0;
      return new Segment(ledger.ledger(), end.index() + lost, ledger.members(), lost)
          .writtenWith(ledger.quorum(), ledger.leftOut())
          .after(end.digest())
          .withoutHearing(end.mayHaveGoneOn() ? List.of() : end.unheard());
    }
  }

  private final Fleet fleet;
  private final Health health;
  private final Manifests manifests;
  private final SegmentReader reader;
  private final Loop loop;
  private final Runnable endThreads;
  private final SegmentWriter.Shared shared;
  private final FourthMemberWaits waits = new FourthMemberWaits();
  // The logs whose last recovery has not succeeded.
  private final Set<String> unrecovered = ConcurrentHashMap.newKeySet();
  private final Map<String, DurableMark> heardMarks = new ConcurrentHashMap<>();
  private final Map<String, Problem> problems = new ConcurrentHashMap<>();

  /**
   * Takes all time and chance from its caller, so that the simulation can run it.
   *
   * @param loop runs the writers, and all timers
   * @param endThreads runs when the store is closed
   */
  public LedgerLogStore(
      Fleet fleet,
      Health health,
      Documents documents,
      LogSettings settings,
      Loop loop,
      Runnable endThreads) {
    this.fleet = fleet;
    this.health = health;
    this.loop = loop;
    this.endThreads = endThreads;
    this.manifests = new Manifests(documents);
    this.reader = new SegmentReader(fleet, health, loop);
    LedgerOpener opener = new LedgerOpener(fleet, health, settings, loop);
    this.shared =
        new SegmentWriter.Shared(
            settings,
            manifests,
            opener,
            fleet,
            health,
            loop,
            new Writers(loop),
            new AppendQueue(loop));
  }

  /**
   * Keeps the logs on the cluster's storage nodes, and connects only to those that pass the gate.
   */
  public static LedgerLogStore embedded(
      String nodeId,
      String clusterId,
      Directory directory,
      Documents documents,
      LogSettings settings,
      BookieConnections.Gate gate) {
    EventLoop sockets = EventLoops.unpaced("log", 1).group().next();
    ThreadLoop loop = new ThreadLoop("log", ThreadLoop.HALT, sockets);
    LedgerIds ids = new LedgerIds(documents, loop, new Random());
    BookieConnections bookies = new BookieConnections(sockets, clusterId, directory, ids, gate);
    Fleet fleet =
        new OwnFleet(nodeId, clusterId, directory::view, documents, ids, bookies, loop)
            .heeding(new Histories(documents));
    ThreadLoop probes = new ThreadLoop("log-probes", ThreadLoop.HALT);
    Runnable endThreads =
        () -> {
          probes.close();
          // Behind the tasks that close the writers.
          loop.execute(loop::close);
        };
    return new LedgerLogStore(
        fleet, new Health(fleet, probes, new Random()), documents, settings, loop, endThreads);
  }

  @Override
  public CompletableFuture<LogWriter> takeOver(String log, long epoch) {
    return takeOver(log, epoch, lost -> lost + 1);
  }

  @Override
  public CompletableFuture<LogWriter> takeOver(String log, long epoch, LongUnaryOperator pastLoss) {
    CompletableFuture<LogWriter> attempt =
        attempt(new Takeover(log, epoch, pastLoss, loop.nowMs()));
    return Futures.doneOrAfter(attempt, loop, GIVE_UP_MS)
        .thenCompose(
            due ->
                attempt.isDone() ? attempt : LogException.failed("waiting for slow storage nodes"))
        .whenComplete((writer, failure) -> problems.remove(log))
        .exceptionallyCompose(
            failure -> {
              String message = "log " + log + ": " + Futures.messageOf(failure);
              attempt.thenAccept(LogWriter::close);
              problems.put(log, new Problem(message, loop.nowMs()));
              return LogException.failed(message);
            });
  }

  @Override
  public CompletableFuture<List<byte[]>> read(String log, long from, long to) {
    if (from >= to) {
      return completedFuture(List.of());
    }
    // The second try is for a segment that was trimmed or moved since its manifest was read.
    return manifests
        .covering(log, to)
        .thenCompose(
            known ->
                read(log, known, from, to)
                    .exceptionallyCompose(
                        failure ->
                            manifests
                                .readLatest(log)
                                .thenCompose(v -> read(log, v.manifest(), from, to))))
        .exceptionallyCompose(
            failure ->
                LostEntries.in(failure) != null
                    ? failedFuture(failure)
                    : LogException.failed("log " + log + ": " + Futures.messageOf(failure)));
  }

  @Override
  public boolean isWithinReach(String log, long from, long to) {
    Manifest known = manifests.knownToCover(log, to);
    int place = known == null ? -1 : known.placeOf(from);
    return known != null
        && place >= 0
        && known.segments().get(place).members().stream().anyMatch(node -> health.of(node).isUp());
  }

  @Override
  public Map<String, Long> holdersOf(String log, long from, long to) {
    Manifest known = manifests.known(log);
    Map<String, Long> held = new TreeMap<>();
    for (int place = Math.max(0, known.placeOf(from)); place < known.segments().size(); place++) {
      Segment segment = known.segments().get(place);
      long entries = Math.min(to, known.endOf(place)) - Math.max(from, segment.first());
      segment.members().stream()
          .filter(node -> entries > 0 && health.of(node).isUp())
          .forEach(node -> held.merge(node, entries, Long::sum));
    }
    return held;
  }

  @Override
  public void expectReads(String log, DurableMark mark) {
    if (!mark.equals(heardMarks.put(log, mark))) {
      health.noteTraffic();
    }
    fleet.hear(mark);
    manifests.settleByWordOf(log, mark);
  }

  @Override
  public void expectReadsByHearsay(String log, DurableMark mark) {
    manifests.settleByWordOf(log, mark);
  }

  @Override
  public long delayMs() {
    return Math.max(health.delayMs(), shared.writers().unansweredMs());
  }

  @Override
  public boolean canFence(String log) {
    Segment open = manifests.known(log).open();
    List<String> members = open == null ? List.of() : open.members();
    members.forEach(health::use);
    boolean reached =
        members.stream().filter(node -> health.of(node).isUp()).count()
            >= Segment.quorumOf(members.size());
    if (open == null || !reached) {
      manifests.refresh(log);
    }
    return reached;
  }

  @Override
  public CompletableFuture<Boolean> exists(String log) {
    return manifests.readLatest(log).thenApply(now -> now.manifest().open() != null);
  }

  @Override
  public CompletableFuture<Long> firstIndex(String log) {
    Manifest known = manifests.known(log);
    CompletableFuture<Long> read =
        manifests.read(log).thenApply(now -> now.manifest().firstIndex());
    if (known.open() == null) {
      return read;
    }
    CompletableFuture<Long> best = read.exceptionally(failure -> known.firstIndex());
    return Futures.doneOrAfter(best, loop, FIRST_INDEX_MS)
        .thenApply(due -> best.getNow(known.firstIndex()));
  }

  @Override
  public CompletableFuture<Void> trim(String log, long before) {
    return manifests
        .update(log, manifest -> manifest.trimmedBefore(before))
        .thenAccept(manifest -> {});
  }

  /**
   * The operator's overrule: gives up what this storage node held, so that takeovers and repair
   * stop waiting for it. Acknowledged entries that only it held are lost, and nothing will say
   * which. The node need not have the role storage now, since it may have had it before. Nor need
   * it be a member, if a segment names it.
   */
  public CompletableFuture<Void> declareLost(String node) {
    boolean isMember = own().hasLeftStorage(node) || isStorageNode(node);
    return (isMember ? completedFuture(true) : missesCopiesOf(node))
        .thenCompose(
            known ->
                known
                    ? Retry.within(
                        WRITE_OFF_FOR_MS, loop, () -> own().writeOffs().set(node, Long.MAX_VALUE))
                    : LogException.failed("the cluster has no storage node named " + node));
  }

  /**
   * Whether some segment names a node that is not among the storage nodes. It may have dropped the
   * role, or have joined after the time to which the metadata has gone back.
   */
  public CompletableFuture<Boolean> missesCopiesOf(String node) {
    if (isStorageNode(node)) {
      return completedFuture(false);
    }
    return Retry.within(WRITE_OFF_FOR_MS, loop, () -> isInAnySegment(node));
  }

  private boolean isStorageNode(String node) {
    return fleet.sites().stream().anyMatch(site -> site.node().equals(node));
  }

  private CompletableFuture<Boolean> isInAnySegment(String node) {
    return own()
        .ids()
        .read(true)
        .thenCompose(
            counter -> Futures.valuesOf(counter.logs().stream().map(manifests::read).toList()))
        .thenApply(all -> all.stream().anyMatch(read -> read.manifest().segmentsOn(node) > 0));
  }

  /**
   * How many segments of any log still count on a draining node. A log that has none is barred from
   * it in the same step, so once this is 0 it stays so for as long as the drain stands.
   *
   * @param expected logs to bar even if they have had no ledger yet
   */
  public CompletableFuture<Integer> release(String node, long drain, List<String> expected) {
    return own()
        .ids()
        .read(true)
        .thenCompose(
            counter -> {
              List<CompletableFuture<Manifest>> barred =
                  Stream.concat(counter.logs().stream(), expected.stream())
                      .distinct()
                      .map(
                          log ->
                              manifests.update(
                                  log, m -> segmentsNeeding(node, m) > 0 ? m : m.heeding(drain)))
                      .toList();
              return Futures.all(barred)
                  .thenApply(
                      all -> barred.stream().mapToInt(m -> segmentsNeeding(node, m.join())).sum());
            });
  }

  /** A takeover also waits for the nodes that have yet to hear of the open segment. */
  private int segmentsNeeding(String node, Manifest manifest) {
    boolean untold = fleet.takesAnnouncements() && manifest.untold().contains(node);
    return Math.max(manifest.segmentsOn(node), untold ? 1 : 0);
  }

  /** Why this node's recent takeovers have failed, in plain words. */
  public List<String> waitingFor() {
    problems.values().removeIf(problem -> loop.nowMs() - problem.at() > PROBLEM_SHOWN_MS);
    return problems.values().stream().map(Problem::message).sorted().toList();
  }

  /** Has this node's logs taken over anew, since its writers no longer know where they end. */
  public void closeWriters() {
    shared.writers().closeAll();
  }

  @Override
  public void close() {
    closeWriters();
    fleet.close();
    endThreads.run();
  }

  /** Only tests give a store another kind of fleet. */
  public OwnFleet own() {
    return (OwnFleet) fleet;
  }

  /** How many copies a new segment gets. */
  public int copies() {
    return shared.settings().copies();
  }

  /** How many of them a receipt takes. */
  public int receiptCopies() {
    return LedgerOpener.quorumOf(copies(), shared.settings(), health);
  }

  /** Whether a new segment outvotes a resumed machine, whichever others are down. */
  public boolean alwaysOutvotesAResume() {
    return Segment.hasSpare(copies())
        || (shared.settings().allThreeNow().getAsBoolean()
            && !health.couldLoseAllButTwoWithAZone());
  }

  public Health health() {
    return health;
  }

  public Manifests manifests() {
    return manifests;
  }

  public SegmentReader reader() {
    return reader;
  }

  private CompletableFuture<LogWriter> attempt(Takeover takeover) {
    Attempt attempt = waits.begin(takeover.log(), takeover.epoch(), loop.nowMs());
    return manifests
        .readLatest(takeover.log())
        .thenCompose(old -> fleet.checkMetadata().thenApply(undisputed -> old))
        .thenCompose(
            old -> {
              if (old.manifest().epoch() > takeover.epoch()) {
                return LogException.failed(
                    "epoch " + old.manifest().epoch() + " has taken it over");
              }
              return succeed(takeover, attempt, old)
                  .handle((writer, failure) -> retry(takeover, writer, failure))
                  .thenCompose(Function.identity());
            });
  }

  private CompletableFuture<LogWriter> retry(
      Takeover takeover, @Nullable LogWriter writer, @Nullable Throwable failure) {
    long tookMs = loop.nowMs() - takeover.began();
    if (writer != null) {
      if (tookMs > SLOW_MS) {
        LOG.info("Fencing and reopening log {} took {} ms", takeover.log(), tookMs);
      }
      return completedFuture(writer);
    }
    if (failure != null && tookMs > RETRY_FOR_MS) {
      return failedFuture(failure);
    }
    return Futures.after(loop, failure == null ? 0 : RETRY_AFTER_MS)
        .thenCompose(unused -> attempt(takeover));
  }

  /**
   * One compare-and-set closes the old segment, opens the new one and raises the epoch. Gives null
   * if somebody else has continued that segment first, or has barred the new one.
   */
  private CompletableFuture<@Nullable LogWriter> succeed(
      Takeover takeover, Attempt attempt, Manifests.Versioned read) {
    Manifest old = read.manifest();
    String log = takeover.log();
    long epoch = takeover.epoch();
    CompletableFuture<End> end = fleet.recover(log, old, manifests, health, attempt);
    BiPredicate<Manifest, List<String>> admission = fleet.admission();
    // Opening beside the recovery saves time. But a recovery that keeps failing would leave a
    // ledger behind at each try.
    CompletableFuture<LedgerWriter> opened =
        unrecovered.add(log)
            ? shared.opener().open(log, false)
            : end.thenCompose(found -> shared.opener().open(log, false));
    end.thenRun(() -> unrecovered.remove(log));
    return end.thenCompose(
        found ->
            opened.thenCompose(
                ledger -> {
                  Segment segment = takeover.segmentAfter(found, ledger);
                  return manifests
                      .update(
                          log,
                          read,
                          now ->
                              now.openLedger() == old.openLedger()
                                      && now.mayYetList(segment.ledger())
                                      && admission.test(now, segment.members())
                                  ? continued(now, segment, epoch)
                                  : now)
                      .thenApplyAsync(now -> writerOf(log, old, now, segment, ledger), loop);
                }));
  }

  private Manifest continued(Manifest old, Segment segment, long epoch) {
    Manifest continued = old.continuedBy(segment, epoch);
    return old.open() == null ? continued.yetToTell(fleet.firstToAsk()) : continued;
  }

  private @Nullable LogWriter writerOf(
      String log, Manifest old, Manifest manifest, Segment segment, LedgerWriter ledger) {
    if (manifest.openLedger() != segment.ledger()) {
      return null;
    }
    return new SegmentWriter(shared, log, old, manifest, segment, ledger);
  }

  private CompletableFuture<List<byte[]>> read(String log, Manifest manifest, long from, long to) {
    int place = manifest.placeOf(from);
    if (place < 0) {
      return LogException.failed("entry " + from + " is trimmed");
    }
    if (from >= manifest.endOf(place)) {
      return failedFuture(
          new LostEntries(log, manifest.endOf(place), manifest.segments().get(place + 1).first()));
    }
    Segment segment = manifest.segments().get(place);
    long end = Math.min(to, manifest.endOf(place));
    return reader
        .read(manifest.stretchAt(place), segment.entryOf(from), segment.entryOf(end))
        .thenApply(
            entries -> {
              if (entries.get(0).isTombstone()) {
                throw new LostEntries(log, from, from + entries.size());
              }
              return entries.stream().map(LedgerEntry::payload).toList();
            });
  }
}
