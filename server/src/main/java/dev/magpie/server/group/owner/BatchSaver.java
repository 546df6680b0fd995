package dev.magpie.server.group.owner;

import static com.google.common.base.Preconditions.checkState;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.FlushSchedule;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.closing.WindowSealer;
import dev.magpie.server.group.entry.BatchItems;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.lists.ListKeeper;
import dev.magpie.server.group.owner.Inbox.PendingBatch;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.state.Admission;
import dev.magpie.server.group.state.GroupState;
import dev.magpie.server.group.window.RegionSieve;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.legacy.Arbitrate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes a group's batches from its inbox into its log, and answers each once that is durable.
 * Belongs to the term's loop.
 */
final class BatchSaver {
  /**
   * A span costs the loop many times as much as another event. After so many it takes a break, or
   * on a full processor it would seem to hang, and all its groups would lose their logs.
   */
  private static final int SPANS_PER_STEP = 2048;

  private final Context context;
  private final Layout layout;
  private final OwnerTerm term;
  private final Loop loop;
  private final GroupState state;
  private final RegionRegistry regions;
  private final Inbox inbox;
  private final SpanStage spans;
  private final Admission admission;
  private final WindowSealer sealer;
  private final ListKeeper lists;
  private final SaveTimer timer;
  private final Supplier<SlowLimits> slowLimits;
  private final Runnable nextStep;
  private final Deque<List<PendingBatch>> unanswered = new ArrayDeque<>();
  // The batches that were taken from the inbox, and are left for a further step.
  private final Deque<PendingBatch> taken = new ArrayDeque<>();
  private boolean stepScheduled;
  // When it last appended batches. A retry or a refusal leaves no entry.
  private long lastEventsMs;

  /**
   * @param nextStep runs after a break, if batches are left that it has taken from the inbox
   */
  BatchSaver(
      Context context,
      OwnerTerm term,
      GroupState state,
      RegionRegistry regions,
      Inbox inbox,
      SpanStage spans,
      Admission admission,
      WindowSealer sealer,
      ListKeeper lists,
      SaveTimer timer,
      Supplier<SlowLimits> slowLimits,
      Runnable nextStep) {
    this.context = context;
    this.term = term;
    this.state = state;
    this.regions = regions;
    this.inbox = inbox;
    this.spans = spans;
    this.admission = admission;
    this.sealer = sealer;
    this.lists = lists;
    this.timer = timer;
    this.slowLimits = slowLimits;
    this.nextStep = nextStep;
    this.layout = context.layout();
    this.loop = term.loop();
    this.lastEventsMs = loop.nowMs();
  }

  /** For the end of the term. */
  void refuseAll(Refusal refusal) {
    unanswered.forEach(pendingBatches -> Inbox.refuse(pendingBatches, refusal));
    Inbox.refuse(List.copyOf(taken), refusal);
    spans.refuseAll(refusal);
  }

  boolean isBetweenSteps() {
    return !taken.isEmpty();
  }

  boolean hasWaitingBatches() {
    return inbox.waiting() > 0 || spans.hasSearched();
  }

  long lastEventsMs() {
    return lastEventsMs;
  }

