package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.Spans;
import dev.magpie.server.api.otlp.Encoding;
import dev.magpie.server.api.otlp.Export;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.legacy.Arbitrate;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nested server spans that name different merchants, in a row of shards that has four groups. The
 * model checks that each is saved with the flags that it was read with, so the inner ones are
 * doubtful.
 */
@Tag("slow")
class NestedSpanScenariosTest {
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final String EXPORT =
      """
      {"resourceSpans": [{
        "resource": {"attributes": [
          {"key": "service.instance.id", "value": {"stringValue": "%s"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]},
        "scopeSpans": [{"spans": [{
          "traceId": "%032x", "spanId": "%016x", "parentSpanId": "%016x", "kind": 2, "flags": 257,
          "startTimeUnixNano": "%d000000", "endTimeUnixNano": "%d000000",
          "attributes": [{"key": "merchant.id", "value": {"stringValue": "m%d"}}]}]}]}]}
      """;
  private static final int OUTER = 0;
  private static final int INNER = 1;

  private static final class Request {
    final List<Batch> exports = new ArrayList<>();
    final List<Sent> spans = new ArrayList<>();
    final Set<Integer> confirmed = new HashSet<>();
  }

  private final List<Request> requests = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachSpanCountsOnceThroughRandomFaults(long seed) {
    Simulation world = started(seed, 1000);
    world.addSource(500, 0);
    sendThroughFaults(world, false);
  }

