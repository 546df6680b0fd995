package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BatchSplitterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aPieceIsWhatBuildingAndCheckingItWouldGive() {
    for (int round = 0; round < 200; round++) {
      int pieces = 1 + random.nextInt(20);
      List<Event> events = Stream.generate(this::anyEvent).limit(random.nextInt(100)).toList();
      BatchId id = new BatchId("source", "session", 9);
      Batch whole = Batch.parse(bytesOf(id, events)).sentWith("token", TokenLimits.DEFAULT);
      BatchSplitter splitter =
          new BatchSplitter(whole, pieces, event -> event.merchantLength() % pieces);

      for (int i = 0; i < pieces; i++) {
        int piece = i;
        List<Event> own =
            events.stream().filter(event -> event.merchant().length() % pieces == piece).toList();
        assertThat(splitter.hasEvents(piece)).isEqualTo(!own.isEmpty());
        assertThat(splitter.piece(piece))
            .usingRecursiveComparison()
            .isEqualTo(Batch.parsePiece(bytesOf(id, own), whole.retryInfo(), whole.limits()));
      }
    }
  }

  private static byte[] bytesOf(BatchId id, List<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);
    return builder.toBytes(id, 7);
  }

  private Event anyEvent() {
    return new Event(
        random.nextLong() >> (11 + random.nextInt(53)),
        "m".repeat(1 + random.nextInt(Names.MAX_BYTES)),
        "r" + random.nextInt(30),
        random.nextLong() >>> (24 + random.nextInt(40)));
  }
}
