package dev.magpie.server.group.entry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchCursorTest {
  @Test
  void givesEveryFieldOfEveryEventAlsoAfterAnEmptyBatch() {
    Random random = new Random(1);
    List<Batch> batches = new ArrayList<>();
    for (int size : new int[] {300, 0, 1, 40}) {
      List<Event> events = new ArrayList<>();
      while (events.size() < size) {
        events.add(
            new Event(
                random.nextInt(5000),
                "m".repeat(1 + random.nextInt(100)),
                "r" + random.nextInt(5),
                random.nextLong(1L << random.nextInt(41)),
                random.nextInt(4) == 0));
      }
      batches.add(Batch.of(new BatchId("api-" + size, "s", 0), events));
    }
    Dictionary names = new Dictionary();
    Columns columns = Columns.parse(Columns.of(batches).items()).readInto(names);
    BatchCursor cursor = columns.cursor();
    for (Batch batch : batches) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.head().id()).isEqualTo(batch.id());
      assertThat(eventsAt(cursor, names, columns.regions())).isEqualTo(batch.events());
    }
    assertThat(cursor.next()).isFalse();
  }

  @Test
  void listsTheSlowEventsAtEveryWidthOfLatencies() {
    Random random = new Random(1);
    for (int width = 0; width <= 40; width++) {
      long[] us = random.longs(60 + width, 0, 1L << width).toArray();
      List<Event> events =
          Arrays.stream(us).mapToObj(one -> new Event(one % 999, "m", "r", one)).toList();
      BatchCursor cursor =
          Columns.of(List.of(Batch.of(new BatchId("api", "s", 0), events))).cursor();
      cursor.next();
      for (long least :
          new long[] {1, us[0] + 1, Math.max(1, us[0]), 1L << width, Long.MAX_VALUE}) {
        int[] slow = new int[us.length];
        assertThat(Arrays.copyOf(slow, cursor.listSlow(least, slow)))
            .isEqualTo(IntStream.range(0, us.length).filter(i -> us[i] >= least).toArray());
      }
    }
  }

  private static List<Event> eventsAt(BatchCursor cursor, Dictionary names, List<String> regions) {
    long[] timesMs = new long[cursor.head().size()];
    int[] failed = new int[timesMs.length];
    cursor.readTimes(timesMs);
    int failures = cursor.listFlagged(EventFlags.FAILED, failed);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < timesMs.length; i++) {
      int merchant = cursor.merchantOf(i);
      assertThat(cursor.mayHaveRegion(cursor.regionOf(i))).isTrue();
      events.add(
          new Event(
              timesMs[i],
              new String(names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant), UTF_8),
              regions.get(cursor.regionOf(i)),
              cursor.latencyUsOf(i),
              Arrays.binarySearch(failed, 0, failures, i) >= 0));
    }
    return events;
  }
}
