package dev.magpie.server.group.owner;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.closing.AnnouncedBatches;
import dev.magpie.server.group.closing.Noted;
import dev.magpie.server.group.closing.RefusalReports;
import dev.magpie.server.group.closing.RollCall;
import dev.magpie.server.group.closing.WindowJudge;
import dev.magpie.server.group.closing.WindowSealer;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.lists.ListKeeper;
import dev.magpie.server.group.lists.ListShelf;
import dev.magpie.server.group.spans.SpanSearch;
import dev.magpie.server.group.state.Admission;
import dev.magpie.server.group.state.Follower;
import dev.magpie.server.group.state.GroupMemory;
import dev.magpie.server.group.state.GroupState;
import dev.magpie.server.group.state.SealedParts;
import dev.magpie.server.group.state.SessionUsage;
import dev.magpie.server.group.state.Snapshot;
import dev.magpie.server.group.state.UnpublishedLate;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.legacy.Arbitrate;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group of shards for one term: replays its log, answers questions, and gives a {@link
 * BatchSaver} and a {@link WindowSealer} their turns. The methods that other classes call are
 * thread-safe; the rest runs on the term's loop.
 */
final class GroupOwner {
  /** Ten seconds. A takeover comes long before, and so does the end of any step. */
  private static final int HUNG_LOOKS = 40;

  /** A proof of ownership takes a vote, and any sender can ask for one with a refused region. */
  private static final long PROOF_PAUSE_MS = 100;

  /** Of each kind that callers can cause. Those that wait out an outage outlive their askers. */
  private static final int MAX_OPEN_QUESTIONS = 1024;

  private final Throttle savedQuestions = questions();
  private final Throttle sealedQuestions = questions();
  private final Throttle lateQuestions = questions();
  private final Throttle limitQuestions = questions();
  private final Throttle attributeQuestions = questions();
  private final Throttle refusalReports = questions();
  private final AnnouncedBatches announced;
  private final Context context;
  private final Layout layout;
  private final OwnerTerm term;
  private final AtomicBoolean isAwaited = new AtomicBoolean();
  private int missedLooks;
  private final Loop loop;
  private final GroupLog log;
  private final LongSupplier published;
  private final BooleanSupplier marksAreUsed;
  private final Supplier<SlowLimits> slowLimits;
  private final Supplier<List<View>> views;
  private final Follower follower;
  private final RollCall rollCall;
  private final RegionRegistry regions;
  private final long nodeStartedMs;
  private final Inbox inbox;
  private final SharedQuestion<Boolean> isCurrent;
  private final GroupMemory memory;
  private final GroupMemory.Lease lease;
  // Completes on the loop, once the log is replayed.
  private final CompletableFuture<Serving> serving = new CompletableFuture<>();
  // Some of the batches that backpressure has turned away since the last tick.
  private final Queue<BatchId> refusedSample = new ArrayBlockingQueue<>(64);
  private final SaveTimer timer;
  private volatile boolean sealing = true;
  // Absent until the log is replayed.
  private volatile @Nullable WindowSealer startedSealer;
  // When it last read an entry in order to make a part again.
  private volatile long rebuiltMs = Long.MIN_VALUE;

  /** See {@link Groups} for the last four. */
  GroupOwner(
      Context context,
      int group,
      OwnerTerm term,
      Follower follower,
      GroupMemory memory,
      RollCall rollCall,
      RegionRegistry regions,
      long nodeStartedMs,
      LongSupplier published,
      BooleanSupplier marksAreUsed,
      Supplier<SlowLimits> slowLimits,
      Supplier<List<View>> views) {
    this.views = views;
    this.marksAreUsed = marksAreUsed;
    this.follower = follower;
    this.memory = memory;
    this.rollCall = rollCall;
    this.regions = regions;
    this.nodeStartedMs = nodeStartedMs;
    this.lease = follower.lease();
    this.context = context;
    this.layout = context.layout();
    this.term = term;
    this.loop = term.loop();
    this.log = new GroupLog(context, group);
    this.isCurrent =
        new SharedQuestion<>(
            loop, PROOF_PAUSE_MS, () -> context.directory().isCurrent(term.log(), term.epoch()));
    this.published = published;
    this.slowLimits = slowLimits;
    this.timer = new SaveTimer(context, term, this::saveAtFlush);
    this.inbox = new Inbox(timer::schedule);
    this.announced = new AnnouncedBatches(inbox::waitingBatches, layout);
    loop.execute(this::start);
  }

