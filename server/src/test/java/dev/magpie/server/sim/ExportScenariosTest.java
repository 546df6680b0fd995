package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.Spans;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.node.Core;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of spans. The model objects if a span is saved twice. */
@Tag("slow")
class ExportScenariosTest {
  private record Export(Batch batch, List<Sent> spans) {}

  private final List<Export> exports = new ArrayList<>();
  private final Set<Integer> answered = new HashSet<>();

  static LongStream seeds() {
    return LongStream.range(0, 100);
  }

  static LongStream fewerSeeds() {
    return LongStream.range(100, 120);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void exportsThatAreRepeatedThroughRandomFaultsAreSavedOnce(long seed) {
    Seeds.silenceNodes();
    Scheduler scheduler = new Scheduler(seed, line -> {});
    Simulation world = new Simulation(scheduler, Plan.random(scheduler));
    world.addSource(500, 0);
    newExport(world);
    scheduler.every(200, () -> send(world, newExport(world)));
    scheduler.every(50, () -> send(world, (int) scheduler.between(0, exports.size() - 1)));

    new Nemesis(world).rage(10_000);
    world.demandRecovery();

    assertThat(answered).isNotEmpty();
  }

  /**
   * No try is like another: each is some run of one source's spans, of which most were sent before.
   */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void spansThatAreRegroupedThroughRandomFaultsAreSavedOnce(long seed) {
    Seeds.silenceNodes();
    Scheduler dice = new Scheduler(seed, line -> {});
    Simulation world = new Simulation(dice, Plan.random(dice));
    world.addSource(500, 0);
    List<Event> events = new ArrayList<>();
    List<Sent> spans = new ArrayList<>();
    dice.every(
        50,
        () -> {
          long aheadMs = dice.upTo(10) == 0 ? dice.between(0, 200_000) : 0;
          Event event =
              new Event(dice.timeOfDayMs() + aheadMs, "m" + dice.upTo(20), "eu", events.size());
          spans.addAll(world.model.sendSpans(Spans.batchOf("api", events.size(), List.of(event))));
          events.add(event);
          int to = dice.upTo(2) == 0 ? events.size() : (int) dice.between(1, events.size());
          int from = (int) dice.between(Math.max(0, to - 12), to - 1);
          Batch batch = Spans.batchOf("api", from, events.subList(from, to));
          exports.add(new Export(batch, List.copyOf(spans.subList(from, to))));
          send(world, exports.size() - 1);
        });

    new Nemesis(world).rage(10_000);
    world.demandRecovery();

    assertThat(answered).isNotEmpty();
  }

  /** With a spread of 1, the spans go to both groups, and the answer must add up what they say. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void forgottenSpansAreRejectedAndThoseBesideThemAreSaved(int spread) {
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(60_000, 2, spread, 2), "auto", "auto", 500, 8000, 6 * 60_000);
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    List<Event> events = new ArrayList<>(spansOfManyMerchants(world));
    Batch old = Spans.batchOf("api", 0, events);
    exports.add(new Export(old, world.model.sendSpans(old)));
    send(world, 0);
    world.scheduler.runFor(9 * 60_000);
    events.addAll(spansOfManyMerchants(world));
    List<Sent> recent = world.model.sendSpans(Spans.batchOf("api", 10, events.subList(10, 20)));

    List<Refusal> refusals = new ArrayList<>();
    for (Host host : world.hosts) {
      world.calls.ask(
          host,
          core -> core.ingest().save(Spans.batchOf("api", 0, events)),
          receipt -> {},
          refusals::add);
    }
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(recent).allMatch(Sent::isSaved);
    assertThat(refusals).map(Refusal::reason).containsOnly(Reason.TOO_OLD);
    assertThat(refusals).map(Refusal::savedEvents).containsExactly(10, 10, 10);
  }

  @Test
  void aSpanThatComesHalfAnHourLateCountsBesideARetryOfThatAge() {
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(60_000, 2, 2, 2), "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    List<Event> events = spansOfManyMerchants(world);
    Batch first = Spans.batchOf("api", 0, events.subList(0, 5));
    exports.add(new Export(first, world.model.sendSpans(first)));
    send(world, 0);
    world.scheduler.runFor(30 * 60_000);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    world.demandRecovery();

    List<Sent> late = world.model.sendSpans(Spans.batchOf("api", 5, events.subList(5, 10)));
    exports.add(new Export(Spans.batchOf("api", 0, events), late));
    send(world, 1);
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(answered).containsExactly(0, 1);
    assertThat(late).allMatch(Sent::isSaved);
  }

  /** Each batch takes the owner about a third of a second, and they come as their window ends. */
  @Test
  void aFloodOfSpansOnAFullProcessorCostsTheOwnerNoLogAndTheWindowNoSpan() {
    Simulation world = Scenario.settled(1, Plan.of(3, 10_000, 8000));
    Layout layout = world.plan.layout();
    int group = layout.groupOf(layout.rowStartOf("api"));
    Host owner = world.ownerOf(Context.groupLog(group));
    Core core = requireNonNull(owner.core());
    long window = layout.windowOf(world.scheduler.timeOfDayMs()) + 1;
    world.scheduler.runFor(layout.endOf(window) - 200 - world.scheduler.timeOfDayMs());
    Map<String, Ownership> owners = core.context().directory().view().owners();

    owner.groupBytesPerMs = 100;
    Event event = new Event(world.scheduler.timeOfDayMs(), "m", "eu", 1);
    List<Sent> spans = new ArrayList<>();
    List<CompletableFuture<OpenWindows>> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Batch batch = Spans.batchOf("api", i * 2500L, Collections.nCopies(2500, event));
      spans.addAll(world.model.sendSpans(batch));
      answers.add(core.groups().save(group, batch));
    }
    for (int i = 0; i < 100 && !answers.stream().allMatch(CompletableFuture::isDone); i++) {
      world.scheduler.runFor(100);
    }
    owner.groupBytesPerMs = 0;
    world.scheduler.runFor(8000);

    assertThat(core.context().directory().view().owners()).isEqualTo(owners);
    assertThat(spans).allMatch(span -> span.windows()[0] == window);
    assertThat(world.model.latest()).isGreaterThanOrEqualTo(window);
    assertThat(world.model.published()).allMatch(one -> one.result().missingShards().isEmpty());
  }

