package dev.magpie.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.SimulatedHost.Node;
import dev.magpie.client.SimulatedHost.State;
import dev.magpie.client.SimulatedHost.Stored;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Forms, lists of names and the interval that a node asks for, in simulated time. */
class EncodingTest {
  private static final int MERCHANTS = 3000;

  // A list is shared for as long as some client has it.
  private final List<Encoding> clients = new ArrayList<>();

  private static NameList list(long id, int firstMerchant) {
    List<String> names =
        IntStream.range(firstMerchant, MERCHANTS).mapToObj(EncodingTest::merchant).toList();
    return NameList.of(id, List.of("eu"), names, List.of());
  }

  private static String merchant(int number) {
    return "m" + Long.toString((number * 0x9E3779B97F4A7C15L) >>> 8, 36);
  }

  /** A client that is given node a, of two, and ten events out of order in every 10 ms. */
  private static final class World implements BatchListener {
    final SimulatedHost host = new SimulatedHost();
    final Node a = host.node("a");
    final Node b = host.node("b");
    final Outbox outbox = new Outbox(1 << 20);
    final SplittableRandom random;
    final List<Event> recorded = new ArrayList<>();
    final List<Event> toldSaved = new ArrayList<>();
    final Sender sender;
    int resent;

    World(long seed) {
      random = new SplittableRandom(seed);
      Settings settings =
          new Settings("s", BatchId.RAW + "x", List.of("a"), null, true, 100, 600, this);
      sender = new Sender(settings, host, outbox, random.split());
    }

    void offer(NameList list) {
      host.liveLists.put(list.id(), list);
      a.offered = list;
      b.offered = list;
    }

    /** Returns the batches with events that were saved meanwhile. */
    List<Stored> load(long durationMs) {
      long fromMs = host.nowMs();
      sender.advance();
      for (long ms = 0; ms < durationMs; ms += 10) {
        for (int i = 0; i < 10; i++) {
          long timeMs = Math.max(0, host.nowMs() - random.nextInt(9));
          String merchant = merchant(random.nextInt(MERCHANTS));
          recorded.add(new Event(timeMs, merchant, "eu", recorded.size()));
          outbox.add(host.nowMs(), timeMs, merchant, "eu", recorded.size() - 1, false);
        }
        host.run(10);
      }
      return host.stored.values().stream()
          .filter(stored -> stored.atMs() > fromMs && stored.batch().size() > 0)
          .toList();
    }

    @Override
    public void settled(SentBatch batch, Outcome outcome) {
      List<Event> events = batch.decode().events();
      assertThat(Batch.parse(batch.bytes()).events()).isEqualTo(events);
      if (outcome instanceof Outcome.Saved) {
        toldSaved.addAll(events);
      } else {
        resent++;
      }
    }

    void assertAllSavedOnce() {
      host.run(30_000);
      assertThat(
              host.stored.values().stream()
                  .flatMap(one -> one.batch().events().stream())
                  .sorted(BY_ORDER)
                  .toList())
          .isEqualTo(recorded);
      assertThat(toldSaved.stream().sorted(BY_ORDER).toList()).isEqualTo(recorded);
      assertThat(sender.stats().saved()).isEqualTo(recorded.size());
      assertThat(sender.stats().bufferedBytes()).isZero();
    }
  }

  private static final Comparator<Event> BY_ORDER = Comparator.comparingLong(Event::latencyUs);

  private static double bytesPerEvent(List<Stored> batches) {
    return (double) batches.stream().mapToInt(Stored::bytes).sum()
        / batches.stream().mapToInt(one -> one.batch().size()).sum();
  }

  @Test
  void aListIsUsedFromItsFirstPieceAndTheListenerSeesTheOrderOfRecording() {
    World world = new World(1);
    double without = bytesPerEvent(world.load(1_000));
    world.offer(list(7, 0));
    List<Stored> batches = world.load(1_000);

    assertThat(batches.stream().map(one -> one.batch().heldList()).distinct()).hasSize(4);
    assertThat(batches.stream().filter(one -> one.batch().listId() == 7)).hasSizeGreaterThan(7);
    assertThat(bytesPerEvent(world.load(1_000))).isLessThan(without / 2);
    world.assertAllSavedOnce();
    assertThat(world.toldSaved).isEqualTo(world.recorded);
  }

  @Test
  void theListOutlastsItsNode() {
    World world = new World(1);
    world.offer(list(7, 0));
    world.load(1_000);
    world.b.offered = NameList.NONE;
    world.host.kill("a");

    assertThat(world.load(2_000)).isNotEmpty().allMatch(one -> one.batch().listId() == 7);
    world.assertAllSavedOnce();
  }

  @Test
  void aSecondReceiptForABatchChangesNothing() {
    World world = new World(1);
    world.load(1_000);
    // The client leaves a, whose receipt then comes before that of b.
    world.a.saveMs = 700;
    world.b.saveMs = 200;
    world.load(3_000);

    assertThat(world.a.batches + world.b.batches).isGreaterThan(world.host.stored.size());
    world.assertAllSavedOnce();
  }

