package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.server.Context;
import dev.magpie.server.group.lists.ListShelf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The life of lists of names. The model decodes the log by itself and judges every result, replay
 * and query, and each {@link ListedSender} judges its pieces. Events are kept for two seconds, so
 * the entry that first stated a list is soon trimmed.
 */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ListScenariosTest {
  private static final long WINDOW_MS = 1000;
  private static final Layout LAYOUT = new Layout(WINDOW_MS, 4, 2, 2);
  private static final int GROUP = LAYOUT.groupOf(LAYOUT.rowStartOf(ListedSender.SOURCE));
  private static final String LOG = Context.groupLog(GROUP);

  enum Step {
    SAMPLED,
    APPENDED,
    DURABLE,
    FIRST_TAKEN,
    REPLACED,
    OLD_RETIRED,
    LAST_RETIRED
  }

  enum Fault {
    CRASH,
    PAUSE,
    CUT,
    HAND_OVER,
    RESTART_OF_ALL
  }

  private static final class World {
    final Simulation sim;
    final Scheduler scheduler;
    final List<ListedSender> senders = new ArrayList<>();

    World(long seed) {
      ClusterSettings settings = new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 2000);
      sim = Scenario.settled(seed, new Plan(3, 3, settings, 600_000));
      scheduler = sim.scheduler;
    }

    /** Two senders, which together have enough events for a list. */
    List<ListedSender> addAudience(String name) {
      List<ListedSender> pair =
          List.of(new ListedSender(sim, name, 0), new ListedSender(sim, name, 1));
      senders.addAll(pair);
      return pair;
    }

    List<NameList> live() {
      return sim.model.listsFor(ListedSender.SOURCE);
    }

    boolean allHave(String merchant) {
      return senders.stream().allMatch(sender -> has(sender.list, sender.audience + merchant));
    }

    void await(String what, int windows, BooleanSupplier condition) {
      for (long ms = 0; ms < windows * WINDOW_MS && !condition.getAsBoolean(); ms++) {
        scheduler.runFor(1);
      }
      assertThat(condition.getAsBoolean()).as(what).isTrue();
    }

    List<ListShelf.Offer> offersOf(Host owner) {
      List<ListShelf.Offers> answers = new ArrayList<>();
      ListShelf.Query query = new ListShelf.Query(GROUP, List.of());
      sim.calls.ask(
          owner, core -> core.context().askOwner(LOG, query, 500), answers::add, refusal -> {});
      await("the owner answers", 1, () -> !answers.isEmpty());
      return answers.get(0).offers();
    }

    void flood() {
      senders.forEach(sender -> sender.merchants = () -> scheduler.between(1000, 1L << 50));
    }

    void strike(Fault fault) {
      Host owner = sim.ownerOf(LOG);
      switch (fault) {
        case CRASH -> owner.crash();
        case PAUSE -> owner.paused.lastFor(2000);
        case CUT -> {
          sim.cutFromPeers(owner, 2000);
          owner.noLogs.lastFor(2000);
        }
        case HAND_OVER -> sim.stop(owner, () -> sim.start(owner));
        case RESTART_OF_ALL -> sim.hosts.forEach(Host::crash);
      }
      scheduler.after(1000, () -> sim.hosts.forEach(sim::start));
    }

    void finish() {
      senders.forEach(sender -> sender.eventsInBatch = 0);
      await("all is answered", 20, () -> senders.stream().allMatch(ListedSender::isAnswered));
      sim.demandRecovery();
    }
  }

  private static boolean has(NameList list, String merchant) {
    byte[] name = merchant.getBytes(UTF_8);
    return list.find(name, 0, name.length) >= 0;
  }

  static Stream<Arguments> stepsAndFaults() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(step, fault)));
  }

  @ParameterizedTest
  @MethodSource("stepsAndFaults")
  void aFaultAtAnyStepCostsNoEventAndListsComeBack(Step step, Fault fault) {
    World world =
        new World(
            10L * List.of(Step.values()).indexOf(step) + List.of(Fault.values()).indexOf(fault));
    List<ListedSender> first = world.addAudience("a");
    world.addAudience("b");
    liveUntil(step, world, first);
    world.strike(fault);
    world.scheduler.runFor(3 * WINDOW_MS);

    world.senders.forEach(sender -> sender.takesPieces = true);
    world.senders.forEach(sender -> sender.shiftTo(200));
    world.await("all have a list of the present merchants", 40, () -> world.allHave("-200"));
    world.await("older lists are retired", 10, () -> world.live().size() == 2);
    world.senders.forEach(sender -> sender.savedWithList = 0);
    world.scheduler.runFor(WINDOW_MS);
    world.finish();
    assertThat(world.senders).allMatch(sender -> sender.savedWithList > 0);
  }

  private static void liveUntil(Step step, World world, List<ListedSender> first) {
    if (step == Step.SAMPLED) {
      world.scheduler.runFor(world.scheduler.between(WINDOW_MS, 2 * WINDOW_MS));
      return;
    }
    if (step == Step.APPENDED) {
      Host owner = world.sim.ownerOf(LOG);
      world.await("a list is appended", 6, () -> owner.listsAppended > 0);
      assertThat(world.live()).isEmpty();
      return;
    }
    world.await("a list is durable", 6, () -> !world.live().isEmpty());
    if (step == Step.DURABLE) {
      return;
    }
    world.await("one has it", 3, () -> world.senders.stream().anyMatch(one -> one.list.id() != 0));
    if (step == Step.FIRST_TAKEN) {
      return;
    }
    world.await("all have theirs", 8, () -> world.allHave("-0"));
    if (step == Step.LAST_RETIRED) {
      world.flood();
      world.await("a useless list is retired", 8, () -> world.live().size() < 2);
      return;
    }
    first.forEach(sender -> sender.shiftTo(100));
    world.await("a second version is durable", 8, () -> world.live().size() == 3);
    if (step == Step.OLD_RETIRED) {
      // This one sleeps through the change, and wakes with the old list.
      first.get(0).takesPieces = false;
      first.get(0).eventsInBatch = 0;
      first.get(1).eventsInBatch *= 2;
      world.await("the first is retired", 6, () -> world.live().size() == 2);
      first.get(0).eventsInBatch = first.get(1).eventsInBatch;
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void listsThatKeepChangingSurviveRandomFaults(long seed) {
    World world = new World(100 + seed);
    world.addAudience("a");
    world.await("all have a list", 8, () -> world.allHave("-0"));
    for (long ms = 0; ms < 15_000; ms += 5000) {
      long first = 100 + ms;
      world.scheduler.after(ms, () -> world.senders.forEach(sender -> sender.shiftTo(first)));
    }
    // It keeps to its first list until that is retired.
    world.senders.get(0).takesPieces = false;
    new Nemesis(world.sim).rage(15_000);
    world.finish();
  }

  @Test
  void aShiftBetweenTheSampleAndItsTestDelaysTheListOnlyBriefly() {
    for (long shiftMs = 1500; shiftMs <= 3000; shiftMs += 250) {
      World world = new World(6);
      world.addAudience("a");
      world.scheduler.runFor(shiftMs);
      world.senders.forEach(sender -> sender.shiftTo(100));
      world.await("all have a list", 6, () -> world.allHave("-100"));
    }
  }

  @Test
  void anOwnerOffersAListOnlyOnceItIsDurable() {
    World world = new World(8);
    world.addAudience("a");
    Host owner = world.sim.ownerOf(LOG);
    owner.logDelayMs = 100;
    owner.slowLogs.lastFor(6 * WINDOW_MS);
    world.await("a list is appended", 6, () -> owner.listsAppended > 0);

    assertThat(world.offersOf(owner)).isEmpty();
    assertThat(world.live()).isEmpty();
    world.scheduler.runFor(WINDOW_MS / 2);
    assertThat(world.offersOf(owner)).hasSize(1);
  }

  @Test
  void aSteadyAudienceHasOneListSoonAndKeepsItThroughTakeovers() {
    World world = new World(1);
    world.addAudience("a");
    // Its first 2,000 events take most of a window, and nodes ask once a second.
    world.await("all have a list", 6, () -> world.allHave("-0"));
    for (Fault fault : Fault.values()) {
      world.strike(fault);
      world.scheduler.runFor(10 * WINDOW_MS);
    }

    assertThat(world.sim.model.listsEver).hasSize(1);
    assertThat(world.live()).hasSize(1);
    assertThat(world.senders).allMatch(sender -> sender.sentAgain == 0);
    world.finish();
  }

  @Test
  void aFloodGetsNoListThoughItsKeysComeInBursts() {
    World world = new World(2);
    world.addAudience("a");
    long[] events = {0};
    world.senders.forEach(sender -> sender.merchants = () -> events[0]++ / 5);
    world.scheduler.runFor(12 * WINDOW_MS);
    assertThat(world.sim.model.listsEver).isEmpty();

    world.senders.forEach(sender -> sender.shiftTo(0));
    world.await("a list comes after the flood", 12, () -> world.allHave("-0"));
    world.finish();
  }

  @Test
  void theFewBusyMerchantsInAFloodGetAListAndKeepIt() {
    World world = new World(8);
    world.addAudience("a");
    Scheduler dice = world.scheduler;
    world.senders.forEach(
        one -> one.merchants = () -> dice.chance(0.012) ? 0 : dice.between(1000, 1L << 50));
    world.await("all have a list", 6, () -> world.allHave("-0"));
    world.scheduler.runFor(12 * WINDOW_MS);

    assertThat(world.live()).hasSize(1);
    assertThat(world.sim.model.listsEver).hasSize(1);
    world.finish();
  }

  @Test
  void aListThatCoversLittleIsNoReasonToWaitLongForABetterOne() {
    World world = new World(7);
    world.addAudience("a");
    Scheduler dice = world.scheduler;
    world.senders.forEach(
        one -> one.merchants = () -> dice.chance(0.08) ? 0 : dice.between(1000, 1L << 50));
    world.await("all have a list", 6, () -> world.allHave("-0"));
    world.senders.forEach(sender -> sender.shiftTo(100));

    world.await("all have a better one", 12, () -> world.allHave("-100"));
    world.finish();
  }

  @Test
  void aListWhoseSendersHaveGoneIsRetired() {
    World world = new World(3);
    world.addAudience("a");
    world.await("all have a list", 6, () -> world.allHave("-0"));
    world.senders.forEach(sender -> sender.eventsInBatch = 0);
    world.await("it is retired", 7, () -> world.live().isEmpty());

    world.senders.forEach(sender -> sender.eventsInBatch = 10);
    world.scheduler.runFor(WINDOW_MS);
    assertThat(world.senders).allMatch(sender -> sender.sentAgain > 0);
    world.finish();
  }

  /** The node that takes such a batch sees only a rank, so the owner must notice. */
  @Test
  void aListLetsNoEventIntoARegionThatHasBeenRetired() {
    World world = new World(9);
    world.addAudience("a").forEach(sender -> sender.homeRegion = Regions.RETIRING);
    world.await("all have a list", 6, () -> world.allHave("-0"));
    world.scheduler.runFor(WINDOW_MS);
    assertThat(world.senders).allMatch(sender -> sender.savedWithList > 0);

    world.senders.forEach(sender -> sender.dropsWithdrawn = true);
    world.sim.regions.retired.lastFor(60_000);
    // What was in the log already still gets its receipts.
    world.scheduler.runFor(WINDOW_MS / 2);
    world.senders.forEach(sender -> sender.savedWithList = 0);
    world.scheduler.runFor(WINDOW_MS);

    assertThat(world.live()).hasSize(1);
    assertThat(world.senders).allMatch(sender -> sender.savedWithList == 0);
    world.finish();
  }

  @Test
  void anotherAudienceCannotUseAList() {
    World world = new World(4);
    List<ListedSender> owners = world.addAudience("a");
    world.await("all have a list", 6, () -> world.allHave("-0"));
    ListedSender renewed = world.addAudience("b").get(0);
    renewed.list = owners.get(0).list;
    world.scheduler.runFor(WINDOW_MS / 2);

    assertThat(renewed.savedWithList).isZero();
    assertThat(renewed.sentAgain).isPositive();
    world.await("each has its own", 6, () -> world.allHave("-0"));
    world.finish();
  }

  /** Its sender has not heard of that yet, and goes on with watermarks. */
  @Test
  void aBatchThatIsWithdrawnForItsListLeavesItsWindowUnaffirmed() {
    Simulation sim = new World(6).sim;
    Scheduler scheduler = sim.scheduler;
    scheduler.runFor(Math.floorMod(WINDOW_MS / 2 - scheduler.timeOfDayMs(), WINDOW_MS));
    NameList unknown = NameList.of(99, List.of(), List.of("m"), List.of());
    List<String> refusals = new ArrayList<>();
    List<Long> windows = new ArrayList<>();

    for (long sequence = 0; sequence < 8; sequence++) {
      long nowMs = scheduler.timeOfDayMs();
      BatchId id = new BatchId(ListedSender.SOURCE, BatchId.RAW + "s", sequence);
      List<Event> events = Collections.nCopies(500, new Event(nowMs, "m", "eu", 1));
      BatchBuilder builder = new BatchBuilder();
      events.forEach(builder::add);
      NameList list = sequence == 3 ? unknown : NameList.NONE;
      long markMs = LAYOUT.endOf(LAYOUT.windowOf(nowMs));
      Batch batch =
          Batch.parse(builder.toCoded(id, Math.min(sequence, 3), nowMs, markMs, list, null));
      sim.model.send(id, events, markMs);
      sim.model.withdrawn.add(id);
      Host host = sim.ownerOf(LOG);
      sim.calls.ask(
          host,
          core -> Port.save(host, core, batch, Port.PATIENCE_MS),
          receipt -> {},
          refusal -> refusals.add(refusal.field()));
      windows.add(LAYOUT.windowOf(nowMs));
      scheduler.runFor(WINDOW_MS);
    }

    assertThat(refusals).containsExactly(Batch.WITHDRAWN_LIST);
    assertThat(sim.model.published())
        .filteredOn(one -> windows.subList(2, 4).contains(one.result().window()))
        .map(one -> one.result().cutShort())
        .containsExactly(false, true);
  }

  @Test
  void onlyTheBusiestAudiencesHaveLists() {
    World world = new World(5);
    List.of("a", "b", "c", "d", "e").forEach(world::addAudience);
    world.await("four have lists", 16, () -> world.live().size() == 4);
    world.scheduler.runFor(4 * WINDOW_MS);
    List<ListedSender> left = world.senders.stream().filter(one -> one.list.id() == 0).toList();
    assertThat(left).hasSize(2);
    assertThat(world.sim.model.listsEver).hasSize(4);

    left.forEach(sender -> sender.eventsInBatch *= 3);
    world.await("the busiest has one", 20, () -> left.get(0).list.id() != 0);
    assertThat(world.live()).hasSize(4);
    world.finish();
  }
}
