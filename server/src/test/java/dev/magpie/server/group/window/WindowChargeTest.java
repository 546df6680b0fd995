package dev.magpie.server.group.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.window.WindowCharge.Growth;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.openjdk.jol.info.GraphLayout;

/** Holds the charge to the size of the objects that a recorder really keeps alive. */
@Tag("slow")
class WindowChargeTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final OpenWindows OPEN = new OpenWindows(0, 1);
  private static final int GROUP = LAYOUT.groupOf(LAYOUT.rowStartOf("s"));
  private static final long MAX_LATENCY = (1L << 40) - 1;

  static {
    // Without this, the fields of records cannot be measured.
    System.setProperty("jol.magicFieldOffset", "true");
  }

  record Traffic(String name, int events, BiFunction<Integer, SplittableRandom, Event> event) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Traffic> traffic() {
    return Stream.of(
        new Traffic(
            "regions whose buffers have just been flushed for the first time",
            330_000,
            (i, dice) -> new Event(0, "m" + i % 50, "r" + i % 20, dice.nextLong(1L << i % 41))),
        new Traffic(
            "long latencies over 1,024 regions",
            200_000,
            (i, dice) -> new Event(0, "m" + dice.nextInt(99), "r" + i % 1024, 1L << 32)),
        new Traffic(
            "the longest names, all new",
            120_000,
            (i, dice) -> new Event(0, "%0128d".formatted(i), wide(i % 4096), dice.nextInt(9))),
        new Traffic(
            "the longest names, all new, slow and failed",
            30_000,
            (i, dice) -> new Event(0, "%0128d".formatted(i), "r", 1, true)),
        new Traffic(
            "names that just need a tail",
            200_000,
            (i, dice) -> new Event(0, "%025d".formatted(i), "r", 1)),
        new Traffic(
            "latencies of every size, up to where summaries stop being exact",
            1_000_000,
            (i, dice) -> new Event(0, "m", "r" + i % 1000, dice.nextLong(1L << dice.nextInt(41)))),
        new Traffic(
            "latencies in every histogram cell, beyond the 16-bit counters",
            1_200_000,
            (i, dice) ->
                new Event(0, "m" + i % 256, "r", dice.nextLong(1L << dice.nextInt(8, 41)))),
        new Traffic(
            "latencies that close in on one value",
            600_000,
            (i, dice) ->
                new Event(0, "m", "r" + i % 3, i % 2 == 0 ? i * 1000L : MAX_LATENCY - i * 1000L)),
        new Traffic(
            "half of each batch in another window",
            100_000,
            (i, dice) -> new Event(i % 2 * 10_000L, "m" + i, "r" + i % 512, i)));
  }

  /** As a string, it takes twice its bytes. */
  private static String wide(int region) {
    return "\u0100%0126d".formatted(region);
  }

  @ParameterizedTest
  @MethodSource("traffic")
  void theChargeCoversTheOwnerAReplayAndThePart(Traffic traffic) {
    SplittableRandom dice = new SplittableRandom(1);
    WindowRecorder neverMeasured = newRecorder();
    WindowRecorder careful = newRecorder();
    WindowRecorder replay = newRecorder();
    int sent = 0;
    for (int sequence = 0, nextCheck = 1; sent < traffic.events(); sequence++) {
      List<Event> events = new ArrayList<>();
      for (int end = Math.min(sent + 1 + sent / 8, sent + 5000); sent < end; sent++) {
        events.add(traffic.event().apply(sent, dice));
      }
      Batch batch = Batch.of(new BatchId("s", "t", sequence), events);
      expect(
          neverMeasured,
          batch,
          Growth.atWorst(batch.size(), batch.bytes().length, batch.regions()));
      expect(careful, batch, careful.growthOf(batch, OPEN));
      long charged = careful.charge().bytes();
      for (WindowRecorder recorder : List.of(neverMeasured, careful, replay)) {
        GroupEntry entry = Entries.of(OPEN, List.of(batch)).stating(allSlow(batch));
        recorder.add(entry, Entries.batchesOf(entry));
      }
      replay.measure();
      assertThat(replay.charge().bytes())
          .isLessThanOrEqualTo(charged)
          .isLessThanOrEqualTo(neverMeasured.charge().bytes());
      if (sent >= nextCheck || sent >= traffic.events()) {
        nextCheck = 8 * sent;
        for (WindowRecorder recorder : List.of(neverMeasured, careful, replay)) {
          assertThat(sizeOf(recorder))
              .as("after %d events", sent)
              .isLessThanOrEqualTo(recorder.charge().bytes());
        }
      }
      careful.measure();
    }

    long held = sizeOf(replay);
    WindowPart part = replay.seal();
    long tables = replay.tables().stream().mapToLong(ShardTable::heapBytes).sum();
    System.out.printf(
        "%s: %,d bytes held, %,d charged, and a part of %,d%n",
        traffic, held, replay.charge().bytes(), sizeOf(part));
    assertThat(sizeOf(List.of(part.summaries(), part.counts())))
        .isLessThanOrEqualTo(part.summaries().heapBytes());
    assertThat(sizeOf(part.suspects())).isLessThanOrEqualTo(part.suspects().heapBytes());
    assertThat(sizeOf(replay.tables())).isLessThanOrEqualTo(tables);
    assertThat(sizeOf(List.of(part, replay))).isLessThanOrEqualTo(replay.charge().bytes());
    assertThat(part.toBytes()).isEqualTo(neverMeasured.seal().toBytes());
  }

  @Test
  void aBatchCoversItsNames() {
    for (int i = 0; i < 200; i++) {
      List<Event> events = new ArrayList<>();
      for (int region = 0; region < i; region++) {
        events.add(new Event(0, "m" + i, i % 2 == 0 ? wide(region) : "" + region, 1));
      }
      Batch batch = Batch.of(new BatchId(wide(i), wide(i), i), events);
      assertThat(sizeOf(batch)).isLessThanOrEqualTo(batch.heapBytes());
    }
  }

  private static NewLimits allSlow(Batch batch) {
    return NewLimits.of(
        IntStream.range(0, batch.regions().size())
            .mapToObj(region -> new NewLimits.Limit(0, region, 0))
            .toList());
  }

  private static void expect(WindowRecorder recorder, Batch batch, Growth growth) {
    recorder.expect(batch, growth, recorder.charge().countNew(growth.regions()));
  }

  private static WindowRecorder newRecorder() {
    return new WindowRecorder(LAYOUT, FoldSettings.of(256, 16), GROUP, 0);
  }

  private static long sizeOf(Object root) {
    return GraphLayout.parseInstance(root).totalSize();
  }
}
