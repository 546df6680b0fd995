package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.ingest.credit.BatchAges;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.node.Core;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One session of a sender. It sends each batch to any node until it has an answer, so batches
 * overtake each other; and it sends some again afterwards, as if the answer had been lost.
 */
final class Source {
  static final int REMEMBERED = 1024;

  /** A random event is dated up to this long before it is sent. */
  private static final long LAG_MS = 100;

  private static final int SHORT_ROW_BYTES = 32;

  /** Hears of each try of a batch without a receipt. What it returns runs at that try's receipt. */
  Function<Host, Runnable> onTry = asked -> () -> {};

  private final Scheduler scheduler;
  private final Model model;
  private final Calls calls;
  private List<Host> hosts;
  private final Layout layout;
  private final String name;
  private final String session;
  private boolean saysWhatIsSettled;
  private final long clockErrorMs;
  // By sequence, when each was made.
  private final NavigableMap<Long, Long> unanswered = new TreeMap<>();
  private long nextSequence;
  private long highestSaved = -1;
  private long settledBelow;
  private long tries;
  private boolean reusesNumbers;
  private boolean labelled;
  private int tooLargeFrom = Integer.MAX_VALUE;
  private int buffered = Integer.MAX_VALUE;
  private long shortestRetryMs = 10;
  private long longestRetryMs = 2000;
  private boolean staysWithItsNode;
  private boolean waitsWhileHeld;
  private Host node;
  private @Nullable Supplier<Host> owner;
  private final Map<Core, BatchAges.Sender> links = new HashMap<>();
  private long strandedUntilMs;
  private long nextDelayMs;
  private long dropsUntilMs;
  private long backlog;
  private BooleanSupplier hasEnded = () -> false;
  private Runnable lastAgain = () -> {};
  private LongSupplier watermark = () -> Batch.NO_WATERMARK;

  Source(Simulation world, String name, String session, long clockErrorMs) {
    this.scheduler = world.scheduler;
    this.model = world.model;
    this.calls = world.calls;
    this.hosts = world.hosts;
    this.node = hosts.get(0);
    this.layout = world.plan.layout();
    this.name = name;
    this.session = session;
    this.saysWhatIsSettled = scheduler.chance(0.4);
    this.clockErrorMs = clockErrorMs;
  }

  boolean isAnsweredUpTo(long ms) {
    return unanswered.isEmpty() || unanswered.firstEntry().getValue() > ms;
  }

  /** Leaves sequences out, as a group sees it when most batches have nothing for it. */
  void skip(long sequences) {
    nextSequence += sequences;
  }

  /** As a client with a full buffer, it makes no batch meanwhile, and leaves a number unused. */
  void dropFor(long ms) {
    dropsUntilMs = scheduler.nowMs() + ms;
    skip(1);
  }

  /** From now on most of its random events have labels. */
  void sendLabels() {
    labelled = true;
  }

  void saysWhatIsSettled() {
    saysWhatIsSettled = true;
  }

  void neverSaysWhatIsSettled() {
    saysWhatIsSettled = false;
  }

  /** From now on it sends other events under some numbers that have their receipts. */
  void reuseNumbers() {
    reusesNumbers = true;
  }

  /** From now on a batch may be refused for its size, and so withdrawn, if none of it is saved. */
  void mayBeTooLarge() {
    mayBeTooLargeFrom(0);
  }

  /** The same, but only with at least so many events. */
  void mayBeTooLargeFrom(int events) {
    tooLargeFrom = events;
  }

  /** From now on it makes no new batch while this many are unanswered. */
  void bufferAtMost(int batches) {
    buffered = batches;
  }

  /** As a client does, it sends new batches to the node that last gave it a receipt. */
  void retryWithin(long ms) {
    staysWithItsNode = true;
    longestRetryMs = ms;
  }

  /**
   * As a patient client does, it waits at a node that has failed, and then uses only the others.
   */
  void strandAt(Host failed, long ms) {
    hosts = hosts.stream().filter(host -> !host.equals(failed)).toList();
    node = hosts.get(0);
    strandedUntilMs = scheduler.nowMs() + ms;
  }

  /** It then repeats no answered batch, which would show the cluster that it is still trying. */
  void endsWhen(BooleanSupplier condition) {
    hasEnded = condition;
  }

  void backOffFor(long ms) {
    shortestRetryMs = ms * 4 / 5;
    longestRetryMs = ms * 6 / 5;
  }

  void knowOnly(Host host) {
    hosts = List.of(host);
  }

  /** Its next batch takes this much longer, as when it waits for its regions to be registered. */
  void delayNextBatch(long ms) {
    nextDelayMs = ms;
  }