  /**
   * Completes with the batch's window assignment once it is durable, be it from this call or an
   * earlier one.
   */
  CompletableFuture<OpenWindows> save(Batch batch, long roomBytes) {
    CompletableFuture<OpenWindows> saved = inbox.post(batch, roomBytes);
    if (saved.isCompletedExceptionally()) {
      noteBackpressure(batch.id());
    }
    return saved;
  }

  /** See {@link Groups#stopSealing}. */
  void stopSealing() {
    sealing = false;
  }

  void setShortOfRoom(boolean isShort) {
    timer.setShortOfRoom(isShort);
  }

  /** See {@link Groups#prepareHandOver}. */
  void prepareHandOver() {
    term.schedule(
        0,
        () -> {
          if (term.isServing()) {
            Serving group = serving.join();
            group.sealer.logThatAllIsWell(group.saver.lastEventsMs());
          }
        });
  }

  void noteBackpressure(BatchId refused) {
    refusedSample.offer(refused);
  }

  /**
   * Whether it has yet to seal the window, and has replayed or written its log within this time.
   */
  boolean isAdvancingTo(long window, long withinMs) {
    WindowSealer sealer = startedSealer;
    long progressMs = sealer == null ? Long.MIN_VALUE : sealer.progressMs();
    return (sealer == null || sealer.sealedBelow() <= window)
        && Math.max(progressMs, follower.replayedMs()) >= loop.nowMs() - withinMs;
  }

  /** Whether it serves, and has yet to make its part of this window. */
  boolean owesPartOf(long window) {
    return term.isServing()
        && serving.isDone()
        && !serving.isCompletedExceptionally()
        && serving.join().parts.lastMade() < window;
  }

  CompletableFuture<Noted> note(RefusalReports.Report report) {
    return whenServing(
        refusalReports,
        group -> {
          group.sealer.note(report);
          return CompletableFuture.completedFuture(new Noted());
        });
  }

  /** It does not wait for the replay, since windows may close the moment that ends. */
  CompletableFuture<Noted> note(AnnouncedBatches.Report report) {
    announced.note(report);
    return CompletableFuture.completedFuture(new Noted());
  }

  boolean isRebuilding(long withinMs) {
    return rebuiltMs >= loop.nowMs() - withinMs;
  }

  /** Whether it takes batches, and they become durable. */
  boolean isServing() {
    return term.isServing()
        && !serving
            .handle((group, failure) -> failure == null && group.sealer.trouble().hasStalled())
            .getNow(false);
  }

  /** As of the last seal. */
  SessionUsage sessionUsage() {
    WindowSealer sealer = startedSealer;
    return sealer == null ? SessionUsage.NONE : sealer.sessionUsage();
  }

  CompletableFuture<WindowPart> partOf(long window, Consumer<WindowPart> onDraft) {
    return whenServing(group -> group.parts.partOf(window, onDraft));
  }

  CompletableFuture<List<ShardTable>> tablesOf(long window) {
    return whenServing(group -> group.parts.tablesOf(window));
  }

  CompletableFuture<GroupViews.Released> viewsOf(long window, List<View> wanted) {
    return whenServing(
        group ->
            window < group.parts.sealedBelow()
                ? CompletableFuture.completedFuture(
                    new GroupViews.Released(
                        group.state.views().release(window, wanted),
                        group.parts.sealedBelow(),
                        group.parts.sealEnd()))
                : CompletableFuture.failedFuture(Refusal.unavailable("the seal is under way")));
  }

  /** One that is still replaying would answer too late. */
  CompletableFuture<Snapshot> snapshot(Snapshot.Query query) {
    return serving.isDone()
        ? whenServing(group -> Snapshot.take(query, group.state, term, memory))
        : CompletableFuture.failedFuture(Refusal.unavailable("the log is being replayed"));
  }

  CompletableFuture<GroupRequests.Sealed> sealed() {
    return whenServing(
        sealedQuestions,
        group ->
            CompletableFuture.completedFuture(
                new GroupRequests.Sealed(group.parts.sealedBelow(), group.parts.sealEnd())));
  }

  CompletableFuture<UnpublishedLate> late(UnpublishedLate.Query query) {
    return whenServing(
        lateQuestions,
        group -> {
          long from = Math.max(query.published(), published.getAsLong()) + 1;
          return UnpublishedLate.from(from, group.state, group.parts, term);
        });
  }

