package dev.magpie.server.group.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.SpanLog;
import dev.magpie.server.Spans;
import dev.magpie.server.group.state.SavedBatches;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphLayout;

/** Holds the table's own count of its bytes to the objects that it really keeps on the heap. */
@Tag("slow")
class SessionMemoryTest {
  private static final long WINDOW_MS = 60_000;
  private static final long BUDGET_BYTES = 2 << 20;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(WINDOW_MS, 16, 16), "auto", "auto", 500, 8000, WINDOW_MS);

  private final SavedBatches memory = new SavedBatches(SETTINGS, BUDGET_BYTES);
  private final SpanLog log = new SpanLog(100);
  private long window = 30_000_000;

  @BeforeAll
  static void letJolLookIntoRecords() {
    System.setProperty("jol.magicFieldOffset", "true");
  }

  /** The first letter decides how Java stores a name. "Aa" and "BB" have the same hash code. */
  @ParameterizedTest
  @CsvSource({"a, 0, 0", "a, 90, 0", "\u00e9, 90, 0", "\u0100, 90, 0", "\u0100, 90, 63"})
  void sessionsWithAnyNames(String first, int padding, int tokenLength) {
    for (int round = 0; round < 2; round++) {
      int taken = 0;
      String prefix = first + round + "x".repeat(padding);
      while (offer(prefix + colliding(taken), 0, "t".repeat(tokenLength))) {
        taken++;
      }
      assertWithinBudget();
      for (int sequence = 1; sequence < 60; sequence++) {
        for (int i = 0; i < taken; i++) {
          assertThat(offer(prefix + colliding(i), sequence * 5L, "")).isTrue();
        }
        if (sequence % 20 == 0) {
          memory.age(++window, false);
        }
      }
      assertWithinBudget();
      for (int seal = 0; seal < 20; seal++) {
        memory.age(++window, false);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"api", "otlp-0"})
  void exportsOfManyTokens(String source) {
    Random random = new Random(1);
    for (int seal = 0; seal < 12; seal++) {
      memory.age(++window, false);
      for (int i = 0; i < 9000; i++) {
        offer(Spans.batchOf(source, random.nextLong(), List.of(late())), "t".repeat(60) + i % 20);
      }
      assertWithinBudget();
    }
    assertThat(memory.usage().fullness()).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 600", "1, 10", "100, 0", "100, 600"})
  void spansOfManySources(int spansEach, int minutesAhead) {
    for (int seal = 0; seal < 10; seal++) {
      memory.age(++window, false);
      Event event = new Event((window + minutesAhead) * WINDOW_MS, "m", "r", 1);
      for (int i = 0; i < 500; i++) {
        offer(Spans.batchOf(seal + "-" + i, 0, Collections.nCopies(spansEach, event)), "");
      }
    }
    assertWithinBudget();
  }

  private void assertWithinBudget() {
    long counted = memory.heapBytes();
    long retained = GraphLayout.parseInstance(memory).totalSize();
    List<byte[]> checkpoint = memory.checkpoint();
    SavedBatches loaded = new SavedBatches(SETTINGS, BUDGET_BYTES);
    checkpoint.forEach(loaded::load);
    long real =
        Math.max(retained, GraphLayout.parseInstance(loaded).totalSize())
            + checkpoint.stream().mapToInt(part -> part.length).sum();

    assertThat(counted).isLessThanOrEqualTo(BUDGET_BYTES);
    assertThat(real).as("with its checkpoint").isBetween(counted / 2, counted);
    assertThat(loaded.heapBytes()).isEqualTo(memory.heapBytes());
  }

  private boolean offer(String name, long sequence, String token) {
    return offer(Batch.of(new BatchId(name, name, sequence), List.of(late())), token);
  }

  /** A late event's window assignment must be remembered too. */
  private Event late() {
    return new Event((window - 5) * WINDOW_MS, "m", "r", 1);
  }

  private boolean offer(Batch sent, String token) {
    Batch batch = sent.sentWith(token, TokenLimits.NONE);
    OpenWindows open = new OpenWindows(window, window + 1);
    if (batch.spans().size() > 0 && log.newSpansOf(memory, batch, open).rejection() != null) {
      return false;
    }
    try {
      memory.checkRoom(batch, open);
    } catch (Refusal full) {
      return false;
    }
    log.add(memory, batch, open);
    return true;
  }

  private static String colliding(int number) {
    return Integer.toBinaryString(number | 1 << 14).replace("0", "Aa").replace("1", "BB");
  }
}
