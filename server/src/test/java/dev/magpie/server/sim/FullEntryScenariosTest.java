package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Valid batches that grow when their owner encodes them against its list. */
@Tag("slow")
class FullEntryScenariosTest {
  private static final String SOURCE = "api";
  private static final String LOG = Context.groupLog(0);
  private static final int NUMBERS = 1 << 15;

  private final Simulation world = cluster();
  private int sequence;

  @Test
  void theyAreSavedAloneOrTogetherAndEndNoTerm() {
    NameList list = awaitLongList();
    long epoch = world.metadata.truth().epochOf(LOG);

    assertThat(save(List.of(growing(list, 13_850, true)))).containsExactly(200);
    List<Event> almostDoubling = growing(list, 11_000, false);
    assertThat(save(List.of(almostDoubling, almostDoubling, growing(list, 900, true))))
        .containsExactly(200, 200, 200);

    assertThat(world.metadata.truth().epochOf(LOG)).isEqualTo(epoch);
    world.demandRecovery();
  }

  /** 16,000 merchants and 8,150 tuples, of which the rarest are long. */
  private NameList awaitLongList() {
    for (int round = 0; round < 40; round++) {
      List<Event> usual =
          eventsOf(
              31_000,
              i -> i < 30_000 ? nameOf(i / 2, 8) : nameOf(i, 128),
              i ->
                  i < 24_300
                      ? Labels.of(Map.of("a", i / 3))
                      : i < 24_350 ? wide(nameOf(i, 124)) : Labels.NONE);
      save(List.of(usual, usual, usual));
      world.scheduler.runFor(1000);
      for (NameList list : world.model.listsFor(SOURCE)) {
        if (list.merchantCount() >= 16_000 && list.tuples().size() >= 8150) {
          return list;
        }
      }
    }
    throw new AssertionError("the group has made no such list");
  }

  /**
   * It repeats so many names of its own that the list's last gets no number, and is spelt out at
   * each of its events.
   */
  private List<Event> growing(NameList list, int longNames, boolean withTuples) {
    int own = 2 * (NUMBERS - list.merchantCount());
    int ownTuples = 2 * (NUMBERS - list.tuples().size());
    String last = list.merchant(list.merchantCount() - 1);
    Labels lastTuple = list.tuples().get(list.tuples().size() - 1);
    return eventsOf(
        withTuples ? Batch.MAX_EVENTS : own + longNames,
        i -> i < own ? nameOf(i / 2, 3) : i < own + longNames ? last : "x",
        i -> withTuples && i < ownTuples ? Labels.of(Map.of("b", nameOf(i / 2, 69))) : lastTuple);
  }

  private static Labels wide(String value) {
    return Labels.of(Map.of("a", value, "b", value, "c", value, "d", value));
  }

  private static String nameOf(int number, int length) {
    String digits = Integer.toString(number, 36);
    return digits + "Z".repeat(length - digits.length());
  }

  private List<Event> eventsOf(int count, IntFunction<String> merchant, IntFunction<Labels> tuple) {
    long nowMs = world.scheduler.timeOfDayMs();
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Event(nowMs, merchant.apply(i), "eu", 5).describedBy(tuple.apply(i), null))
        .toList();
  }

  /** At once, and at the owner, so that they meet in one step. */
  private List<Integer> save(List<List<Event>> batches) {
    List<Integer> statuses = new ArrayList<>();
    for (List<Event> events : batches) {
      BatchId id = new BatchId(SOURCE, "s", sequence++);
      world.model.send(id, events);
      Batch batch = Batch.of(id, events);
      world.calls.ask(
          world.ownerOf(LOG),
          core -> core.ingest().save(batch),
          receipt -> statuses.add(200),
          refusal -> statuses.add(refusal.status()));
    }
    world.await("they are answered", 10_000, () -> statuses.size() == batches.size());
    return statuses;
  }

  private static Simulation cluster() {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(new Layout(1000, 1, 1, 1), "auto", "auto", 500, 8000, 60_000);
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, 600_000));
    for (Host host : world.hosts) {
      host.heap = new HeapShares(4L << 30);
      world.start(host);
    }
    world.demandRecovery();
    return world;
  }
}