  CompletableFuture<ListShelf.Offers> offers(ListShelf.Query query) {
    return serving.isDone()
        ? serving.thenApply(group -> query.answerWith(group.lists.offered()))
        : CompletableFuture.failedFuture(Refusal.unavailable("the log is being replayed"));
  }

  /** A batch beyond it is withdrawn for good, so an owner that may never serve does not say. */
  CompletableFuture<GroupRequests.Limit> limit() {
    return whenServing(
        limitQuestions,
        group -> CompletableFuture.completedFuture(new GroupRequests.Limit(memory.batchLimit())));
  }

  /** Fails if the batch is too old to tell, or if a later owner may have saved it. */
  CompletableFuture<Boolean> hasSaved(GroupRequests.SavedQuery query) {
    return whenServing(
        savedQuestions,
        group -> {
          if (Fingerprint.namesSpans(query.id())) {
            SpanSearch search = new SpanSearch(query.id().source(), new SpanIds(query.spans()));
            return group.spans.hasSaved(search).thenCompose(this::confirm);
          }
          try {
            return confirm(group.state.sessions().hasSaved(query.id(), query.label()));
          } catch (Refusal refusal) {
            // A deposed owner may refuse on the strength of an entry that never becomes durable.
            return confirmOwnership()
                .thenCompose(confirmed -> CompletableFuture.failedFuture(refusal));
          }
        });
  }

  /** Fails if a later owner may have saved more. */
  CompletableFuture<GroupRequests.NextSequence> nextSequence(GroupRequests.SequenceQuery query) {
    return whenServing(
        savedQuestions,
        group -> {
          long next = group.state.sessions().nextSequenceOf(query.source(), query.session());
          return confirmOwnership().thenApply(confirmed -> new GroupRequests.NextSequence(next));
        });
  }

  private CompletableFuture<Boolean> confirm(boolean saved) {
    return saved
        ? whenDurable().thenApply(durable -> true)
        : confirmOwnership().thenApply(confirmed -> false);
  }

  /** The caller bounds how many wait. */
  CompletableFuture<Arbitrate.Outcome> arbitrate(Batch batch) {
    return whenServing(group -> group.saver.arbitrate(batch));
  }

  /** Gives the schedule once it is durable. */
  CompletableFuture<AttributeSchedule> extend(GroupRequests.ExtendAttributes wish) {
    return whenServing(
        attributeQuestions,
        group -> {
          AttributeSchedule schedule = group.extend(wish);
          return whenDurable().thenApply(durable -> schedule);
        });
  }

  /** Of all that is appended so far. If the term ends first, the asker's timeout ends the wait. */
  private CompletableFuture<Void> whenDurable() {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    term.afterAppends(() -> durable.complete(null));
    return durable;
  }

  private CompletableFuture<Void> confirmOwnership() {
    return isCurrent
        .ask()
        .thenAccept(
            current -> {
              if (!current) {
                throw moved();
              }
            });
  }

  private static Throttle questions() {
    return new Throttle(MAX_OPEN_QUESTIONS, 0, "a shard has too much to answer", Runnable::run);
  }

  private <T> CompletableFuture<T> whenServing(
      Throttle kind, Function<Serving, CompletableFuture<T>> question) {
    return kind.run(() -> whenServing(question));
  }

  private <T> CompletableFuture<T> whenServing(Function<Serving, CompletableFuture<T>> question) {
    return serving.thenComposeAsync(
        group -> term.hasEnded() ? CompletableFuture.failedFuture(moved()) : question.apply(group),
        loop);
  }

  private void start() {
    lease.becomeOwner();
    term.atEnd(
        () -> {
          lease.close();
          serving.completeExceptionally(moved());
          Inbox.refuse(inbox.close(moved()), moved());
        });
    term.takeOver(
        context.logs(),
        () -> {
          Steps.note(context, "fenced", term.log());
          term.after(follower.finish(term), state -> new Serving(state).begin());
        });
  }

  /** Tells the senders of waiting and later batches that the log has moved. Thread-safe. */
  void turnAway() {
    inbox.turnAway(moved());
  }

