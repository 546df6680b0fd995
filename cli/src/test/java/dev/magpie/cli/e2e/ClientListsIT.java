package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.ClientProcess.Counts.onlySaved;
import static dev.magpie.cli.e2e.Eventually.eventually;
import static dev.magpie.cli.e2e.StubNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The part of the conformance suite for a node that offers form 6. See {@link ClientRulesIT}. */
class ClientListsIT {
  private static final long TIME_MS = 1_799_000_000_000L;

  private static final IntFunction<String> IDS = ClientListsIT::idOf;

  /** Each takes another way through the packing of names. */
  private static final List<IntFunction<String>> NAMINGS =
      List.of(
          IDS,
          Integer::toString,
          rank -> "m".repeat(1 + rank % 118) + rank,
          // Their shared prefix ends within a character.
          rank -> "東" + (char) (0x400 + rank % 60) + "🐦".repeat(rank % 3) + rank,
          rank -> "a-long-shared-prefix/" + Integer.toHexString(rank));

  @AutoClose private final StubNode node = new StubNode();
  private final SplittableRandom random = new SplittableRandom(6);
  private final List<Event> recorded = new ArrayList<>();

  // What the node's next receipts say.
  private volatile List<ListPiece> pieces = List.of();
  private volatile int intervalMs;

  ClientListsIT() throws IOException {}

  private static String idOf(int rank) {
    return "acct_" + HexFormat.of().toHexDigits(rank * 0x9E3779B97F4A7C15L);
  }

  private static Reply.Greeting offer(long windowMs) {
    return new Reply.Greeting(
        windowMs, List.of(), System.currentTimeMillis(), "ours", 0, Batch.CODED_FORM);
  }

  private void serve(StubNode.Script script) throws IOException {
    node.serve(() -> offer(StubNode.WINDOW_MS), script);
  }

  private Reply save(Batch batch) {
    return new Reply.Saved(
        batch.id().sequence(), node.save(batch).receipt(), null, 0, intervalMs, pieces);
  }

  private NameList listOf(long id, IntFunction<String> naming, int size) {
    NameList list =
        NameList.of(
            id,
            List.of("r1", "r0", "r3"),
            IntStream.range(0, size).mapToObj(naming).toList(),
            List.of(Labels.of(Map.of("endpoint", "/refunds", "status", "402")), Labels.NONE));
    node.lists.put(id, list);
    return list;
  }

  private static List<ListPiece> piecesOf(NameList list) {
    return IntStream.range(0, list.pieceCount()).mapToObj(list::piece).toList();
  }

  /** Small ones are far more frequent. */
  private int rankBelow(int limit) {
    return (int) Math.pow(limit + 1.0, random.nextDouble()) - 1;
  }

  private List<Event> events(int count, IntFunction<String> naming, int leastStepMs) {
    List<Event> events = new ArrayList<>();
    for (long timeMs = TIME_MS; events.size() < count; timeMs += random.nextInt(leastStepMs, 5)) {
      String merchant = naming.apply(rankBelow(100_000));
      long latencyUs = 500L + rankBelow(1_000_000);
      events.add(
          new Event(timeMs, merchant, "r" + rankBelow(6), latencyUs, random.nextInt(30) == 0));
    }
    return events;
  }

  /** Returns the batches that took them, once all events so far are saved. */
  private List<Batch> send(ClientProcess client, List<Event> events) throws IOException {
    int before = node.received.size();
    client.record(events);
    recorded.addAll(events);
    assertThat(client.flush()).isEqualTo(onlySaved(recorded.size()));
    assertThat(node.saved().stream().map(Event::toString).sorted())
        .containsExactlyElementsOf(recorded.stream().map(Event::toString).sorted().toList());
    return List.copyOf(node.received).stream().skip(before).filter(b -> b.size() > 0).toList();
  }

  /** Gives the client these pieces in a receipt, and returns its next batch. */
  private Batch give(ClientProcess client, List<ListPiece> given) throws IOException {
    pieces = given;
    send(client, events(1, IDS, 0));
    pieces = List.of();
    return send(client, events(1, IDS, 0)).get(0);
  }

