package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A batch's tuples stay in its bytes. */
class OwnTuplesTest {
  private static final BatchId ID = new BatchId("api", BatchId.RAW + "s", 0);

  private static Labels eightShortLabels(int number) {
    Map<String, Object> labels = new HashMap<>();
    for (int i = 0; i < Labels.MAX_COUNT; i++) {
      labels.put(String.valueOf((char) ('a' + i)), number >> (2 * i) & 3);
    }
    return Labels.of(labels);
  }

  private static byte[] frameOf(List<Labels> tuples) {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < tuples.size(); i++) {
      builder.add(new Event(i, "m", "eu", 1));
      builder.describeLast(tuples.get(i), new Amount(1, Integer.toString(i, 36)));
    }
    return builder.toBytes(ID, 0);
  }

  @Test
  void eachIsReadAsItWasWritten() {
    List<Labels> tuples =
        IntStream.range(0, 20_000)
            .mapToObj(i -> i % 15_000)
            .map(i -> Labels.of(Map.of("id", i, "wide", "w".repeat(1 + i % 128))))
            .toList();
    assertThat(Batch.parse(frameOf(tuples)).events().stream().map(Event::labels).toList())
        .isEqualTo(tuples);
  }

  @Test
  void parsingTakesNoMemoryForTuplesOrUnits() {
    byte[] frame =
        frameOf(
            IntStream.range(0, Batch.MAX_EVENTS)
                .mapToObj(OwnTuplesTest::eightShortLabels)
                .toList());
    Batch.parseFrame(frame);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Batch batch = Batch.parseFrame(frame);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(frame.length / 10);
    assertThat(batch.heapBytes()).isLessThan(frame.length + 4096);
  }

  @Test
  void aLengthThatTakesMoreBytesThanItNeedsMakesNoOtherTuple() {
    byte[] padded = {(byte) 0x81, 0, (byte) 0x81, 0, 'k', 1, 'v'};
    assertThat(Labels.read(new ByteSource(padded)))
        .isEqualTo(Labels.of(Map.of("k", "v")))
        .hasSameHashCodeAs(Labels.of(Map.of("k", "v")));
  }

  @Test
  void aBadTupleIsRefused() {
    for (List<String> texts :
        List.of(
            List.of("Key", "v"),
            List.of("é", "v"),
            List.of("k".repeat(33), "v"),
            List.of("k", ""),
            List.of("b", "v", "a", "v"),
            List.of("a", "v", "a", "w"))) {
      ByteSink out = new ByteSink(16).unsigned(texts.size() / 2);
      texts.forEach(out::text);
      assertThatThrownBy(() -> Labels.read(new ByteSource(out.toBytes())))
          .isInstanceOf(Refusal.class);
    }
  }
}