  void saveWaiting() {
    if (stepScheduled) {
      // Or a tick and a flush would fill the break between two steps.
      return;
    }
    if (sealer.awaitsTheTime()) {
      // As after an append, so that the next try comes at the next flush.
      timer.noteAppend();
      timer.schedule();
      return;
    }
    boolean hasRoom = sealer.hasRoomForEvents();
    sealer.sealBeyondMaxWait(hasRoom);
    boolean firstStep = taken.isEmpty();
    List<PendingBatch> pendingBatches = nextBatches();
    if (pendingBatches.isEmpty()) {
      return;
    }
    timer.noteAppend();
    sealer.stamp();
    unanswered.addLast(pendingBatches);
    boolean mayBeBehind = context.clock().mayBeBehind();
    OpenWindows open = state.openWindows();
    List<Runnable> answers = new ArrayList<>(pendingBatches.size());
    NextEntry entry = new NextEntry(open);
    List<BatchId> retried = new ArrayList<>();
    // For this step only, since a region can be retired.
    RegionSieve registered = new RegionSieve(region -> regions.knowsAll(List.of(region)));
    Batch lacksMemory = null;
    if (firstStep) {
      // To the senders, all steps together are one pause.
      sealer.trouble().lookForPause();
    }
    // First, since a batch of spans is told the index of its entry when it is admitted.
    for (int i = 0; hasRoom && i < pendingBatches.size(); i++) {
      state.keepListsFor(pendingBatches.get(i).batch(), open, kept -> send(kept.toBytes(), true));
    }
    for (PendingBatch pending : pendingBatches) {
      Batch batch = pending.batch();
      try {
        boolean isNew;
        if (Fingerprint.namesSpans(batch.id())) {
          isNew = saveSpans(pending, entry, hasRoom, mayBeBehind, answers);
        } else {
          OpenWindows earlier = state.sessions().assignmentOf(batch.id(), batch.retryInfo());
          if (earlier != null && state.noteRetry(batch)) {
            retried.add(batch.id());
          }
          isNew = earlier == null;
          batch = isNew ? withItsList(batch, registered) : batch;
          OpenWindows assignment =
              earlier != null ? earlier : save(batch, entry, hasRoom, mayBeBehind);
          answers.add(() -> pending.answer().complete(assignment));
        }
        if (!isNew && (batch.size() > 0 || batch.spans().records() == 0)) {
          sealer.noteRepeat(batch);
        }
      } catch (Refusal refusal) {
        lacksMemory = refusal.reason() == Reason.MEMORY_FULL ? batch : lacksMemory;
        answers.add(() -> pending.answer().completeExceptionally(refusal));
      }
    }
    entry.finish();
    if (!retried.isEmpty() && hasRoom) {
      state.logRetries(retried, retries -> send(retries.toBytes(), false));
    }
    checkState(answers.size() == pendingBatches.size(), "each batch gets one answer");
    // Retries wait too: the entry that holds their first try may not be durable yet.
    term.afterAppends(
        () -> {
          inbox.answered(unanswered.removeFirst());
          answers.forEach(Runnable::run);
        });
    if (lacksMemory != null) {
      sealer.makeRoom(lacksMemory, open);
    }
  }

  /**
   * A new batch whose list cannot be used is withdrawn in the log. So no try of it is ever saved,
   * whichever lists a later owner knows, and its sender can encode the events again.
   */
  private Batch withItsList(Batch batch, RegionSieve registered) {
    if (batch.listId() == NameList.NO_ID) {
      return batch;
    }
    if (batch.size() == 0) {
      return batch.withoutEvents(batch.retryInfo(), batch.settledBelow());
    }
    NameList list = state.lists().find(batch.listId(), batch.limits().audience());
    Batch bound = list == null ? null : batch.withList(list);
    // The node that took the batch has seen only the regions that it spells.
    return bound != null && registered.failing(bound).isEmpty()
        ? bound
        : batch.withoutEvents(batch.retryInfo().asWithdrawal(), batch.settledBelow());
  }

  private List<PendingBatch> nextBatches() {
    if (taken.isEmpty()) {
      taken.addAll(spans.takeSearched());
      taken.addAll(inbox.takeAll());
    }
    List<PendingBatch> pendingBatches = new ArrayList<>(taken.size());
    for (int count = 0; count < SPANS_PER_STEP && !taken.isEmpty(); ) {
      PendingBatch pending = taken.remove();
      count += pending.batch().spans().size();
      if (spans.isReady(pending)) {
        pendingBatches.add(pending);
      }
    }
    if (!taken.isEmpty() && !stepScheduled) {
      stepScheduled = true;
      term.schedule(
          1,
          () -> {
            stepScheduled = false;
            nextStep.run();
          });
    }
    return pendingBatches;
  }

  /** Adds the batch's answer, and returns whether it had new spans. */
  private boolean saveSpans(
      PendingBatch pending,
      NextEntry entry,
      boolean hasRoom,
      boolean mayBeBehind,
      List<Runnable> answers) {
    OpenWindows open = entry.open;
    NewSpans judged = spans.judge(pending, open);
    Batch batch = judged.batch();
    Refusal rejection = judged.rejection();
    if (rejection != null) {
      checkTime(pending.batch(), open, mayBeBehind);
    }
    if (batch != null) {
      save(batch, entry, hasRoom, mayBeBehind);
    }
    answers.add(
        rejection == null
            ? () -> pending.answer().complete(OpenWindows.ALL)
            : () -> pending.answer().completeExceptionally(rejection));
    return batch != null;
  }

