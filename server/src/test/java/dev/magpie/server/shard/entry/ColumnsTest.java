package dev.magpie.server.shard.entry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.log.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private final Random random = new Random(5);

  @Test
  void batchesComeBackWhateverTheyHold() {
    for (int round = 0; round < 200; round++) {
      int merchants = 1 << random.nextInt(16);
      List<Batch> batches =
          Stream.generate(() -> batchOf(1 + random.nextInt(300), () -> anyEvent(merchants)))
              .limit(random.nextInt(8))
              .toList();
      Columns columns = new Columns(Columns.encode(batches));
      assertThat(columns.batches())
          .map(Batch::bytes)
          .containsExactlyElementsOf(batches.stream().map(Batch::bytes).toList());
      assertThat(columns.heads())
          .containsExactlyElementsOf(batches.stream().map(ColumnsTest::headOf).toList());
      assertThat((long) columns.merchantCount())
          .isEqualTo(
              batches.stream()
                  .flatMap(batch -> batch.events().stream().map(Event::merchant))
                  .distinct()
                  .count());
    }
  }

  @Test
  void theFullestEntryFitsTheLogUnpacked() {
    List<Batch> batches = new ArrayList<>();
    for (int bytes = 0; bytes < GroupEntry.FULL_BYTES; ) {
      long timeMs = batches.size() % 2 * (Event.TIME_LIMIT_MS - 1);
      String region = Integer.toString(random.nextInt(1000), 36);
      Batch batch = Batch.of(new BatchId("s", "t", 0), List.of(new Event(timeMs, "m", region, 0)));
      batches.add(batch.sentWith("t".repeat(63), TokenLimits.NONE));
      bytes += Columns.bytesOf(batches.get(batches.size() - 1));
    }
    batches.add(
        batchOf(Batch.MAX_EVENTS, () -> new Event(0, "%037d".formatted(random.nextInt()), "r", 0)));
    assertThat(Columns.encode(batches).stream().mapToInt(column -> column.length).sum())
        .isLessThan(LogStore.MAX_ENTRY_BYTES - 1024);
  }

  private Event anyEvent(int merchants) {
    int merchant = random.nextInt(merchants);
    String name = (merchant % 5 == 0 ? "\u00e9" : "") + merchant;
    return new Event(
        random.nextLong() >> (11 + random.nextInt(53)),
        merchant % 5 == 1 ? name + "x".repeat(128 - name.length() - merchant % 3) : name,
        "r" + random.nextInt(200),
        random.nextLong() >>> (24 + random.nextInt(40)));
  }

  private Batch batchOf(int size, Supplier<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    Stream.generate(events).limit(size).forEach(builder::add);
    long sequence = random.nextLong(1L << 62);
    BatchId id = new BatchId("s" + random.nextInt(9), "t" + random.nextInt(9), sequence);
    return Batch.parse(builder.toBytes(id, random.nextLong(sequence + 1)));
  }

  private static Columns.Head headOf(Batch batch) {
    return new Columns.Head(
        batch.id(),
        batch.settledBelow(),
        batch.label(),
        batch.size(),
        batch.earliestMs(),
        batch.latestMs());
  }
}