  /**
   * Answers the batches of a thread that hangs, since no heir may come. Call it at even intervals
   * on another thread. It counts the calls, so a pause of the whole process is no hang.
   */
  void lookForHang() {
    if (isAwaited.compareAndSet(false, true)) {
      missedLooks = 0;
      loop.execute(
          () -> {
            isAwaited.set(false);
            inbox.resume();
          });
    } else if (++missedLooks >= HUNG_LOOKS) {
      inbox.suspend(Refusal.unavailable("the thread of " + term.log() + " hangs"));
    }
  }

  private void saveAtFlush() {
    if (serving.isDone()) {
      int waiting = inbox.waiting();
      Serving group = serving.join();
      boolean skips =
          context.currentWindow() <= group.state.oldestOpen() && timer.skipsFlush(waiting);
      if (!skips) {
        group.saver.saveWaiting();
        group.sealWhatIsDue();
      }
      if (skips || waiting > 1) {
        // Or the next batch would wake this thread only to have it set this timer.
        timer.schedule();
      }
    }
  }

  private Refusal moved() {
    return GroupLog.moved(term.log());
  }

  private final class Serving {
    private final GroupState state;
    private final SealedParts parts;
    private final SpanLookups lookups;
    private final SpanStage spans;
    private final ListKeeper lists;
    private final Admission admission;
    private final WindowSealer sealer;
    private final BatchSaver saver;

    Serving(GroupState state) {
      this.state = state;
      state.recordViews(views);
      this.parts =
          new SealedParts(context, term, log, state, memory, () -> rebuiltMs = loop.nowMs());
      this.lookups = new SpanLookups(term, log, state.saved(), memory::allowance);
      this.spans = new SpanStage(state, inbox, lookups, timer);
      this.lists = new ListKeeper(context, term, state, memory::allowance);
      this.admission =
          new Admission(
              memory,
              lease,
              state,
              () -> parts.heapBytes() + lookups.heapBytes() + lists.heapBytes());
      this.sealer =
          new WindowSealer(
              context,
              term,
              log,
              state,
              parts,
              admission,
              announced,
              rollCall,
              published,
              marksAreUsed,
              this::countHeldSpansBelow);
      this.saver =
          new BatchSaver(
              context,
              term,
              state,
              regions,
              inbox,
              spans,
              admission,
              sealer,
              lists,
              timer,
              slowLimits,
              this::step);
    }

    void begin() {
      startedSealer = sealer;
      term.atEnd(() -> saver.refuseAll(moved()));
      sealer.begin(nodeStartedMs);
      term.beginServing();
      Steps.note(context, "served", term.log());
      serving.complete(this);
      saver.saveWaiting();
      tick();
    }

    private void countHeldSpansBelow(long window) {
      saver.countHeldSpansBelow(window);
    }

    private void tick() {
      sealer.stamp();
      parts.dropThrough(published.getAsLong());
      state.views().notePublished(published.getAsLong());
      lookups.trimCache();
      admission.settle();
      long waitMs = sealer.look(refusedSample);
      if (context.currentWindow() > state.oldestOpen()) {
        saver.saveWaiting();
      }
      long untilSealMs = sealWhatIsDue() - context.timeMs();
      lists.look();
      term.schedule(Math.max(1, Math.min(waitMs, untilSealMs)), this::tick);
    }

    private void step() {
      saver.saveWaiting();
      sealWhatIsDue();
      if (saver.hasWaitingBatches()) {
        timer.schedule();
      }
    }

    /** Returns when to look again. */
    private long sealWhatIsDue() {
      if (!sealing || sealer.awaitsTheTime() || saver.isBetweenSteps()) {
        return context.timeMs() + WindowJudge.STEP_MS;
      }
      return sealer.sealWhatIsDue(spans::holdsUpOldestWindow);
    }

    AttributeSchedule extend(GroupRequests.ExtendAttributes wish) {
      AttributeSchedule logged = state.saved().spanAttributes();
      // The metadata has only what was logged first, so otherwise entries have been given up.
      AttributeSchedule schedule = logged.continues(wish.stored()) ? logged : wish.stored();
      if (wish.neededMs() >= schedule.decidedBelowMs()) {
        schedule = schedule.extended(wish.endMs(), wish.keys()).trimmed();
      }
      if (!schedule.equals(logged)) {
        if (!term.hasRoom()) {
          throw Refusal.unavailable("storage is full");
        }
        sealer.stamp();
        term.append(state.decide(schedule).toBytes(), () -> {});
      }
      return schedule;
    }
  }
}