  private static List<Event> spansOfManyMerchants(Simulation world) {
    long nowMs = world.scheduler.timeOfDayMs();
    return LongStream.range(0, 10).mapToObj(i -> new Event(nowMs, "m" + i, "eu", i)).toList();
  }

  @Test
  void anExportIsKnownForSixMinutesThroughTakeovers() {
    Simulation world = Scenario.settled(1, Plan.of(3, 10_000, 8000));
    int export = newExport(world);
    send(world, export);
    long lastTryMs = world.scheduler.nowMs() + 6 * 60_000;
    for (Host host : world.hosts) {
      world.scheduler.runFor(60_000);
      host.crash();
      world.scheduler.runFor(10_000);
      world.start(host);
    }
    world.scheduler.runFor(lastTryMs - world.scheduler.nowMs());
    assertThat(answered.remove(export)).isTrue();

    send(world, export);
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(answered).containsExactly(export);
  }

  /** The owner has only the last ten seconds at hand, so these retries are read from the log. */
  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000, 600_000})
  void aRetryIsKnownAfterItsEventsHaveExpiredWhateverItsClock(long aheadMs) {
    ClusterSettings settings =
        new ClusterSettings(new Layout(10_000, 2, 2, 2), "auto", "auto", 500, 8000, 10_000);
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    for (int i = 0; i < 12; i++) {
      Event event = new Event(world.scheduler.timeOfDayMs() + aheadMs, "m", "eu", 1);
      Batch batch = Spans.batchOf("api", i, List.of(event));
      exports.add(new Export(batch, world.model.sendSpans(batch)));
      send(world, i);
      world.scheduler.runFor(10_000);
      if (i % 4 == 0) {
        // A log is trimmed by whole segments, and each owner begins one.
        world.hosts.forEach(Host::crash);
        world.hosts.forEach(world::start);
        world.demandRecovery();
      }
    }
    answered.clear();

    world.hosts.forEach(host -> host.noDirectory.lastFor(2 * Scenario.FRESH_MS));
    for (int i = 0; i < exports.size(); i++) {
      send(world, i);
    }
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(answered).hasSameSizeAs(exports);
  }

  /** It sends in order, and catches up at three times its usual pace. */
  @Test
  void theBacklogOfAPunctualExporterCountsInItsOwnWindows() {
    Seeds.silenceNodes();
    Scheduler scheduler = new Scheduler(1, line -> {});
    ClusterSettings settings =
        new ClusterSettings(new Layout(2000, 1, 1, 1), "auto", "auto", 1000, 8000, 600_000);
    Simulation world = new Simulation(scheduler, new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    long beganMs = scheduler.timeOfDayMs();
    scheduler.every(
        100,
        () -> {
          long nextMs = beganMs + 500L * exports.size();
          if (answered.size() == exports.size() && nextMs <= scheduler.timeOfDayMs()) {
            Batch batch =
                Spans.batchOf("api", exports.size(), List.of(new Event(nextMs, "m", "eu", 1)));
            exports.add(new Export(batch, world.model.sendSpans(batch)));
          }
          if (answered.size() < exports.size()) {
            send(world, exports.size() - 1);
          }
        });
    scheduler.runFor(16_000);
    world.hosts.forEach(Host::crash);
    scheduler.after(20_000, () -> world.hosts.forEach(world::start));

    assertThat(Scenario.resultsWithin(world, 50_000))
        .hasSizeGreaterThan(20)
        .allMatch(one -> one.result().redatedEvents() == 0);
  }

  private int newExport(Simulation world) {
    Scheduler dice = world.scheduler;
    List<Event> events =
        LongStream.rangeClosed(0, dice.upTo(8))
            .mapToObj(i -> new Event(dice.timeOfDayMs(), "m" + dice.upTo(20), "eu", i))
            .toList();
    Batch batch = Spans.batchOf("api-" + dice.between(0, 9), 100L * exports.size(), events);
    exports.add(new Export(batch, world.model.sendSpans(batch)));
    return exports.size() - 1;
  }

  private void send(Simulation world, int index) {
    Export export = exports.get(index);
    world.calls.askAny(
        core -> core.ingest().save(export.batch),
        receipt -> {
          world.scheduler.check(
              export.spans.stream().allMatch(Sent::isSaved),
              Promise.TRUE_RECEIPT,
              () -> export.batch.id() + " is not saved");
          answered.add(index);
        },
        refusal -> {});
  }
}
