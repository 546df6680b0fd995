package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.group.lists.ListFeed;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A session that takes lists as the clients do, and judges each piece that it is given. All share a
 * source and the name of a token, and each try goes to any node. Its merchants begin with its
 * audience.
 */
final class ListedSender {
  static final String SOURCE = "listed";

  private static final long INTERVAL_MS = 100;
  private static final long RETRY_MS = 700;

  private record Answer(Receipt receipt, NameList offered) {}

  final String audience;
  NameList list = NameList.NONE;
  LongSupplier merchants;
  int eventsInBatch = 130;
  String homeRegion = "eu";
  boolean takesPieces = true;
  boolean dropsWithdrawn;
  int savedWithList;
  int sentAgain;

  private final Simulation world;
  private final Scheduler scheduler;
  private final String session;
  private final ListFeed feed = new ListFeed();
  private final Set<BatchId> unanswered = new HashSet<>();
  private long nextSequence;
  private long retiredId;

  ListedSender(Simulation world, String audience, int number) {
    this.world = world;
    this.scheduler = world.scheduler;
    this.audience = audience;
    this.session = BatchId.RAW + audience + number;
    shiftTo(0);
    scheduler.after(scheduler.between(1, INTERVAL_MS), this::record);
  }

  /** From now on it has thirty merchants, from this one on. */
  void shiftTo(long first) {
    merchants = () -> first + scheduler.between(0, 29);
  }

  boolean isAnswered() {
    return unanswered.isEmpty();
  }

  private void record() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < eventsInBatch; i++) {
      long timeMs = scheduler.timeOfDayMs() - scheduler.between(0, INTERVAL_MS);
      String merchant = audience + "-" + merchants.getAsLong();
      String region = i % 9 == 0 ? "near-" + audience : homeRegion;
      events.add(new Event(timeMs, merchant, region, scheduler.upTo(1_000_000), i % 50 == 0));
    }
    if (!events.isEmpty()) {
      send(events);
    }
    scheduler.after(INTERVAL_MS, this::record);
  }

  private void send(List<Event> events) {
    BatchId id = new BatchId(SOURCE, session, nextSequence++);
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);
    byte[] bytes =
        builder.toCoded(id, 0, scheduler.timeOfDayMs(), Batch.NO_WATERMARK, list, list.progress());
    Batch batch = Batch.parse(bytes).sentWith("fleet", TokenLimits.NONE.withAudience(audience));
    if (list.id() != NameList.NO_ID) {
      world.model.withdrawn.add(id);
    }
    unanswered.add(id);
    persist(world.model.send(id, events), batch, list.progress());
  }

  private void persist(Sent sent, Batch batch, ListProgress held) {
    if (unanswered.contains(sent.id())) {
      attempt(sent, batch, held);
      scheduler.after(RETRY_MS, () -> persist(sent, batch, held));
    }
  }

  private void attempt(Sent sent, Batch batch, ListProgress held) {
    Host host = scheduler.pick(world.hosts);
    world.calls.ask(
        host,
        core ->
            Port.save(host, core, batch, Port.PATIENCE_MS)
                .thenApply(
                    receipt -> new Answer(receipt, core.lists().offeredTo(SOURCE, audience))),
        answer -> {
          scheduler.check(
              sent.isSaved() && answer.receipt.equals(world.model.receiptOf(sent)),
              Promise.TRUE_RECEIPT,
              () -> sent.id() + " gets " + answer.receipt);
          feed.piecesFor(answer.offered, held, batch.bytes().length).forEach(this::take);
          if (unanswered.remove(sent.id())) {
            savedWithList += batch.listId() == NameList.NO_ID ? 0 : 1;
            repeatLater(sent, batch, held);
          }
        },
        refusal -> refused(sent, batch, held, refusal));
  }

  /** As if the answer had been lost, and perhaps for longer than the list lives. */
  private void repeatLater(Sent sent, Batch batch, ListProgress held) {
    if (scheduler.chance(0.2)) {
      scheduler.after(scheduler.between(0, 6000), () -> attempt(sent, batch, held));
    }
  }

  private void refused(Sent sent, Batch batch, ListProgress held, Refusal refusal) {
    if (refusal.retryable()) {
      return;
    }
    scheduler.check(
        Batch.WITHDRAWN_LIST.equals(refusal.field())
            && Arrays.stream(sent.windows()).allMatch(window -> window == Model.UNSAVED),
        Promise.TRUE_RECEIPT,
        () -> sent.id() + " is refused: " + refusal.detail());
    world.model.noteNeverSaved(sent);
    if (unanswered.remove(sent.id()) && !dropsWithdrawn) {
      retiredId = batch.listId();
      list = list.id() == retiredId ? NameList.NONE : list;
      sentAgain++;
      send(sent.events());
      repeatLater(sent, batch, held);
    }
  }

  private void take(ListPiece piece) {
    scheduler.check(
        world.model.listsEver.contains(piece.listId()),
        Promise.OWN_LISTS,
        () -> piece + " is offered before it is durable");
    NameList prefix = piece.listId() == list.id() ? list : NameList.NONE;
    if (!prefix.isContinuedBy(piece)) {
      return;
    }
    NameList given = prefix.with(piece);
    scheduler.check(
        IntStream.range(0, given.merchantCount())
                .allMatch(rank -> given.merchant(rank).startsWith(audience + "-"))
            && List.of(homeRegion, "near-" + audience).containsAll(given.regions()),
        Promise.OWN_LISTS,
        () -> audience + " is told of others' names in " + piece);
    list = takesPieces && given.id() != retiredId ? given : list;
  }
}
