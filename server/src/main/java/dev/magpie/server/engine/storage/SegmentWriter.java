package dev.magpie.server.engine.storage;

import com.google.common.base.Verify;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log's writer, which moves from segment to segment.
 *
 * <p>To roll over, it opens a ledger, and records it in the manifest as beginning at the first
 * entry that is not yet durable. Until it knows that this has happened, it cannot tell which of the
 * two ledgers a successor would read. So it writes to both, and an entry counts when it is durable
 * in both. Nothing waits for the metadata store.
 *
 * <p>It announces the roll-over to the old members before it records it. So they refuse it if its
 * machine is resumed from a snapshot that knows only the old ledger.
 *
 * <p>No entry counts in a new segment alone until its members and those of the one before have
 * synced the manifest's tail, so that the segment is found even if the metadata goes back in time.
 *
 * <p>All state is confined to the store's loop.
 */
final class SegmentWriter implements LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
  // Counted in ticks, so that a pause of this process is not blamed on the bookies.
  private static final int STUCK_TICKS = 200;
  private static final int TICKS_BETWEEN_ROLLS = 4;
  // A member that is silent for longer must not keep the log from moving away from it.
  private static final long ANNOUNCEMENT_MS = 200;
  // If too few members have answered after this, the roll-over is dropped and tried anew.
  private static final long FULL_ANNOUNCEMENT_MS = 3000;

  /** What all writers of a store share. */
  record Shared(
      LogSettings settings,
      Manifests manifests,
      LedgerOpener opener,
      Fleet fleet,
      Health health,
      Loop loop,
      Writers writers,
      AppendQueue appends) {}

  private record Append(byte[] entry, CompletableFuture<Void> durable) {}

  private record Open(Segment segment, LedgerWriter ledger) {
    long durableEnd() {
      return segment.indexOf(ledger.durable());
    }
  }

  private final Shared shared;
  private final String log;
  private final Manifest taken;
  private final long start;
  private final Duration maxAge;

  // The entries from index `reported` on.
  private final Deque<Append> pending = new ArrayDeque<>();
  private long reported;
  private Open current;
  // Its successor, while the manifest may or may not list that.
  private @Nullable Open next;
  private CompletableFuture<Void> tailDelivered;
  private List<String> untold = List.of();
  private boolean rolling;
  private volatile long unansweredMs;
  private int ticksSinceRoll;
  private int ticksWithoutProgress;
  private volatile @Nullable LogException failure;
  private volatile boolean hasRoom;
  private volatile boolean spent;
  private volatile long fittingBytes;
  private volatile int copies;
  private volatile boolean reachesQuorum = true;
  private volatile boolean trialWanted;
  private volatile boolean awaitsTrial;
  private volatile DurableMark mark;

  SegmentWriter(
      Shared shared,
      String log,
      Manifest taken,
      Manifest continued,
      Segment segment,
      LedgerWriter ledger) {
    this.shared = shared;
    this.log = log;
    this.taken = taken;
    this.start = segment.first();
    this.reported = start;
    this.maxAge = shared.settings().segmentAge().apply(log);
    this.current = new Open(segment, ledger);
    this.mark = new DurableMark(segment.ledger(), start, segment.ledger());
    this.hasRoom = ledger.ensemble().hasRoom();
    this.spent = ledger.ensemble().isSpent();
    this.fittingBytes = ledger.ensemble().fittingBytes();
    this.copies = ledger.ensemble().reachedMembers();
    this.tailDelivered = deliverTail(continued);
    ledger.onChange(this::report);
    shared.writers().add(this);
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public CompletableFuture<Void> append(byte[] entry) {
    return append(entry, 0);
  }

  @Override
  public CompletableFuture<Void> append(byte[] entry, long mayWaitMs) {
    LogException failed = failure;
    if (failed != null) {
      return CompletableFuture.failedFuture(failed);
    }
    Append append = new Append(entry, new CompletableFuture<>());
    shared.appends().add(() -> add(append), mayWaitMs);
    return append.durable();
  }

  @Override
  public CompletableFuture<Long> confirmEnd() {
    CompletableFuture<Long> end = new CompletableFuture<>();
    shared.loop().execute(() -> confirmEnd(end));
    return end;
  }

  /** During a roll-over, forgotten entries may lie in either ledger. */
  private void confirmEnd(CompletableFuture<Long> end) {
    long newest = newestLedger();
    List<CompletableFuture<Boolean>> checks =
        (next == null ? Stream.of(current) : Stream.of(current, next))
            .map(open -> knowsAllOf(open, newest))
            .toList();
    shared
        .loop()
        .after(
            Futures.valuesOf(checks),
            agreed -> {
              if (agreed.contains(false) && newestLedger() != newest) {
                // The members may only have heard of its own next segment.
                confirmEnd(end);
                return;
              }
              failUnless(!agreed.contains(false));
              completeAfterPending(end);
            },
            end::completeExceptionally);
  }

  /** The metadata stands in for a silent member that alone may know more. */
  private CompletableFuture<Boolean> knowsAllOf(Open open, long newest) {
    EndCheck check = new EndCheck(shared, log, open.ledger(), newest);
    return check
        .run()
        .thenCompose(
            agreed ->
                agreed && !check.isConclusive()
                    ? fitsMetadata(open, newest, check.unheard(), shared.manifests()::readLatest)
                    : CompletableFuture.completedFuture(agreed));
  }

  /**
   * Whether the manifest has no later ledger than this writer knows, and no member has recorded an
   * entry that it does not remember sending.
   */
  private CompletableFuture<Boolean> fitsMetadata(
      Open open,
      long newest,
      List<String> unheard,
      Function<String, CompletableFuture<Manifests.Versioned>> read) {
    if (!shared.fleet().takesAnnouncements()) {
      return CompletableFuture.completedFuture(true);
    }
    return read.apply(log)
        .thenCompose(
            now ->
                shared
                    .fleet()
                    .recordedProgress(open.segment())
                    .thenApplyAsync(
                        synced ->
                            now.manifest().openLedger() <= newest
                                && !open.ledger().hasForgotten(synced, unheard),
                        shared.loop()));
  }

  private void failUnless(boolean knowsItsLog) {
    if (!knowsItsLog) {
      fail("was taken over, or has been put back to an earlier state");
    }
  }

  private long newestLedger() {
    return (next == null ? current : next).segment().ledger();
  }

  /** An entry that is pending here may have been acknowledged before a resume. */
  private void completeAfterPending(CompletableFuture<Long> end) {
    long index = reported + pending.size();
    if (failure != null) {
      end.completeExceptionally(failure);
    } else if (pending.isEmpty()) {
      end.complete(index);
    } else {
      shared
          .loop()
          .after(
              pending.getLast().durable(), done -> end.complete(index), end::completeExceptionally);
    }
  }

  @Override
  public DurableMark mark() {
    return mark;
  }

  @Override
  public boolean follows(DurableMark earlier) {
    return taken.continues(earlier.segment(), earlier.end());
  }

  @Override
  public boolean hasRoom() {
    return hasRoom;
  }

  @Override
  public boolean isSpent() {
    return spent;
  }

  @Override
  public long fittingBytes() {
    return fittingBytes;
  }

  @Override
  public boolean hasFailed() {
    return failure != null;
  }

  @Override
  public int copies() {
    return copies;
  }

  @Override
  public boolean reachesQuorum() {
    return reachesQuorum;
  }

  @Override
  public boolean tryDisks() {
    trialWanted = true;
    return !awaitsTrial || hasFailed();
  }

  @Override
  public void close() {
    shared.loop().execute(() -> fail("was closed"));
  }

  /** Thread-safe. */
  long unansweredMs() {
    return unansweredMs;
  }

  private void add(Append append) {
    if (append.entry().length > LogStore.MAX_ENTRY_BYTES) {
      fail("cannot take an entry of " + append.entry().length + " bytes");
    }
    if (failure != null) {
      append.durable().completeExceptionally(failure);
      return;
    }
    pending.add(append);
    try {
      current.ledger().add(append.entry());
      if (next != null) {
        next.ledger().add(append.entry());
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      fail("could not send an entry: " + e);
    }
  }

  private void report() {
    if (failure != null) {
      return;
    }
    long end = Math.min(current.durableEnd(), next == null ? Long.MAX_VALUE : next.durableEnd());
    if (!tailDelivered.isDone()) {
      end = reported;
    }
    Verify.verify(end <= reported + pending.size(), "more is durable than was appended");
    shared.manifests().settle(log, end);
    for (; reported < end; reported++) {
      pending.remove().durable().complete(null);
      ticksWithoutProgress = 0;
    }
    mark = new DurableMark(mark.writer(), reported, current.segment().ledger());
    if (current.ledger().isFenced() || (next != null && next.ledger().isFenced())) {
      fail("was taken over");
    }
  }

  void tick() {
    LedgerWriter ledger = current.ledger();
    ledger.tick();
    ledger.announceWithheldEntries();
    awaitsTrial = ledger.pace().awaitsTrial();
    if (trialWanted) {
      trialWanted = false;
      ledger.pace().tryDisks();
    }
    unansweredMs = ledger.pace().unansweredMs();
    if (next != null) {
      next.ledger().tick();
    }
    hasRoom = ledger.ensemble().hasRoom();
    spent = ledger.ensemble().isSpent();
    fittingBytes = ledger.ensemble().fittingBytes();
    copies = ledger.ensemble().reachedMembers();
    reachesQuorum = ledger.ensemble().reachesQuorum();
    if (!pending.isEmpty() && ++ticksWithoutProgress > STUCK_TICKS) {
      fail("is waiting for storage node " + String.join(" or ", new TreeSet<>(awaited())));
    } else if (!rolling
        && ++ticksSinceRoll >= TICKS_BETWEEN_ROLLS
        && tailDelivered.isDone()
        && (ledger.ensemble().canBeLeft() || !shared.fleet().takesAnnouncements())
        && (ledger.isDue(shared.settings().segmentBytes(), maxAge)
            || shared.opener().canImprove(ledger))) {
      rolling = true;
      ticksSinceRoll = 0;
      BiPredicate<Manifest, List<String>> admission = shared.fleet().admission();
      Open open = current;
      shared
          .loop()
          .after(
              shared.opener().open(log, true).thenCompose(fresh -> prepare(open, fresh)),
              fresh -> opened(fresh, admission),
              problem -> {
                LOG.debug("Log {} cannot roll over yet", log, problem);
                rolling = false;
              });
    }
  }

  private List<String> awaited() {
    List<String> laggards = current.ledger().laggards();
    if (tailDelivered.isDone() || untold.isEmpty()) {
      return laggards.isEmpty() ? current.segment().members() : laggards;
    }
    return shared
        .health()
        .likelyAwaited(Stream.concat(untold.stream(), laggards.stream()).toList());
  }

  /**
   * A writer that has forgotten a roll-over would announce this one under the same number, and get
   * past the members. So it looks at the manifest first. That read follows the write that took the
   * new ledger's id, and so shows all that this node has written before.
   */
  private CompletableFuture<LedgerWriter> prepare(Open open, LedgerWriter fresh) {
    return fitsMetadata(open, open.segment().ledger(), List.of(), shared.manifests()::read)
        .thenAcceptAsync(this::failUnless, shared.loop())
        .thenApply(checked -> fresh);
  }

  private void opened(LedgerWriter ledger, BiPredicate<Manifest, List<String>> admission) {
    report();
    if (failure != null) {
      return;
    }
    Verify.verify(reported == current.durableEnd(), "the digest is that of another entry");
    Segment segment =
        new Segment(ledger.ledger(), reported, ledger.members())
            .writtenWith(ledger.quorum(), ledger.leftOut());
    Open successor = new Open(segment.after(current.ledger().digest()), ledger);
    next = successor;
    ledger.onChange(this::report);
    pending.forEach(append -> ledger.add(append.entry()));
    Segment old = current.segment();
    Predicate<Manifest> admits =
        manifest ->
            ledger.ledger() >= manifest.ledgersFrom() && admission.test(manifest, ledger.members());
    Runnable record = () -> record(old, successor, admits);
    if (shared.fleet().takesAnnouncements()) {
      shared
          .loop()
          .after(
              announce(ledger),
              announced -> (announced ? record : (Runnable) this::endRollOver).run(),
              never -> {});
    } else {
      record.run();
    }
  }

  /**
   * It also waits until the new ledger has the pending entries: the old members may have taken
   * those already, and a resumed writer could still acknowledge them. And it asks the old members
   * for entries that this writer has forgotten, which the roll-over would cut off. Tells whether
   * the roll-over may be recorded.
   */
  private CompletableFuture<Boolean> announce(LedgerWriter successor) {
    CompletableFuture<Void> checked =
        knowsAllOf(current, successor.ledger())
            // Late answers may know of its own later segments.
            .thenAccept(agreed -> failUnless(agreed || newestLedger() > successor.ledger()));
    CompletableFuture<Void> told =
        CompletableFuture.allOf(current.ledger().announceRollOver(), successor.flushed());
    CompletableFuture<Void> safe =
        CompletableFuture.allOf(
            checked,
            current.ledger().outvotesAResume()
                ? told
                : Futures.doneOrAfter(told, shared.loop(), ANNOUNCEMENT_MS));
    return Futures.doneOrAfter(safe, shared.loop(), FULL_ANNOUNCEMENT_MS)
        .thenApply(due -> safe.isDone() && !safe.isCompletedExceptionally());
  }

  /**
   * Only the writer of the open segment can continue it, so a deposed one never gets back in.
   *
   * @param admits once false, it stays so; an earlier try that is still on its way then fails too
   */
  private void record(Segment old, Open successor, Predicate<Manifest> admits) {
    if (failure != null) {
      return;
    }
    CompletableFuture<Manifest> updated =
        shared
            .manifests()
            .update(
                log,
                manifest ->
                    manifest.openLedger() == old.ledger() && admits.test(manifest)
                        ? manifest.continuedBy(successor.segment(), manifest.epoch())
                        : manifest);
    Loop loop = shared.loop();
    loop.after(
        updated,
        manifest -> recorded(manifest, successor),
        problem -> loop.schedule(Writers.TICK_MS, () -> record(old, successor, admits)));
  }

  private void recorded(Manifest manifest, Open successor) {
    if (manifest.openLedger() == successor.segment().ledger()) {
      tailDelivered = deliverTail(manifest);
      current = successor;
    } else if (manifest.openLedger() != current.segment().ledger()) {
      fail("was taken over");
      return;
    }
    // Otherwise a node has restarted or begun to drain since, and no manifest will list the ledger.
    endRollOver();
  }

  private void endRollOver() {
    next = null;
    rolling = false;
    report();
  }

  private CompletableFuture<Void> deliverTail(Manifest manifest) {
    untold = manifest.untold();
    CompletableFuture<Void> delivered = shared.fleet().deliverTail(log, manifest);
    if (shared.fleet().takesAnnouncements()) {
      shared.loop().after(delivered, done -> delivered(manifest), cancelled -> {});
    }
    return delivered;
  }

  /** Until the manifest hears of it, a takeover tells the same nodes again, and drains wait. */
  private void delivered(Manifest manifest) {
    report();
    if (failure == null && !manifest.untold().isEmpty()) {
      Loop loop = shared.loop();
      loop.after(
          shared
              .manifests()
              .update(
                  log,
                  now ->
                      now.openLedger() == manifest.openLedger() ? now.yetToTell(List.of()) : now),
          told -> {},
          problem -> loop.schedule(Writers.TICK_MS, () -> delivered(manifest)));
    }
  }

  private void fail(String what) {
    if (failure != null) {
      return;
    }
    LogException problem = new LogException("the writer of log " + log + " " + what);
    failure = problem;
    // This node is the likeliest to take the log over next.
    shared.fleet().hear(mark);
    tailDelivered.cancel(false);
    shared.writers().remove(this);
    while (!pending.isEmpty()) {
      pending.remove().durable().completeExceptionally(problem);
    }
  }
}
