package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.ClientProcess.Counts.onlySaved;
import static dev.magpie.cli.e2e.StubNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The part of the conformance suite for labels and amounts. See {@link ClientRulesIT}. */
class ClientLabelsIT {
  private static final Event BARE = new Event(1_799_000_000_000L, "m", "eu", 7);
  private static final List<String> UNITS = List.of("USD", "", "円", "é".repeat(64));

  @AutoClose private final StubNode node = new StubNode();
  private final SplittableRandom random = new SplittableRandom(7);
  private final List<Event> expected = new ArrayList<>();
  private volatile List<ListPiece> pieces = List.of();

  ClientLabelsIT() throws IOException {}

  private void serve(StubNode.Script script) throws IOException {
    node.serve(
        () ->
            new Reply.Greeting(
                StubNode.WINDOW_MS,
                List.of(),
                System.currentTimeMillis(),
                "ours",
                0,
                Batch.CODED_FORM),
        script);
  }

  private Reply save(Batch batch) {
    return new Reply.Saved(batch.id().sequence(), node.save(batch).receipt(), null, 0, 0, pieces);
  }

  private ClientProcess start(Language language, String commonLabels) throws IOException {
    ProcessBuilder command = ClientProcess.command(language, node.url(), "", 1_000_000, 0);
    command.environment().put("LABELS", commonLabels);
    return new ClientProcess(command);
  }

  private static Labels tupleOf(int rank) {
    return rank == 3
        ? Labels.NONE
        : Labels.of(
            Map.of(
                "endpoint",
                "/é/" + rank / 4,
                "status",
                "" + (200 + rank % 4),
                "v",
                "🐦".repeat(1 + 31 * (rank % 2))));
  }

