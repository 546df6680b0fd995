package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.api.otlp.AttributeDecider;
import dev.magpie.server.api.otlp.Encoding;
import dev.magpie.server.api.otlp.Export;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.node.Core;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator changes the attribute that names a span's source, and with it the span's group. */
@Tag("slow")
class SpanAttributeScenariosTest {
  private static final SpanAttributes BY_HOST =
      new SpanAttributes("merchant.id", "cloud.region", "host.name");
  private static final long DAY_MS = 24 * Scenario.HOUR_MS;
  private static final String EXPORT =
      """
      {"resourceSpans": [{
        "resource": {"attributes": [
          {"key": "service.instance.id", "value": {"stringValue": "%3$s"}},
          {"key": "host.name", "value": {"stringValue": "host"}},
          {"key": "merchant.id", "value": {"stringValue": "m"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
        "scopeSpans": [{"spans": [{
          "spanId": "%1$016x", "kind": 2,
          "startTimeUnixNano": "%2$d000000", "endTimeUnixNano": "%2$d500000"}]}]}]}
      """;

  private final List<byte[]> exports = new ArrayList<>();
  // By export, and then by the source that some node has given its span.
  private final List<Map<String, Sent>> readings = new ArrayList<>();
  private final Set<Integer> answered = new HashSet<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void spansThatAreSentAgainAcrossTheChangeCountOnce(long seed) {
    Simulation world = started(seed);
    Scheduler dice = world.scheduler;
    dice.every(
        1000, () -> send(world, newExport(dice.timeOfDayMs() + dice.between(-20_000, 20_000))));
    dice.every(
        200,
        () ->
            send(world, (int) dice.between(Math.max(0, exports.size() - 200), exports.size() - 1)));
    send(world, newExport(dice.timeOfDayMs()));

    for (Host host : world.hosts) {
      // Meanwhile another node has a stale view, and cannot change the metadata.
      dice.pick(world.hosts).noDirectory.lastFor(20_000);
      dice.runFor(10_000);
      host.crash();
      host.tell(world.plan, BY_HOST);
      dice.runFor(15_000);
      world.start(host);
      dice.runFor(10_000);
    }
    dice.runFor(5 * 60_000);

    List<String> sources = new ArrayList<>();
    for (int i = 0; i < exports.size(); i++) {
      List<Sent> saved = readings.get(i).values().stream().filter(Sent::isSaved).toList();
      assertThat(saved.size()).as("span %d", i).isBetween(answered.contains(i) ? 1 : 0, 1);
      saved.forEach(span -> sources.add(span.id().source()));
    }
    assertThat(sources)
        .startsWith("api")
        .endsWith("host")
        .hasSizeGreaterThan(exports.size() * 9 / 10);
  }

  @Test
  void noSenderCanPutOffAChangeForMuchMoreThanADay() {
    Simulation world = started(1);

    for (int i = 0; i < 20; i++) {
      Core core = requireNonNull(world.hosts.get(0).core());
      send(world, newExport(core.spanAttributes().proposal().decidedBelowMs() - 1));
      world.scheduler.runFor(1000);
    }

    assertThat(scheduleOf(world).decidedBelowMs() - world.scheduler.timeOfDayMs())
        .isBetween(DAY_MS, DAY_MS + 6 * 60_000);
  }

  @Test
  void aSpanCountsOnceThoughTheMetadataIsRestoredFromBeforeTheChange() {
    Simulation world = started(1);
    AttributeSchedule backup = scheduleOf(world);
    int export = newExport(world.scheduler.timeOfDayMs());
    send(world, export);
    world.scheduler.runFor(2000);

    world.hosts.forEach(Host::crash);
    world.metadata.amend(guidance -> guidance.withSpanAttributes(backup));
    world.hosts.forEach(host -> host.tell(world.plan, BY_HOST));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    send(world, export);
    world.scheduler.runFor(2000);

    assertThat(readings.get(export).values()).filteredOn(Sent::isSaved).hasSize(1);
  }