  @Test
  void aNewListReplacesTheOldOneWithoutARefusal() {
    World world = new World(1);
    world.offer(list(7, 0));
    world.load(1_000);
    world.offer(list(8, 5));
    world.load(300);
    world.host.liveLists.remove(7L);

    assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().listId() == 8);
    world.assertAllSavedOnce();
    assertThat(world.resent).isZero();
  }

  @Test
  void batchesWithARetiredListGoAgainAndSavedOnesDoNot() {
    for (long seed = 0; seed < 10; seed++) {
      World world = new World(seed);
      world.offer(list(7, 0));
      world.load(1_000);
      // So that some batches are saved and have no receipt, and others are not saved.
      world.a.saveMs = 300;
      world.load(250);
      world.a.state = State.PAUSED;
      world.load(250);
      world.host.liveLists.remove(7L);
      world.load(1_000);
      int resent = world.resent;

      // The nodes go on offering it.
      assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().listId() == 0);
      assertThat(world.resent).isPositive().isEqualTo(resent);

      // So it was refused only for a region, which is now allowed again.
      world.offer(list(7, 0));
      world.load(4_000);
      assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().listId() == 7);
      world.assertAllSavedOnce();
    }
  }

  @Test
  void eachNodeGetsTheFormThatItOffersAndARetryKeepsItsOwn() {
    World world = new World(1);
    world.a.form = Batch.CODED_FORM - 1;
    world.b.form = Batch.CODED_FORM - 1;
    assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().coded() == null);

    world.a.form = Batch.CODED_FORM;
    world.host.raiseGeneration("a");
    world.host.raiseGeneration("b");
    world.load(100);
    assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().coded() != null);

    world.a.state = State.PAUSED;
    world.load(1_000);
    assertThat(world.load(1_000)).isNotEmpty().allMatch(one -> one.batch().coded() == null);
    world.b.form = Batch.CODED_FORM;
    world.assertAllSavedOnce();
  }

  @Test
  void aFleetFollowsTheIntervalThatItIsAskedForAndStaysSpreadOut() {
    int[] byPhase = new int[4];
    for (long seed = 0; seed < 40; seed++) {
      World world = new World(seed);
      world.a.wishedIntervalMs = 800;
      world.load(1_000);
      List<Stored> batches = world.load(4_000);
      byPhase[(int) (batches.get(0).atMs() % 800 / 200)]++;
      world.a.wishedIntervalMs = 0;
      // A receipt must tell it, and the cut after that is already set.
      world.load(1_700);

      assertThat(batches.size()).isBetween(5, 6);
      assertThat(world.load(1_000).size()).isBetween(9, 11);
      world.a.wishedIntervalMs = Integer.MAX_VALUE;
      assertThat(world.load(2_400)).anyMatch(one -> one.atMs() / 100 == 100);
    }
    assertThat(IntStream.of(byPhase)).allMatch(clients -> clients >= 4);
  }

  private NameList listAfter(ListPiece... pieces) {
    Encoding encoding = new Encoding();
    clients.add(encoding);
    encoding.learnForm(Batch.CODED_FORM);
    for (ListPiece piece : pieces) {
      encoding.take(List.of(piece));
    }
    BatchBuilder events = new BatchBuilder();
    events.add(new Event(0, "m", "eu", 0));
    return encoding.listFor(events);
  }

  @Test
  void clientsShareOnlyWhatEachWasGiven() {
    NameList given = list(11, 0);
    NameList namesake = list(11, 1);
    NameList first = listAfter(given.piece(0), given.piece(1), given.piece(2));

    assertThat(first).isEqualTo(given);
    assertThat(listAfter(given.piece(0), given.piece(1), given.piece(2))).isSameAs(first);
    assertThat(listAfter(given.piece(0), given.piece(1)).pieceCount()).isOne();
    assertThat(listAfter(namesake.piece(0), given.piece(1)).merchant(0)).isEqualTo(merchant(1));
    assertThat(listAfter(given.piece(0), namesake.piece(1), given.piece(2)).piece(1))
        .isEqualTo(namesake.piece(1));
    assertThat(clients).hasSize(5);
  }

  @Test
  void piecesThatAreOutOfTurnOrMalformedAreIgnored() {
    NameList given = list(12, 0);

    assertThat(listAfter(given.piece(1))).isEqualTo(NameList.NONE);
    assertThat(listAfter(given.piece(0), given.piece(0), given.piece(2), list(13, 0).piece(1)))
        .isEqualTo(NameList.NONE.with(given.piece(0)));
    assertThat(listAfter(new ListPiece(14, 0, 1, new byte[] {9}))).isEqualTo(NameList.NONE);
  }
}