  /** Each row is one group here, whose heap is half full. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void eachSpanThatIsFoundByItsTraceCountsOnceThroughRandomFaults(
      long seed, boolean allCrashAtTheEnd) {
    Simulation world = started(seed, Layout.of(1000, 4, 4), 32 << 20);
    Event event = new Event(world.scheduler.timeOfDayMs(), "m", "eu", 1);
    for (int i = 0; i < 256; i++) {
      Batch batch = Spans.batchOf("otlp-" + i, 0, Collections.nCopies(50, event));
      world.model.sendSpans(batch);
      world.calls.askAny(core -> core.ingest().save(batch), receipt -> {}, refusal -> {});
      world.scheduler.runFor(5);
    }

    world.addSource(500, 0);
    // The largest floods of keys need more than one batch may have of so small a heap.
    world.sources.forEach(source -> source.mayBeTooLargeFrom(5000));
    sendThroughFaults(world, allCrashAtTheEnd);
  }

  private void sendThroughFaults(Simulation world, boolean allCrashAtTheEnd) {
    Scheduler dice = world.scheduler;
    newRequest(world);
    AtomicBoolean sending = new AtomicBoolean(true);
    Consumer<Supplier<Request>> sendOneSpan =
        request -> {
          if (sending.get()) {
            send(world, request.get(), (int) dice.between(OUTER, INNER));
          }
        };
    dice.every(100, () -> sendOneSpan.accept(() -> newRequest(world)));
    dice.every(30, () -> sendOneSpan.accept(() -> dice.pick(requests)));

    new Nemesis(world).rage(10_000);
    world.demandRecovery();
    sending.set(false);
    if (allCrashAtTheEnd) {
      restartAll(world);
    } else {
      world.demandRecovery();
    }

    assertThat(requests)
        .anyMatch(request -> request.confirmed.size() == 2)
        .allMatch(
            request ->
                request.confirmed.stream().allMatch(span -> request.spans.get(span).isSaved()));
  }

  @Test
  void aSpanWhoseNodeDiedAfterAskingTheArbiterIsSavedByItsRetry() {
    Simulation world = started(1, 10_000);
    for (int i = 0; i < 32; i++) {
      Request request = newRequest(world);
      onlyArbitrate(world, request, OUTER);
      onlyArbitrate(world, request, INNER);
    }
    restartAll(world);

    requests.forEach(request -> send(world, request, OUTER));
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(requests)
        .allSatisfy(
            request -> assertThat(request.spans).map(Sent::isSaved).containsExactly(true, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOuterSpanCountsWhetherOrNotItsInnerOnesWindowHasClosed(boolean allCrash) {
    Simulation world = started(1, Layout.of(60_000, 4, 4), 2L << 30);
    world.scheduler.runFor(61_000 - world.scheduler.timeOfDayMs() % 60_000);
    long window = world.scheduler.timeOfDayMs() / 60_000;
    for (int i = 0; i < 8; i++) {
      send(world, newRequest(world), INNER);
    }
    world.scheduler.runFor(1000);
    assertThat(requests).allMatch(request -> request.confirmed.contains(INNER));
    for (int crashes = allCrash ? 2 : 0; crashes > 0; crashes--) {
      world.hosts.forEach(Host::crash);
      world.hosts.forEach(world::start);
      world.scheduler.runFor(20_000);
    }

    List<Request> inTime = requests.subList(0, 4);
    inTime.forEach(request -> send(world, request, OUTER));
    world.scheduler.runFor(65_000);
    requests.forEach(request -> send(world, request, OUTER));
    requests.forEach(request -> send(world, request, INNER));
    world.scheduler.runFor(65_000);

    assertThat(world.model.savedIn(window)).hasSize(requests.size() + inTime.size());
    assertAllSpansAreSaved();
  }

  private void assertAllSpansAreSaved() {
    assertThat(requests).flatMap(request -> request.spans).allMatch(Sent::isSaved);
  }

  @Test
  void innerSpansKeepTheirWindowThoughTheDisksAreFullAtItsEnd() {
    Simulation world = started(1, Layout.of(10_000, 4, 4), 2L << 30);
    world.scheduler.runFor(11_000 - world.scheduler.timeOfDayMs() % 10_000);
    long window = world.scheduler.timeOfDayMs() / 10_000;
    for (int i = 0; i < 8; i++) {
      send(world, newRequest(world), INNER);
    }
    world.scheduler.runFor(6000);

    world.logs.machines.forEach(machine -> machine.disk.noRoom.lastFor(30_000));
    world.scheduler.runFor(60_000);

    assertThat(world.model.savedIn(window)).hasSize(requests.size());
  }

  /** As a node does that then dies. */
  private static void onlyArbitrate(Simulation world, Request request, int span) {
    Arbitrate question = Arbitrate.of(request.exports.get(span), world.plan.layout());
    Context context = requireNonNull(world.hosts.get(0).core()).context();
    var decided = context.askOwner(Context.groupLog(question.group()), question, 1000);
    world.scheduler.runFor(500);
    assertThat(decided).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {OUTER, INNER})
  void neitherSpanCountsAgainThoughOneIsRepeatedForTwelveMinutes(int first) {
    Simulation world = started(1, 60_000);
    for (int i = 0; i < 8; i++) {
      send(world, newRequest(world), first);
    }
    for (int minute = 0; minute < 12; minute++) {
      world.scheduler.runFor(30_000);
      requests.forEach(request -> send(world, request, 1 - first));
      world.scheduler.runFor(30_000);
    }
    requests.forEach(request -> send(world, request, first));
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertAllSpansAreSaved();
  }

  private static void restartAll(Simulation world) {
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    world.demandRecovery();
  }

  private static Simulation started(long seed, long windowMs) {
    return started(seed, new Layout(windowMs, 4, 1, 4), 2L << 30);
  }

  private static Simulation started(long seed, Layout layout, long heapBytes) {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Simulation world =
        new Simulation(new Scheduler(seed, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(host -> host.heap = new HeapShares(heapBytes));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    return world;
  }

  /** Every other one has no source. */
  private Request newRequest(Simulation world) {
    Request request = new Request();
    requests.add(request);
    int trace = requests.size();
    long nowMs = world.scheduler.timeOfDayMs();
    for (int span : List.of(OUTER, INNER)) {
      String source = trace % 2 == 0 ? "" : "api-" + trace % 10;
      String json =
          EXPORT.formatted(
              source, trace, span + 1, span, nowMs - 9 + span, nowMs - span, 2 * trace + span);
      Batch batch =
          Export.read(Encoding.JSON, json.getBytes(UTF_8), ATTRIBUTES).takeBatches().get(0);
      request.exports.add(batch);
      request.spans.addAll(world.model.sendSpans(batch));
    }
    return request;
  }

  private static void send(Simulation world, Request request, int span) {
    world.calls.askAny(
        core -> core.ingest().save(request.exports.get(span)),
        receipt -> request.confirmed.add(span),
        refusal -> {});
  }
}