  /** After this restore nothing seems to have changed. By then a checkpoint holds the decision. */
  @Test
  void aSpanCountsOnceThoughTheMetadataAndTheNodesFilesAreRestoredFromBeforeTheChange() {
    Simulation world = started(1);
    send(world, newExport(world.scheduler.timeOfDayMs()));
    world.scheduler.runFor(2000);
    AttributeSchedule backup = scheduleOf(world);
    restart(world, backup, BY_HOST);
    int export = newExport(backup.decidedBelowMs());
    send(world, export);
    world.scheduler.runFor(60_000);
    assertThat(answered).contains(export);

    restart(world, backup, SpanAttributes.DEFAULT);
    answered.clear();
    for (int tries = 0; tries < 3; tries++) {
      send(world, export);
      world.scheduler.runFor(2000);
    }

    assertThat(readings.get(export).values()).filteredOn(Sent::isSaved).hasSize(1);
    assertThat(answered).contains(export);
  }

  /** As if the entry with this decision had been given up, and the log had then decided anew. */
  @Test
  void theMetadataOverrulesALogThatHasLostADecision() {
    Simulation world = started(1);
    long nowMs = world.scheduler.timeOfDayMs();
    send(world, newExport(nowMs));
    world.scheduler.runFor(2000);
    AttributeSchedule lost = AttributeSchedule.NONE.extended(nowMs + 60_000, BY_HOST.keys());
    restart(world, lost, SpanAttributes.DEFAULT);

    int export = newExport(lost.decidedBelowMs());
    send(world, export);
    world.scheduler.runFor(2000);

    assertThat(answered).contains(export);
    assertThat(scheduleOf(world).periods())
        .containsExactly(
            lost.periods().get(0),
            new AttributeSchedule.Period(lost.decidedBelowMs(), SpanAttributes.DEFAULT.keys()));
  }

  /** An exporter knows only one node, so it cannot go round a bad link by itself. */
  @Test
  void aNodeThatIsCutOffFromTheDecidingGroupAloneStillTakesExports() {
    Simulation world = started(1);
    Layout layout = world.plan.layout();
    Host decider = world.ownerOf(Context.groupLog(0));
    Function<String, Host> ownerOf =
        name -> world.ownerOf(Context.groupLog(layout.groupOf(layout.rowStartOf(name))));
    String source =
        IntStream.range(0, 100)
            .mapToObj(i -> "api-" + i)
            .filter(name -> !ownerOf.apply(name).equals(decider))
            .findFirst()
            .orElseThrow();
    Host node = ownerOf.apply(source);
    world.network.link(node, decider).cut.lastFor(60_000);
    world.network.link(decider, node).cut.lastFor(60_000);
    world.scheduler.runFor(5000);

    CompletableFuture<Boolean> saved =
        save(world, requireNonNull(node.core()), newExport(world.scheduler.timeOfDayMs(), source));
    world.scheduler.runFor(10_000);

    assertThat(world.ownerOf(Context.groupLog(0))).isEqualTo(decider);
    assertThat(saved).isCompletedWithValue(true);
  }

  @Test
  void aNodeThatIsCutOffFromTheDecidingGroupAndItsFirstRelayStillTakesExports() {
    Simulation world = started(1, 5);
    Host decider = world.ownerOf(Context.groupLog(0));
    List<Host> others = world.hosts.stream().filter(host -> !host.equals(decider)).toList();
    Host node = others.get(3);
    for (Host unreached : List.of(decider, others.get(0))) {
      world.network.link(node, unreached).cut.lastFor(60_000);
      world.network.link(unreached, node).cut.lastFor(60_000);
    }
    world.scheduler.runFor(5000);

    AttributeDecider attributes = requireNonNull(node.core()).spanAttributes();
    List<CompletableFuture<Void>> tries = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      tries.add(attributes.confirm(attributes.proposal(), world.scheduler.timeOfDayMs()));
      world.scheduler.runFor(8000);
    }

