package dev.magpie.server.pipeline.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.cluster.FlushSchedule;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Refused;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.pipeline.baseline.SlowLimits;
import dev.magpie.server.pipeline.retention.Ration;
import dev.magpie.server.pipeline.retention.ServedTime;
import dev.magpie.server.pipeline.retention.Stamp;
import dev.magpie.server.pipeline.shard.Inbox.Letter;
import dev.magpie.server.pipeline.shard.entry.Columns;
import dev.magpie.server.pipeline.shard.entry.GroupEntry;
import dev.magpie.server.pipeline.shard.session.Arbitration;
import dev.magpie.server.pipeline.shard.session.NewSpans;
import dev.magpie.server.pipeline.shard.session.SessionUsage;
import dev.magpie.server.pipeline.shard.session.SpanSearch;
import dev.magpie.summary.ShardTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group of shards for one term: saves its batches, and seals its windows on time. The
 * methods that other classes call are thread-safe; the rest runs on the term's loop.
 */
final class GroupOwner {
  /** An append this shortly before a beat counts as on it, since clocks are read to the ms. */
  private static final long EARLY_MS = 2;

  static final long TICK_MS = 100;

  /**
   * A span costs the loop many times as much as another event. After so many it takes a break, or
   * on a full processor it would seem to hang, and all its groups would lose their logs.
   */
  private static final int SPANS_PER_STEP = 2048;

  /** A log's next owner takes a shorter silence for no more than a short pause. */
  private static final long QUIET_MS = 500;

  /** Enough for a poll of the voters to begin and end, even if one of them is silent. */
  private static final long AWAIT_TIME_MS = 1000;

  /** A proof of ownership takes a vote, and any sender can ask for one with a refused region. */
  private static final long PROOF_PAUSE_MS = 100;

  /** Of each kind that callers can cause. Those that wait out an outage outlive their askers. */
  private static final int MAX_OPEN_QUESTIONS = 1024;

  private final Throttle savedQuestions = questions();
  private final Throttle sealedQuestions = questions();
  private final Throttle limitQuestions = questions();
  private final Throttle attributeQuestions = questions();
  private final Throttle refusalReports = questions();
  private final AnnouncedBatches announced;
  private final Context context;
  private final Layout layout;
  private final OwnerTerm term;
  private final Loop loop;
  private final GroupLog log;
  private final LongSupplier published;
  private final BooleanSupplier marksAreUsed;
  private final Supplier<SlowLimits> slowLimits;
  private final Follower follower;
  private final RollCall rollCall;
  private final long nodeStartedMs;
  private final Inbox inbox;
  private final SharedQuestion<Boolean> isCurrent;
  private final GroupMemory memory;
  private final GroupMemory.Lease lease;
  // Completes on the loop, once the log is replayed.
  private final CompletableFuture<Serving> serving = new CompletableFuture<>();
  // Some of the batches that backpressure has turned away since the last tick.
  private final Queue<BatchId> refusedSample = new ArrayBlockingQueue<>(64);
  private final AtomicBoolean saveScheduled = new AtomicBoolean();
  private volatile boolean sealing = true;
  private volatile long lastAppendMs;
  // When all that it had appended was last durable, and what is then known to be sealed.
  private volatile long progressMs = Long.MIN_VALUE;
  // When it last read an entry in order to make a part again.
  private volatile long rebuiltMs = Long.MIN_VALUE;
  private volatile long sealedBelow = Long.MIN_VALUE;
  private volatile SessionUsage sessionUsage = SessionUsage.NONE;

  /** See {@link Groups} for the last three. */
  GroupOwner(
      Context context,
      int group,
      OwnerTerm term,
      Follower follower,
      GroupMemory memory,
      RollCall rollCall,
      long nodeStartedMs,
      LongSupplier published,
      BooleanSupplier marksAreUsed,
      Supplier<SlowLimits> slowLimits) {
    this.marksAreUsed = marksAreUsed;
    this.follower = follower;
    this.memory = memory;
    this.rollCall = rollCall;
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
    this.inbox = new Inbox(this::scheduleSave);
    this.announced = new AnnouncedBatches(inbox, layout);
    this.lastAppendMs = loop.nowMs();
    loop.execute(this::start);
  }