  /** As a client of a node that stays alive, it sends a batch again only after a refusal. */
  void waitWhileHeldAt(Host host) {
    hosts = List.of(host);
    waitsWhileHeld = true;
  }

  /** As a client does, it goes where its group is, waits there, and stamps its batches. */
  void follow(Supplier<Host> groupsOwner) {
    owner = groupsOwner;
    waitsWhileHeld = true;
  }

  /** From now on its batches have watermarks that are this far behind its clock. */
  void sendWatermarks(long lagMs) {
    watermark = () -> clockMs() - lagMs;
  }

  /** Likewise for its random events, and it ends each window with an empty batch. */
  void endEachWindow() {
    sendWatermarks(LAG_MS);
    long waitMs = layout.windowMs() - Math.floorMod(clockMs() - LAG_MS, layout.windowMs());
    scheduler.after(
        waitMs + scheduler.between(0, 30),
        () -> {
          send(List.of());
          endEachWindow();
        });
  }

  /** From now on its tries say that so many events wait behind them. */
  void stateBacklog(long events) {
    backlog = events;
  }

  long clockMs() {
    return scheduler.timeOfDayMs() + clockErrorMs;
  }

  void send(long size, long merchants) {
    send(
        size,
        () -> scheduler.chance(0.5) ? scheduler.upTo(merchants) : scheduler.between(1, merchants));
  }

  void sendEvenly(long size, long merchants) {
    send(size, () -> scheduler.between(1, merchants));
  }