  /** All that can refuse the batch comes before it changes the group, and the log cannot. */
  private OpenWindows save(Batch batch, NextEntry entry, boolean hasRoom, boolean mayBeBehind) {
    Batch encoded = BatchItems.asLogged(batch, state.lists());
    entry.makeRoomFor(encoded);
    OpenWindows assignment = admit(batch, entry.open, hasRoom, mayBeBehind);
    if (Fingerprint.namesSpans(batch.id())) {
      spans.noteLogged(batch);
    }
    sealer.noteArrival(batch, entry.open, entry.beganMs);
    lists.note(batch);
    entry.add(encoded, BatchItems.bytesOf(batch));
    return assignment;
  }

  /**
   * Counts the spans that an owner of 0.5 has held. They may use the disks' reserve. Those that do
   * not fit stay held, and their window is said to lack them.
   */
  void countHeldSpansBelow(long window) {
    OpenWindows open = state.openWindows();
    List<Batch> due = state.spans().heldBelow(window, open);
    boolean fit =
        term.hasRoom() || due.stream().mapToLong(BatchItems::bytesOf).sum() <= term.fittingBytes();
    if (!fit || state.lostBelow() > state.oldestOpen()) {
      return;
    }
    NextEntry entry = new NextEntry(open);
    for (Batch batch : due) {
      try {
        admission.admit(batch, open);
      } catch (Refusal lacksMemory) {
        continue;
      }
      state.saved().add(batch, open, term.nextIndex());
      spans.noteLogged(batch);
      entry.add(batch, BatchItems.bytesOf(batch));
    }
    entry.finish();
  }

  /** Collects batches that were added to the sessions, and appends them when an entry is full. */
  private final class NextEntry {
    private final OpenWindows open;
    private List<Batch> batches = new ArrayList<>();
    private final long beganMs = context.timeMs();
    private int bytes;
    private int length;

    NextEntry(OpenWindows open) {
      this.open = open;
    }

    /** Before the batch is admitted, since spans are then told the index of their entry. */
    void makeRoomFor(Batch encoded) {
      if (length + BatchItems.lengthOf(encoded) > BatchItems.MAX_LENGTH) {
        finish();
      }
    }

    void add(Batch encoded, int countedBytes) {
      batches.add(encoded);
      length += BatchItems.lengthOf(encoded);
      bytes += countedBytes;
      if (bytes >= GroupEntry.FULL_BYTES) {
        finish();
      }
    }

    void finish() {
      if (!batches.isEmpty()) {
        append(batches, open);
        batches = new ArrayList<>();
        bytes = 0;
        length = 0;
      }
    }
  }

  /** What 0.5 decided is durable, and this adds nothing. */
  CompletableFuture<Arbitrate.Outcome> arbitrate(Batch batch) {
    return spans.arbitrate(batch).thenApply(Arbitrate.Outcome::new);
  }

  private void checkTime(Batch batch, OpenWindows open, boolean mayBeBehind) {
    if (mayBeBehind && layout.windowOf(batch.latestMs()) > open.newest()) {
      sealer.trouble().noteUnknownTime();
      throw Refusal.unavailable("this node has been paused, and cannot tell the time yet");
    }
  }

  private OpenWindows admit(Batch batch, OpenWindows open, boolean hasRoom, boolean mayBeBehind) {
    if (!hasRoom) {
      throw Refusal.unavailable("storage is full");
    }
    checkTime(batch, open, mayBeBehind);
    state.saved().checkRoom(batch, open);
    admission.admit(batch, open);
    return state.saved().add(batch, open, term.nextIndex());
  }

  private void append(List<Batch> batches, OpenWindows open) {
    checkState(open.oldest() >= state.oldestOpen(), "events were dated into a sealed window");
    lastEventsMs = loop.nowMs();
    term.noteEvents(batches.stream().mapToLong(Batch::size).sum());
    // A lone sender and a backlog would feel the wait. In a close, one batch is rarely alone.
    long sinceEndMs = context.timeMs() - layout.endOf(state.oldestOpen());
    boolean calm = sinceEndMs < 0 ? batches.size() > 1 : sinceEndMs < context.graceMs();
    state.append(batches, open, slowLimits.get(), entry -> send(entry.toBytes(), calm));
  }

  private void send(byte[] entry, boolean mayWait) {
    long nowMs = context.timeMs();
    boolean closing = nowMs >= layout.endOf(state.oldestOpen());
    long waitMs = closing ? FlushSchedule.closingWaitMs(nowMs) : FlushSchedule.entryWaitMs(nowMs);
    term.appendWithin(mayWait ? waitMs : 0, entry);
  }
}