  /**
   * Completes with the batch's dating once it is durable, be it from this call or an earlier one.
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

  /** See {@link Groups#prepareHandOver}. */
  void prepareHandOver() {
    term.schedule(
        0,
        () -> {
          if (term.isServing()) {
            serving.join().logThatAllIsWell();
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
    return sealedBelow <= window
        && Math.max(progressMs, follower.replayedMs()) >= loop.nowMs() - withinMs;
  }

  CompletableFuture<Groups.Noted> note(RefusalReports.Report report) {
    return whenServing(
        refusalReports,
        group -> {
          group.shortfalls.note(report);
          return CompletableFuture.completedFuture(new Groups.Noted());
        });
  }

  /** It does not wait for the replay, since windows may close the moment that ends. */
  CompletableFuture<Groups.Noted> note(AnnouncedBatches.Report report) {
    announced.note(report);
    return CompletableFuture.completedFuture(new Groups.Noted());
  }

  boolean isRebuilding(long withinMs) {
    return rebuiltMs >= loop.nowMs() - withinMs;
  }

  /** Whether it takes batches, and they become durable. */
  boolean isServing() {
    return term.isServing()
        && !serving
            .handle((group, failure) -> failure == null && group.trouble.hasStalled())
            .getNow(false);
  }

  /** As of the last seal. */
  SessionUsage sessionUsage() {
    return sessionUsage;
  }

  CompletableFuture<WindowPart> partOf(long window) {
    return whenServing(group -> group.parts.partOf(window));
  }

  CompletableFuture<List<ShardTable>> tablesOf(long window) {
    return whenServing(group -> group.parts.tablesOf(window));
  }

  CompletableFuture<Groups.Sealed> sealed() {
    return whenServing(
        sealedQuestions,
        group ->
            CompletableFuture.completedFuture(
                new Groups.Sealed(group.parts.sealedBelow(), group.parts.sealEnd())));
  }

  /** A batch beyond it is withdrawn for good, so an owner that may never serve does not say. */
  CompletableFuture<Groups.Limit> limit() {
    return whenServing(
        limitQuestions,
        group -> CompletableFuture.completedFuture(new Groups.Limit(memory.batchLimit())));
  }

  /** Fails if the batch is too old to tell, or if a later owner may have saved it. */
  CompletableFuture<Boolean> hasSaved(Groups.SavedQuery query) {
    return whenServing(
        savedQuestions,
        group -> {
          if (Fingerprint.namesSpans(query.id())) {
            CompletableFuture<Boolean> known = new CompletableFuture<>();
            group.lookUp(new SpanSearch(query.id().source(), new SpanIds(query.spans())), known);
            return known.thenCompose(this::confirm);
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

  private CompletableFuture<Boolean> confirm(boolean saved) {
    return saved
        ? whenDurable().thenApply(durable -> true)
        : confirmOwnership().thenApply(confirmed -> false);
  }

  /** Answers once the decision is durable. The caller bounds how many wait. */
  CompletableFuture<Arbitrate.Outcome> arbitrate(Batch batch) {
    return whenServing(group -> group.arbitrate(batch));
  }

  /** Gives the schedule once it is durable. */
  CompletableFuture<AttributeSchedule> extend(Groups.ExtendAttributes wish) {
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
          refuse(inbox.close(moved()));
        });
    term.takeOver(
        context.logs(),
        () -> term.after(follower.finish(term), state -> new Serving(state).begin()));
  }

  private void scheduleSave() {
    if (!saveScheduled.compareAndSet(false, true)) {
      return;
    }
    long beatMs = FlushSchedule.PERIOD_MS;
    long sinceMs = loop.nowMs() - lastAppendMs - EARLY_MS;
    long waitMs = Math.max(0, beatMs - Math.floorMod(context.timeMs() - sinceMs, beatMs) - sinceMs);
    term.schedule(
        waitMs,
        () -> {
          saveScheduled.set(false);
          if (serving.isDone()) {
            boolean busy = inbox.waiting() > 1;
            serving.join().saveWaiting();
            serving.join().sealWhatIsDue();
            if (busy) {
              // Or the next batch would wake this thread only to have it set this timer.
              scheduleSave();
            }
          }
        });
  }

  private Refusal moved() {
    return Groups.moved(term.log());
  }

  private void refuse(List<Letter> letters) {
    Refusal moved = moved();
    letters.forEach(letter -> letter.answer().completeExceptionally(moved));
  }

  private final class Serving {
    private final GroupState state;
    private final SealedParts parts;
    private final SpanLookups lookups;
    // Those of the letters of spans that are not judged yet.
    private final IdentityHashMap<Letter, SpanSearch> searches = new IdentityHashMap<>();
    private final Admission admission;
    private final ClosingRule rule;
    private final TroubleWatch trouble;
    private final WindowJudge judge;
    private final Shortfalls shortfalls;
    private final Deque<List<Letter>> unanswered = new ArrayDeque<>();
    private final Deque<CompletableFuture<Arbitrate.Outcome>> arbitrations = new ArrayDeque<>();
    // The letters that were taken from the inbox, and are left for a further step.
    private final Deque<Letter> taken = new ArrayDeque<>();
    // Those that were put aside for a search, and now wait for the next beat.
    private final List<Letter> searched = new ArrayList<>();
    private boolean stepScheduled;
    // When it last appended batches. A retry or a refusal leaves no entry.
    private long lastEventsMs = loop.nowMs();
    private final ServedTime served;
    private final Ration ration;
    // Since when its node has been seen not to know the time.
    private long behindSinceMs = Long.MAX_VALUE;
    private long trimmedAtMs;
    private CompletableFuture<Void> trim = CompletableFuture.completedFuture(null);

    Serving(GroupState state) {
      this.state = state;
      this.parts =
          new SealedParts(context, term, log, state, memory, () -> rebuiltMs = loop.nowMs());
      this.lookups = new SpanLookups(term, log, state.sessions(), memory::allowance);
      this.admission =
          new Admission(memory, lease, state, () -> parts.heapBytes() + lookups.heapBytes());
      this.rule = new ClosingRule(context.settingsInForce());
      Interruptions interruptions = new Interruptions(layout, context.timeMs());
      this.trouble = new TroubleWatch(context, loop, state, rule, interruptions, rollCall);
      this.judge = new WindowJudge(context, state, rule, trouble, announced, marksAreUsed);
      this.shortfalls =
          new Shortfalls(context, state, rule, interruptions, rollCall, announced, marksAreUsed);
      this.served = new ServedTime(loop, context.clock(), state.stamp());
      this.ration =
          new Ration(
              loop,
              context::timeMs,
              layout.windowMs(),
              term::isSpent,
              context::retentionMs,
              state.stamp().rationed());
      this.trimmedAtMs = state.checkpointServedMs();
    }

    void begin() {
      trouble.noteTakeover(term.nextIndex() == 0, nodeStartedMs);
      shortfalls.look(hasRoomForEvents());
      term.atEnd(() -> unanswered.forEach(GroupOwner.this::refuse));
      term.atEnd(() -> refuse(List.copyOf(taken)));
      term.atEnd(() -> refuse(searched));
      term.atEnd(() -> lookups.refuseAll(moved()));
      term.atEnd(() -> arbitrations.forEach(answer -> answer.completeExceptionally(moved())));
      // Every log begins with a checkpoint, and a new one may spare the next owner this replay.
      if (ration.take() || state.lostBelow() > state.oldestOpen()) {
        sealBelow(oldestAllowed());
      }
      // Apart, so that the entry after a loss does not reach the first window that is whole again.
      if (state.lostBelow() > state.oldestOpen()) {
        sealBelow(state.lostBelow());
      }
      term.beginServing();
      serving.complete(this);
      saveWaiting();
      tick();
    }

    private void tick() {
      stamp();
      rule.setWaits(context.graceMs(), context.maxWaitMs(), context.partialAfterMs());
      parts.dropThrough(published.getAsLong());
      lookups.trimCache();
      admission.settle();
      term.setDueIn(rule.dueMs(parts.sealedBelow()) - context.timeMs());
      term.afterAppends(() -> progressMs = loop.nowMs());
      trouble.lookForBackpressure(refusedSample);
      trouble.lookForMoves();
      shortfalls.look(hasRoomForEvents());
      long waitMs = judge.pauseMs();
      if (context.currentWindow() > state.oldestOpen()) {
        saveWaiting();
      }
      long untilSealMs = sealWhatIsDue() - context.timeMs();
      term.schedule(Math.max(1, Math.min(waitMs, untilSealMs)), this::tick);
    }

    /** Returns when to look again. */
    private long sealWhatIsDue() {
      if (!sealing || awaitsTheTime() || !taken.isEmpty()) {
        return context.timeMs() + WindowJudge.STEP_MS;
      }
      WindowJudge.FirstOpen first = judge.firstOpen(progressMs);
      if (first.window() > state.oldestOpen()
          && lookups.holdsUp(state.oldestOpen(), !searched.isEmpty())) {
        return context.timeMs() + WindowJudge.STEP_MS;
      }
      if (first.window() > state.oldestOpen() && ration.take()) {
        sealBelow(first.window());
      }
      return first.closesMs();
    }

    /**
     * A node that wakes is told the time within a moment, and until then the group stands still. A
     * batch that it refused instead might be sent again only after its window was sealed.
     */
    private boolean awaitsTheTime() {
      long nowMs = loop.nowMs();
      boolean mayBeBehind = context.clock().mayBeBehind();
      behindSinceMs = mayBeBehind ? Math.min(behindSinceMs, nowMs) : Long.MAX_VALUE;
      return mayBeBehind && nowMs - behindSinceMs < AWAIT_TIME_MS;
    }

    /** A window that was published without this group waits for its backlog like any other. */
    private long oldestAllowed() {
      return rule.oldestAllowed(context.timeMs());
    }

    /** Overdue windows give way, oldest first, if they keep the senders from catching up. */
    private void makeRoom() {
      long oldest = state.oldestOpen();
      if (context.timeMs() >= layout.endOf(oldest) + context.graceMs()
          && parts.sealedBelow() == oldest
          && state.heapBytes() > memory.allowance() / 2) {
        sealBelow(oldest + 1);
      }
    }

    /**
     * Events expire only after their results. If they took the room that an expiry has freed for
     * results that are far overdue, neither would ever go. One spell can leave them nearly two
     * retentions behind.
     */
    private boolean backlogNeedsTheRoom() {
      if (!ration.isCatchingUp()) {
        return false;
      }
      long keptMs =
          SharedSettings.longest(
              context.directory().view(),
              SharedSettings::resultsRetentionMs,
              context.retentionMs());
      long expiring = layout.windowOf(context.timeMs() - 2 * keptMs);
      return published.getAsLong() + 1 < Math.min(oldestAllowed(), expiring);
    }

    private boolean hasRoomForEvents() {
      return term.hasRoom() && !backlogNeedsTheRoom();
    }

    void saveWaiting() {
      if (stepScheduled) {
        // Or a tick and a beat would fill the break between two steps.
        return;
      }
      if (awaitsTheTime()) {
        // As after an append, so that the next try comes on the next beat.
        lastAppendMs = loop.nowMs();
        scheduleSave();
        return;
      }
      boolean hasRoom = hasRoomForEvents();
      // Without room, no event can come into the windows that are left open.
      if (oldestAllowed() > state.oldestOpen() && (hasRoom || ration.take())) {
        sealBelow(oldestAllowed());
      }
      boolean firstStep = taken.isEmpty();
      List<Letter> letters = nextLetters();
      if (letters.isEmpty()) {
        return;
      }
      lastAppendMs = loop.nowMs();
      stamp();
      unanswered.addLast(letters);
      boolean mayBeBehind = context.clock().mayBeBehind();
      OpenWindows open = state.openWindows();
      List<Runnable> answers = new ArrayList<>(letters.size());
      List<Batch> fresh = new ArrayList<>();
      int freshBytes = 0;
      boolean memoryFull = false;
      long nowMs = context.timeMs();
      if (firstStep) {
        // To the senders, all steps together are one pause.
        trouble.lookForPause();
      }
      for (Letter letter : letters) {
        Batch batch = letter.batch();
        try {
          Batch added;
          if (Fingerprint.namesSpans(batch.id())) {
            added = saveSpans(letter, open, hasRoom, mayBeBehind, answers);
          } else {
            OpenWindows earlier = state.sessions().datingOf(batch.id(), batch.label());
            if (earlier != null) {
              state.noteRetry(batch);
            }
            OpenWindows dating =
                earlier != null ? earlier : admit(batch, open, hasRoom, mayBeBehind);
            answers.add(() -> letter.answer().complete(dating));
            added = earlier == null ? batch : null;
          }
          if (added != null) {
            if (batch.size() > 0 && state.sessions().wasPunctual(batch.id())) {
              long window = Math.max(open.oldest(), layout.windowOf(batch.earliestMs()));
              rule.noteArrival(window, batch.earliestMs(), nowMs);
            }
            fresh.add(added);
            freshBytes += Columns.bytesOf(added);
          }
        } catch (Refusal refusal) {
          memoryFull |= refusal.reason() == Reason.MEMORY_FULL;
          answers.add(() -> letter.answer().completeExceptionally(refusal));
        }
        if (freshBytes >= GroupEntry.FULL_BYTES) {
          append(fresh, open);
          fresh = new ArrayList<>();
          freshBytes = 0;
        }
      }
      if (!fresh.isEmpty()) {
        append(fresh, open);
      }
      // Retries wait too: the entry that holds their first try may not be durable yet.
      term.afterAppends(
          () -> {
            inbox.answered(unanswered.removeFirst());
            answers.forEach(Runnable::run);
          });
      if (memoryFull) {
        makeRoom();
      }
    }

    /** With a seal of no window. During or after an outage, the log's silence tells the truth. */
    void logThatAllIsWell() {
      trouble.lookForPause();
      boolean quiet = loop.nowMs() - lastEventsMs >= QUIET_MS;
      boolean well =
          progressMs >= loop.nowMs() - TroubleWatch.STALL_MS
              && !context.clock().mayBeBehind()
              && !rule.isCatchingUp(context.timeMs());
      if (quiet && well && term.hasRoom()) {
        sealBelow(state.oldestOpen());
      }
    }

    private List<Letter> nextLetters() {
      if (taken.isEmpty()) {
        taken.addAll(searched);
        searched.clear();
        taken.addAll(inbox.takeAll());
      }
      List<Letter> letters = new ArrayList<>(taken.size());
      for (int spans = 0; spans < SPANS_PER_STEP && !taken.isEmpty(); ) {
        Letter letter = taken.remove();
        spans += letter.batch().spans().size();
        if (!Fingerprint.namesSpans(letter.batch().id()) || isSearched(letter)) {
          letters.add(letter);
        }
      }
      if (!taken.isEmpty() && !stepScheduled) {
        stepScheduled = true;
        term.schedule(1, this::step);
      }
      return letters;
    }

    /** If not, the letter is put aside, and taken again when its search is complete. */
    private boolean isSearched(Letter letter) {
      Batch batch = letter.batch();
      SpanSearch search =
          searches.computeIfAbsent(
              letter, first -> new SpanSearch(batch.id().source(), batch.spans()));
      if (lookups.tryComplete(search)) {
        return true;
      }
      lookups.await(
          search,
          () -> {
            searched.add(letter);
            scheduleSave();
          },
          refusal -> {
            searches.remove(letter);
            inbox.answered(List.of(letter));
            letter.answer().completeExceptionally(refusal);
          });
      return false;
    }

    void lookUp(SpanSearch search, CompletableFuture<Boolean> saved) {
      if (lookups.tryComplete(search)) {
        saved.complete(state.sessions().hasSaved(search));
      } else {
        lookups.await(search, () -> lookUp(search, saved), saved::completeExceptionally);
      }
    }

    private void step() {
      stepScheduled = false;
      saveWaiting();
      sealWhatIsDue();
      if (inbox.waiting() > 0 || !searched.isEmpty()) {
        scheduleSave();
      }
    }

    /**
     * Adds the letter's answer, and returns the batch of its new spans if that must be appended.
     */
    private @Nullable Batch saveSpans(
        Letter letter,
        OpenWindows open,
        boolean hasRoom,
        boolean mayBeBehind,
        List<Runnable> answers) {
      SpanSearch search = Objects.requireNonNull(searches.remove(letter));
      lookups.catchUp(search);
      NewSpans spans = state.sessions().newSpansOf(letter.batch(), search, open);
      Batch batch = spans.batch();
      Refusal rejection = spans.rejection();
      if (rejection != null) {
        checkTime(letter.batch(), open, mayBeBehind);
      }
      if (batch != null) {
        admit(batch, open, hasRoom, mayBeBehind);
        lookups.noteLogged(batch);
      }
      answers.add(
          rejection == null
              ? () -> letter.answer().complete(OpenWindows.ALL)
              : () -> letter.answer().completeExceptionally(rejection));
      return batch;
    }

    CompletableFuture<Arbitrate.Outcome> arbitrate(Batch batch) {
      OpenWindows open = state.openWindows();
      boolean mayBeBehind = context.clock().mayBeBehind();
      checkTime(batch, open, mayBeBehind);
      Arbitration arbitration = state.sessions().arbitrate(batch, open);
      NewSpans decision = arbitration.decision();
      Batch toLog = decision.batch();
      if (toLog != null) {
        stamp();
        admit(toLog, open, hasRoomForEvents(), mayBeBehind);
        append(List.of(toLog), open);
      }
      Batch toSave = arbitration.toSave();
      Refusal rejection = decision.rejection();
      Arbitrate.Outcome outcome =
          new Arbitrate.Outcome(
              toSave.bytes(),
              toSave.spans().bytes(),
              rejection == null ? null : Refused.of(rejection));
      CompletableFuture<Arbitrate.Outcome> answer = new CompletableFuture<>();
      arbitrations.addLast(answer);
      term.afterAppends(() -> arbitrations.removeFirst().complete(outcome));
      return answer;
    }

    private void checkTime(Batch batch, OpenWindows open, boolean mayBeBehind) {
      if (mayBeBehind && layout.windowOf(batch.latestMs()) > open.newest()) {
        trouble.noteBackpressure();
        throw Refusal.unavailable("this node has been paused, and cannot tell the time yet");
      }
    }

    private OpenWindows admit(Batch batch, OpenWindows open, boolean hasRoom, boolean mayBeBehind) {
      if (!hasRoom) {
        throw Refusal.unavailable("storage is full");
      }
      checkTime(batch, open, mayBeBehind);
      state.sessions().checkRoom(batch, open);
      admission.admit(batch, open);
      return state.sessions().add(batch, open, term.nextIndex());
    }

    AttributeSchedule extend(Groups.ExtendAttributes wish) {
      AttributeSchedule logged = state.sessions().spanAttributes();
      // The metadata has only what was logged first, so otherwise entries have been given up.
      AttributeSchedule schedule = logged.continues(wish.stored()) ? logged : wish.stored();
      if (wish.neededMs() >= schedule.decidedBelowMs()) {
        schedule = schedule.extended(wish.endMs(), wish.keys()).trimmed();
      }
      if (!schedule.equals(logged)) {
        if (!term.hasRoom()) {
          throw Refusal.unavailable("storage is full");
        }
        stamp();
        term.append(state.decide(schedule).toBytes(), () -> {});
      }
      return schedule;
    }

    private void append(List<Batch> batches, OpenWindows open) {
      lastEventsMs = loop.nowMs();
      // A lone sender, a closing window and a backlog would all feel the wait.
      boolean calm = batches.size() > 1 && state.oldestOpen() >= context.currentWindow();
      state.append(batches, open, slowLimits.get(), entry -> send(entry.toBytes(), calm));
    }

    private void send(byte[] entry, boolean mayWait) {
      term.appendWithin(mayWait ? FlushSchedule.entryWaitMs(context.timeMs()) : 0, entry);
    }

    private void sealBelow(long window) {
      stamp();
      shortfalls.look(hasRoomForEvents());
      Stamp stamp = state.stamp();
      Deque<GroupEntry> entries =
          state.sealBelow(
              window, term.nextIndex(), term.hasRoom(), term.fittingBytes(), shortfalls::below);
      // Each part is let go once it is packed, so the heap holds one copy of the checkpoint.
      while (!entries.isEmpty()) {
        term.append(entries.remove().toBytes(), () -> {});
      }
      parts.foldAhead(state.oldestOpen());
      long checkpoint = state.checkpoint();
      // Spans age by seals, and those need room. A retry that is trimmed is refused as too old.
      long spansFrom = term.hasRoom() ? state.sessions().firstEntryOfSpans() : Long.MAX_VALUE;
      sessionUsage = state.sessions().usage();
      long below = state.oldestOpen();
      long end = term.nextIndex();
      term.afterAppends(
          () -> {
            parts.sealBelow(below, end);
            sealedBelow = below;
            trimIfDue(checkpoint, stamp, spansFrom);
            admission.noteSeal();
          });
    }

    /** Brings the stamp for the next entries up to date. */
    private void stamp() {
      state.advanceStamp(served.ms(), Math.min(published.getAsLong() + 1, parts.sealedBelow()));
      state.noteRationed(ration.spell());
    }

    /** The pace is kept in served time, so a group is trimmed however often its owner changes. */
    private void trimIfDue(long checkpoint, Stamp stamp, long spansFrom) {
      long pauseMs = Stamp.checkPauseMs(context.retentionMs());
      if (stamp.servedMs() / pauseMs > trimmedAtMs / pauseMs && trim.isDone()) {
        trimmedAtMs = stamp.servedMs();
        // A trim that fails is simply part of the next one.
        trim = log.trim(checkpoint, stamp, spansFrom);
      }
    }
  }
}