  private void send(long size, LongSupplier merchant) {
    if (unanswered.size() >= buffered) {
      return;
    }
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      long timeMs = clockMs() - scheduler.between(0, LAG_MS);
      String name = "m" + merchant.getAsLong();
      String region = scheduler.pick(Regions.NAMES);
      long latencyUs = scheduler.upTo(10_000_000);
      events.add(
          new Event(timeMs, name, region, latencyUs, latencyUs % 11 == 0 || name.equals("m2")));
    }
    send(labelled ? events.stream().map(ViewJudge::described).toList() : events);
  }

  void send(List<Event> events) {
    if (unanswered.size() >= buffered || scheduler.nowMs() < dropsUntilMs) {
      return;
    }
    unanswered.put(nextSequence, scheduler.nowMs());
    BatchId id = new BatchId(name, session, nextSequence++);
    if (events.size() >= tooLargeFrom) {
      model.withdrawn.add(id);
    }
    Sent batch = model.send(id, events, watermark.getAsLong());
    lastAgain = () -> attempt(batch);
    if (nextDelayMs > 0) {
      scheduler.after(nextDelayMs, () -> persist(batch));
      nextDelayMs = 0;
    } else {
      persist(batch);
    }
  }

  void repeatTheLastBatch() {
    lastAgain.run();
  }

  private void persist(Sent batch) {
    if (scheduler.nowMs() < strandedUntilMs) {
      scheduler.after(strandedUntilMs - scheduler.nowMs(), () -> persist(batch));
    } else if (unanswered.containsKey(batch.id().sequence())) {
      attempt(batch);
      if (!waitsWhileHeld) {
        persistLater(batch);
      }
    }
  }

  private void persistLater(Sent batch) {
    scheduler.after(scheduler.between(shortestRetryMs, longestRetryMs), () -> persist(batch));
  }

  private void attempt(Sent batch) {
    long sequence = batch.id().sequence();
    if (saysWhatIsSettled && !unanswered.isEmpty()) {
      settledBelow = Math.max(settledBelow, unanswered.firstKey());
    }
    Batch bytes = encode(batch, Math.min(settledBelow, sequence));
    boolean wasSaved = batch.isSaved();
    boolean someWasSaved = Arrays.stream(batch.windows()).anyMatch(w -> w != Model.UNSAVED);
    boolean isNew = unanswered.getOrDefault(sequence, -1L) == scheduler.nowMs();
    Host asked =
        owner != null ? owner.get() : staysWithItsNode && isNew ? node : scheduler.pick(hosts);
    Runnable onReceipt = unanswered.containsKey(sequence) ? onTry.apply(asked) : () -> {};
    long patienceMs = waitsWhileHeld ? Credits.NO_DEADLINE : Port.PATIENCE_MS;
    long stampMs = unanswered.getOrDefault(sequence, scheduler.nowMs());
    Runnable ask =
        () ->
            calls.ask(
                asked,
                core ->
                    Port.save(
                        asked, core, bytes, patienceMs, credit -> noteAge(core, credit, stampMs)),
                receipt -> {
                  node = asked;
                  onReceipt.run();
                  received(batch, receipt, wasSaved);
                },
                refusal -> refused(batch, refusal, someWasSaved));
    if (owner == null) {
      ask.run();
    } else {
      scheduler.after(asked.passSockets(bytes.wireBytes()), ask);
    }
  }

  private void noteAge(Core core, Credit credit, long stampMs) {
    if (owner != null) {
      BatchAges.Sender link = links.computeIfAbsent(core, first -> new BatchAges.Sender());
      credit.noteAge(link, stampMs, scheduler.nowMs());
    }
  }

  /**
   * Two tries in three are in form 6, once every node takes that. Long names stay in rows, since
   * scenarios choose them for their bytes, and form 6 would spell them only once.
   */
  private Batch encode(Sent batch, long settled) {
    BatchBuilder builder = new BatchBuilder();
    batch.events().forEach(builder::add);
    boolean described = batch.events().stream().anyMatch(event -> !event.labels().isEmpty());
    boolean coded = tries++ % 3 > 0 && builder.eventBytes() <= SHORT_ROW_BYTES * builder.size();
    byte[] bytes =
        coded || described
            ? builder.toCoded(
                batch.id(), settled, Batch.NO_STAMP, Batch.NO_WATERMARK, NameList.NONE, null)
            : builder.toBytes(batch.id(), settled);
    return Batch.parse(bytes).withWatermark(batch.watermarkMs()).withBacklog(backlog);
  }

  private void received(Sent batch, Receipt receipt, boolean wasSaved) {
    scheduler.check(
        batch.isSaved() && receipt.equals(model.receiptOf(batch)),
        Promise.TRUE_RECEIPT,
        () -> batch.id() + " is in " + Arrays.toString(batch.windows()) + ", but " + receipt);
    long sequence = batch.id().sequence();
    if (wasSaved) {
      scheduler.reach(
          receipt.redated().isEmpty()
              ? Rare.RETRY_OF_A_SAVED_BATCH
              : Rare.RETRY_OF_A_REDATED_BATCH);
    } else if (sequence < highestSaved) {
      scheduler.reach(Rare.SAVED_AFTER_A_LATER_BATCH);
    }
    highestSaved = Math.max(highestSaved, sequence);
    unanswered.remove(sequence);
    if (!waitsWhileHeld && scheduler.chance(0.15)) {
      scheduler.after(scheduler.upTo(15_000), () -> repeat(batch));
    }
    if (reusesNumbers && scheduler.chance(0.15)) {
      scheduler.after(scheduler.upTo(15_000), () -> sendOtherEventsAs(batch));
    }
  }

  private void repeat(Sent batch) {
    if (!hasEnded.getAsBoolean()) {
      attempt(batch);
    }
  }

  /** The model objects if any is saved, also in a group for which the batch itself had none. */
  private void sendOtherEventsAs(Sent batch) {
    List<Event> events = new ArrayList<>(scheduler.chance(0.5) ? batch.events() : List.of());
    events.add(
        new Event(scheduler.timeOfDayMs(), "m" + scheduler.between(1, 99), "eu", 10_000_001));
    calls.askAny(
        core -> core.ingest().save(Batch.of(batch.id(), events)),
        receipt ->
            scheduler.check(
                false,
                Promise.TRUE_RECEIPT,
                () -> "other events as " + batch.id() + " get " + receipt),
        refusal -> {
          if (refusal.reason() == Reason.SEQUENCE_REUSED) {
            scheduler.reach(Rare.OTHER_EVENTS_REFUSED);
          }
        });
  }

  private void refused(Sent batch, Refusal refusal, boolean someWasSaved) {
    if (refusal.retryable()) {
      if (waitsWhileHeld) {
        persistLater(batch);
      }
      return;
    }
    long sequence = batch.id().sequence();
    if (batch.events().size() >= tooLargeFrom
        && Arrays.stream(batch.windows()).allMatch(w -> w == Model.UNSAVED)) {
      unanswered.remove(sequence);
      return;
    }
    if (refusal.status() == Refusal.INVALID || Batch.WITHDRAWN.equals(refusal.field())) {
      model.noteNeverSaved(batch);
    }
    if (refusal.detail().equals("the batch was withdrawn") && model.isBarred(batch.id())) {
      unanswered.remove(sequence);
      return;
    }
    boolean tooOld = refusal.status() == Refusal.TOO_OLD;
    scheduler.reach(tooOld ? Rare.TOO_OLD_TO_TELL : Rare.REGION_REFUSED);
    scheduler.check(
        tooOld
            ? sequence < Math.max(settledBelow, nextSequence - REMEMBERED)
            : refusal.status() == Refusal.INVALID && !someWasSaved,
        Promise.TRUE_RECEIPT,
        () -> batch.id() + " is refused with " + refusal.status() + ": " + refusal.detail());
    unanswered.remove(sequence);
  }
}
