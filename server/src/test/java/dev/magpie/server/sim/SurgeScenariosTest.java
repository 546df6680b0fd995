package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Punctual senders offer one node, for a while, more than its processor can take. */
@Tag("slow")
class SurgeScenariosTest {
  private static final int SOURCES = 40;
  private static final long INTERVAL_MS = 200;
  private static final int EVENT_BYTES = 133;

  /** Of reading and of logging each, so the node saves half as much. */
  private static final long BYTES_PER_MS = 10_000;

  private static final long SAVED_PER_MS = BYTES_PER_MS / 2;

  private final List<Source> senders = new ArrayList<>();
  private double shareOfCapacity = 0.05;
  private long offeredBytes;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aSurgeIsReadOnceAndSavedAtFullSpeedInItsOwnWindows(long seed) {
    Simulation world = cluster(seed);
    Host owner = world.ownerOf(Context.groupLog(0));
    owner.hasCapacity(BYTES_PER_MS);
    for (int i = 0; i < SOURCES; i++) {
      addSender(world, owner, "api-" + i);
    }
    world.scheduler.runFor(4000);
    long claims = world.metadata.claims();
    int published = world.model.published().size();

    shareOfCapacity = 3;
    long surgeMs = 1000;
    world.scheduler.runFor(surgeMs);
    shareOfCapacity = 0.05;
    long endedMs = world.scheduler.nowMs();
    assertThat(requireNonNull(owner.core()).credits().waiting()).as("held batches").isPositive();
    // Nine tenths of its capacity would need this long, and the last batches a little more.
    world.scheduler.runFor((long) (3 * surgeMs / (0.9 - 0.05)) - surgeMs + 300);

    assertThat(senders).allMatch(sender -> sender.isAnsweredUpTo(endedMs));
    assertThat(owner.receivedBytes).isLessThan(offeredBytes * 105 / 100);
    world.scheduler.runFor(2000);
    assertCompleteFor(world, 3000, PROMPT_MS);
    assertThat(world.model.published().stream().skip(published))
        .allMatch(window -> window.result().missingShards().isEmpty())
        .extracting(window -> window.result().redatedEvents())
        .containsOnly(0L);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  private void addSender(Simulation world, Host node, String name) {
    Source source = new Source(world, name, "surge", 0);
    source.waitWhileHeldAt(node);
    source.sendWatermarks(0);
    senders.add(source);
    world.scheduler.after(world.scheduler.between(0, INTERVAL_MS), () -> cut(world, source));
  }

  private void cut(Simulation world, Source source) {
    int events = (int) (shareOfCapacity * SAVED_PER_MS * INTERVAL_MS / SOURCES / EVENT_BYTES);
    Event event = new Event(source.clockMs(), "m".repeat(128), "eu", 1);
    source.send(Collections.nCopies(events, event));
    offeredBytes += (long) events * EVENT_BYTES;
    world.scheduler.after(INTERVAL_MS, () -> cut(world, source));
  }

  private static Simulation cluster(long seed) {
    Seeds.silenceNodes();
    Layout layout = new Layout(1000, 1, 1, 1);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), plan);
    for (Host host : world.hosts) {
      host.heap = new HeapShares(256 << 20);
      world.start(host);
    }
    world.demandRecovery();
    return world;
  }
}