  @ParameterizedTest
  @EnumSource
  void eachBatchStatesTheEventsThatWaitBehindItOrWereDropped(Language language) throws Exception {
    try (ClientProcess client =
        new ClientProcess(ClientProcess.command(language, node.url(), "", 50, 0))) {
      for (int i = 0; i < 300; i++) {
        client.record("acct", "eu", i, false);
      }
      serve(this::save);
      assertThat(client.flush().dropped()).isGreaterThan(100);
      client.record("acct", "eu", 1, false);
      client.flush();
      client.record("acct", "eu", 2, false);
      client.flush();

      List<Batch> batches = node.received.stream().filter(batch -> batch.size() > 0).toList();
      assertThat(batches.get(0).size() + batches.get(0).retryInfo().backlog()).isEqualTo(300);
      assertThat(batches.get(batches.size() - 1).retryInfo().backlog()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyKindOfEventArrivesUnchangedAndInFewBytes(Language language) throws Exception {
    serve(this::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      NameList list = NameList.NONE;
      long id = -3;
      for (IntFunction<String> naming : NAMINGS) {
        // The list of the naming before is wholly stale.
        assertAreCompact(send(client, events(400, naming, 0)), list);
        list = listOf(id--, naming, naming.equals(IDS) ? NameList.MAX_MERCHANTS : 2500);
        assertThat(give(client, piecesOf(list)).heldList()).isEqualTo(list.progress());
        assertAreCompact(send(client, events(400, naming, 0)), list);
        assertAreCompact(send(client, events(400, naming, -4)), list);
      }
      long farthestMs = Event.TIME_LIMIT_MS - 1;
      for (long farMs : new long[] {1L << 49, farthestMs}) {
        send(
            client,
            List.of(
                new Event(farMs, "m".repeat(128), "é".repeat(64), Event.LATENCY_LIMIT_US - 1),
                new Event(1 - farMs, "🐦".repeat(32), "東京", 0, true),
                new Event(-farMs, " \0\"\\", "r0", 128),
                new Event(0, "a", "東京", 1L << 32)));
      }
    }
  }

  /** A client may choose otherwise than {@link BatchBuilder}, but must not take many more bytes. */
  private static void assertAreCompact(List<Batch> batches, NameList list) {
    for (Batch batch : batches) {
      assertThat(batch.listId()).isEqualTo(list.id());
      int best = CodedEvents.of(Batch.of(batch.id(), batch.events()), list).length();
      assertThat(Objects.requireNonNull(batch.coded()).length()).isLessThan(best * 105 / 100 + 8);
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyAPieceThatContinuesTheListOrBeginsAnotherIsTaken(Language language) throws Exception {
    NameList list = listOf(1, IDS, 4000);
    NameList other = listOf(2, rank -> IDS.apply(3999 - rank), 4000);
    NameList empty = NameList.of(3, List.of(), List.of(), List.of());
    node.lists.put(empty.id(), empty);
    serve(this::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      assertThat(give(client, List.of(list.piece(1))).heldList()).isEqualTo(ListProgress.NONE);
      assertThat(give(client, piecesOf(list).subList(0, 2)).heldList())
          .isEqualTo(new ListProgress(1, 2));
      for (ListPiece stray : List.of(list.piece(0), list.piece(1), list.piece(3), other.piece(2))) {
        assertThat(give(client, List.of(stray)).heldList()).isEqualTo(new ListProgress(1, 2));
      }
      assertThat(send(client, events(300, IDS, 0))).allMatch(batch -> batch.listId() == 1);

      assertThat(give(client, List.of(other.piece(0))).heldList())
          .isEqualTo(new ListProgress(2, 1));
      assertThat(send(client, events(300, IDS, 0))).allMatch(batch -> batch.listId() == 2);

      assertThat(give(client, piecesOf(empty)).heldList()).isEqualTo(empty.progress());
      int before = node.received.size();
      eventually(() -> assertThat(node.received).hasSizeGreaterThan(before));
      assertThat(node.received.get(before).heldList()).isEqualTo(empty.progress());
    }
  }

  @ParameterizedTest
  @EnumSource
  void eventsWhoseListIsRetiredGoAgainUnderANewNumberEvenAfterARetry(Language language)
      throws Exception {
    NameList list = listOf(1, IDS, 100);
    AtomicInteger tries = new AtomicInteger();
    serve(this::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      give(client, piecesOf(list));
      List<Event> events = events(50, IDS, -4);
      serve(
          batch -> {
            if (batch.listId() != list.id()) {
              return save(batch);
            } else if (batch.size() > 0 && tries.incrementAndGet() == 1) {
              throw new IOException();
            }
            return new Reply.Refused(batch.id().sequence(), Refusal.retiredList(), null);
          });

      List<Batch> batches = send(client, events);

      Batch last = batches.get(batches.size() - 1);
      assertThat(tries).hasValueGreaterThan(1);
      assertThat(last.listId()).isEqualTo(NameList.NO_ID);
      assertThat(last.heldList()).isEqualTo(ListProgress.NONE);
      assertThat(batches.stream().filter(b -> b.listId() == list.id()).map(Batch::id))
          .doesNotContain(last.id());
      assertThat(batches.stream().filter(b -> b.listId() == NameList.NO_ID).map(Batch::events))
          .contains(batches.get(0).events());
      // A node may not have heard of the retirement yet.
      assertThat(give(client, piecesOf(list)).heldList()).isEqualTo(ListProgress.NONE);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRetryKeepsItsBytesWhateverTheNextGreetingOffers(Language language) throws Exception {
    for (boolean firstOffers : new boolean[] {false, true}) {
      node.turnAway();
      int before = node.received.size();
      try (ClientProcess client = new ClientProcess(language, node.url())) {
        client.record(events(20, IDS, 0));
        AtomicInteger tries = new AtomicInteger();
        node.serve(
            () ->
                (tries.get() == 0) == firstOffers
                    ? offer(StubNode.WINDOW_MS)
                    : StubNode.greeting("ours", 0),
            batch ->
                batch.size() > 0 && tries.incrementAndGet() < 3
                    ? refuse(batch, Refusal.UNAVAILABLE, null)
                    : save(batch));

        assertThat(client.flush()).isEqualTo(onlySaved(20));

        List<Batch> sent =
            List.copyOf(node.received).stream().skip(before).filter(b -> b.size() > 0).toList();
        BatchId first = sent.get(0).id();
        assertThat(sent.stream().filter(batch -> batch.id().equals(first)).map(Batch::bytes))
            .hasSizeGreaterThan(1)
            .containsOnly(sent.get(0).bytes());
        assertThat(sent.get(0).coded() != null).isEqualTo(firstOffers);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnEventsAreThoseThatTheRefusalNames(Language language) throws Exception {
    List<Event> events = events(30, IDS, -40);
    AtomicInteger tries = new AtomicInteger();
    serve(
        batch -> {
          if (batch.size() < 2 || tries.incrementAndGet() > 1) {
            return save(batch);
          }
          List<Event> odd =
              IntStream.range(0, batch.size() / 2)
                  .mapToObj(i -> batch.events().get(2 * i + 1))
                  .toList();
          List<Integer> even =
              IntStream.range(0, batch.size()).filter(i -> i % 2 == 0).boxed().toList();
          PartialReceipt partial = new PartialReceipt(even, node.save(batch, odd));
          return new Reply.Refused(
              batch.id().sequence(), Refusal.conflict("in part").with(partial), null);
        });
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      assertThat(send(client, events)).hasSizeGreaterThan(1).allMatch(b -> b.coded() != null);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theIntervalThatANodeAsksForHoldsUntilAReceiptAsksForNone(Language language)
      throws Exception {
    // No window ends during the test.
    node.serve(() -> offer(10 * TIME_MS), this::save);
    try (ClientProcess client = new ClientProcess(language, node.url())) {
      intervalMs = 2000;
      send(client, events(1, IDS, 0));
      assertThat(batchesEachSecond(client)).isLessThan(1.0);
      intervalMs = 0;
      client.record("acct", "r0", 1, false);
      client.flush();
      assertThat(batchesEachSecond(client)).isGreaterThan(1.0);
    }
  }

  /** Of those that go by themselves, while events keep coming. */
  private double batchesEachSecond(ClientProcess client) throws Exception {
    int before = node.received.size();
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < 5_000_000_000L) {
      client.record("acct", "r0", 1, false);
      Thread.sleep(20);
    }
    return (node.received.size() - before) * 1e9 / (System.nanoTime() - startNs);
  }
}