  private List<Event> events(int count) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Amount amount =
          new Amount(
              random.nextLong(1L << random.nextInt(1, 49)),
              UNITS.get(random.nextInt(UNITS.size())));
      events.add(
          new Event(BARE.timeMs() + i, "m" + i % 5, "r" + i % 2, expected.size() + i)
              .describedBy(
                  tupleOf((int) Math.pow(700, random.nextDouble()) - 1),
                  random.nextBoolean() ? amount : null));
    }
    return events;
  }

  /** Returns the batches that took them, once they are saved. */
  private List<Batch> send(ClientProcess client, List<Event> events) throws IOException {
    int before = node.received.size();
    client.record(events);
    expected.addAll(events);
    assertAllSaved(client);
    return List.copyOf(node.received).stream().skip(before).filter(b -> b.size() > 0).toList();
  }

  private void assertAllSaved(ClientProcess client) throws IOException {
    assertThat(client.flush()).isEqualTo(onlySaved(expected.size()));
    assertThat(node.saved().stream().map(Event::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Event::toString).sorted().toList());
  }

  private NameList giveList(ClientProcess client) throws IOException {
    NameList list =
        NameList.of(
            1,
            List.of(),
            List.of("m0"),
            IntStream.range(0, 600).mapToObj(ClientLabelsIT::tupleOf).toList());
    node.lists.put(list.id(), list);
    pieces = IntStream.range(0, list.pieceCount()).mapToObj(list::piece).toList();
    send(client, events(1));
    pieces = List.of();
    return list;
  }

  @ParameterizedTest
  @EnumSource
  void theyArriveUnchangedAndInFewBytes(Language language) throws Exception {
    serve(this::save);
    try (ClientProcess client = start(language, "")) {
      assertAreCompact(send(client, events(400)), NameList.NONE);
      NameList list = giveList(client);
      assertAreCompact(send(client, events(400)), list);
      send(client, List.of(BARE.describedBy(Labels.NONE, new Amount(Amount.LIMIT - 1, ""))));
      assertThat(send(client, List.of(BARE))).noneMatch(Batch::isDescribed);
      assertThat(client.ignored()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anEventWithAnAbsurdTimeCostsNoOtherItsLabels(Language language) throws Exception {
    long farMs = Event.TIME_LIMIT_MS - 1;
    try (ClientProcess client = start(language, "")) {
      for (List<Long> times :
          List.of(List.of(1000 * BARE.timeMs()), List.of(farMs, -farMs, farMs - 1))) {
        node.turnAway();
        List<Event> events = events(50);
        times.forEach(timeMs -> events.add(new Event(timeMs, "far", "r0", 1)));
        client.record(events);
        expected.addAll(events);
        serve(this::save);

        assertAllSaved(client);
      }
      assertThat(client.ignored()).isZero();
    }
  }

  private static void assertAreCompact(List<Batch> batches, NameList list) {
    for (Batch batch : batches) {
      int best = CodedEvents.of(Batch.of(batch.id(), batch.events()), list).length();
      assertThat(Objects.requireNonNull(batch.coded()).length()).isLessThan(best * 105 / 100 + 8);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theySurviveARetiredListHalvingAndAWithdrawal(Language language) throws Exception {
    AtomicInteger withdrawals = new AtomicInteger();
    serve(this::save);
    try (ClientProcess client = start(language, "")) {
      NameList list = giveList(client);
      serve(
          batch -> {
            if (batch.listId() == list.id()) {
              return new Reply.Refused(batch.id().sequence(), Refusal.retiredList(), null);
            } else if (batch.size() > 8) {
              return refuse(batch, Refusal.TOO_LARGE, "events");
            } else if (batch.size() < 4) {
              return save(batch);
            }
            withdrawals.incrementAndGet();
            PartialReceipt partial =
                new PartialReceipt(
                    List.of(0, 1), node.save(batch, batch.events().subList(2, batch.size())));
            return new Reply.Refused(
                batch.id().sequence(), Refusal.conflict("in part").with(partial), null);
          });

      assertThat(send(client, events(200)))
          .anyMatch(batch -> batch.listId() == list.id())
          .anyMatch(batch -> batch.listId() != list.id() && batch.size() > 8);
      assertThat(withdrawals).hasPositiveValue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatIsBadIsCountedAndCostsNothingElse(Language language) throws Exception {
    Labels common = Labels.of(Map.of("version", "42", "zone", "a"));
    serve(this::save);
    try (ClientProcess client = start(language, "version #42 zone a")) {
      client.record(List.of(BARE));
      expected.add(BARE.describedBy(common, null));
      client.record("labelled", BARE, "", "", Map.of("zone", "b", "status", "#402"));
      expected.add(
          BARE.describedBy(Labels.of(Map.of("version", "42", "zone", "b", "status", "402")), null));
      assertThat(client.ignored()).isZero();

      // Each time, and not only until the client remembers these labels.
      for (int i = 0; i < 2; i++) {
        Map<String, String> bad =
            Map.of("Key", "x", "k".repeat(33), "x", "empty", "", "long", "é".repeat(65), "ok", "1");
        client.record("labelled", BARE, "5", "USD", bad);
        expected.add(
            BARE.describedBy(
                Labels.of(Map.of("version", "42", "zone", "a", "ok", "1")), new Amount(5, "USD")));
      }
      assertThat(client.ignored()).isEqualTo(8);

      Map<String, String> many = new HashMap<>();
      "hgfedcba".chars().forEach(key -> many.put(Character.toString(key), "x"));
      client.record("handle", BARE, "", "", many);
      many.keySet().removeAll(List.of("g", "h"));
      many.putAll(common.asMap());
      expected.add(BARE.describedBy(Labels.of(many), null));
      assertThat(client.ignored()).isEqualTo(10);

      client.record("labelled", BARE, "-1", "USD", Map.of());
      client.record("labelled", BARE, "" + Amount.LIMIT, "", Map.of());
      client.record("labelled", BARE, "1", "x".repeat(129), Map.of());
      IntStream.range(0, 3).forEach(i -> expected.add(BARE.describedBy(common, null)));

      assertAllSaved(client);
      assertThat(client.ignored()).isEqualTo(13);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aClusterThatIsNotFinalizedGetsTheEventsAndTheRestIsCountedOnce(Language language)
      throws Exception {
    try (ClientProcess client = start(language, "version 42 Bad x")) {
      for (int i = 0; i < 20; i++) {
        client.record("labelled", BARE, "5", "USD", Map.of("status", "200"));
        expected.add(BARE);
      }
      node.serve(
          batch ->
              batch.size() > 10 ? refuse(batch, Refusal.TOO_LARGE, "events") : node.save(batch));

      assertAllSaved(client);
      assertThat(client.ignored()).isEqualTo(20 * 4);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theLongestLabelsMakeNoBatchTooLarge(Language language) throws Exception {
    try (ClientProcess client = start(language, "")) {
      for (int i = 0; i < 2500; i++) {
        Map<String, String> labels = new HashMap<>();
        for (char key = 'a'; key <= 'h'; key++) {
          labels.put(Character.toString(key).repeat(32), "%0128d".formatted(i));
        }
        expected.add(BARE.describedBy(Labels.of(labels), new Amount(i, "%0128d".formatted(i))));
      }
      client.record(expected);
      // The stub cannot parse a batch that is too large, and would never answer.
      serve(this::save);

      assertAllSaved(client);
    }
  }
}