    assertThat(tries).anyMatch(one -> one.isDone() && !one.isCompletedExceptionally());
  }

  @Test
  void itsFirstExportIsNotRefusedForThat() {
    assertThat(triesUntilConfirmed(5, 1)).isEqualTo(1);
  }

  @Test
  void aNodeThatReachesOnlyItsLastRelayFindsIt() {
    assertThat(triesUntilConfirmed(7, 4)).isLessThanOrEqualTo(2);
  }

  @Test
  void aNodeThatIsCutOffFromTheOwnerOfAnExportsGroupStillTakesIt() {
    Simulation world = started(1);
    Layout layout = world.plan.layout();
    Host owner = world.ownerOf(Context.groupLog(layout.groupOf(layout.rowStartOf("api"))));
    Host node = world.hosts.get((owner.index + 1) % 3);
    world.network.link(node, owner).cut.lastFor(60_000);
    world.network.link(owner, node).cut.lastFor(60_000);
    world.scheduler.runFor(5000);

    int export = newExport(world.scheduler.timeOfDayMs());
    List<CompletableFuture<Boolean>> tries = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      tries.add(save(world, requireNonNull(node.core()), export));
      world.scheduler.runFor(10_000);
    }

    assertThat(tries).anyMatch(one -> one.isDone() && !one.isCompletedExceptionally());
  }

  /** A node is cut off from the deciding group, and from the first so many others. */
  private static int triesUntilConfirmed(int nodes, int unreachedRelays) {
    Simulation world = started(1, nodes);
    Host decider = world.ownerOf(Context.groupLog(0));
    List<Host> others = world.hosts.stream().filter(host -> !host.equals(decider)).toList();
    Host node = others.get(others.size() - 1);
    List<Host> unreached = new ArrayList<>(others.subList(0, unreachedRelays));
    unreached.add(decider);
    for (Host host : unreached) {
      world.network.link(node, host).cut.lastFor(60_000);
      world.network.link(host, node).cut.lastFor(60_000);
    }
    world.scheduler.runFor(5000);

    AttributeDecider attributes = requireNonNull(node.core()).spanAttributes();
    int tries = 0;
    CompletableFuture<Void> confirmed;
    do {
      confirmed = attributes.confirm(attributes.proposal(), world.scheduler.timeOfDayMs());
      world.scheduler.runFor(8000);
    } while (++tries < 5 && (!confirmed.isDone() || confirmed.isCompletedExceptionally()));
    return tries;
  }

  private static void restart(Simulation world, AttributeSchedule stored, SpanAttributes told) {
    world.hosts.forEach(Host::crash);
    world.metadata.amend(guidance -> guidance.withSpanAttributes(stored));
    world.hosts.forEach(host -> host.tell(world.plan, told));
    world.hosts.forEach(world::start);
    world.demandRecovery();
  }

  private static Simulation started(long seed) {
    return started(seed, 3);
  }

  private static Simulation started(long seed, int nodes) {
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(seed, line -> {}), Plan.of(nodes, 10_000, 8000));
    world.hosts.forEach(host -> host.tell(world.plan, SpanAttributes.DEFAULT));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    return world;
  }

  private static AttributeSchedule scheduleOf(Simulation world) {
    return world.metadata.amend(unchanged -> unchanged).spanAttributes();
  }

  private int newExport(long timeMs) {
    return newExport(timeMs, "api");
  }

  private int newExport(long timeMs, String source) {
    exports.add(EXPORT.formatted(exports.size() + 1, timeMs, source).getBytes(UTF_8));
    readings.add(new HashMap<>());
    return exports.size() - 1;
  }

  private void send(Simulation world, int index) {
    world.calls.askAny(
        core -> save(world, core, index), receipt -> answered.add(index), refusal -> {});
  }

  /** As the route does it. */
  private CompletableFuture<Boolean> save(Simulation world, Core core, int index) {
    Export export =
        Export.read(Encoding.JSON, exports.get(index), core.spanAttributes().proposal());
    if (export.report().message().contains("too far ahead")) {
      // The span is dated at the end of another node's proposal, and this one's ends sooner.
      return CompletableFuture.failedFuture(Refusal.conflict(export.report().message()));
    }
    Batch batch = export.takeBatches().get(0);
    readings
        .get(index)
        .computeIfAbsent(batch.id().source(), first -> world.model.sendSpans(batch).get(0));
    return core.spanAttributes()
        .confirm(export.attributes(), batch.latestMs())
        .thenCompose(confirmed -> core.ingest().save(batch))
        .thenApply(receipt -> true);
  }
}
