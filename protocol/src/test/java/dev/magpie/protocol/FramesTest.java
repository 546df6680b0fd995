package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final Receipt RECEIPT =
      new Receipt(9, List.of(new Receipt.Redated(0, 179_900_001), new Receipt.Redated(8, -4)));

  @Test
  void repliesSurviveTheWire() {
    for (Reply reply :
        List.of(
            new Reply.Greeting(10_000, List.of("http://a:1", "http://b:2"), 0, "a-cluster", 0),
            new Reply.Greeting(10_000, List.of(), 1_799_000_000_000L, "a-cluster", 300),
            new Reply.Greeting(10_000, List.of(), 0, "a-cluster", 0, Batch.CODED_FORM),
            new Reply.Saved(7, RECEIPT, "http://b:2"),
            new Reply.Saved(7, RECEIPT, null, 0, 2000, List.of()),
            new Reply.Saved(7, RECEIPT, null, 0, 0, List.of(), 450),
            new Reply.Held(null, 1850),
            new Reply.Owner("http://b:2"),
            new Reply.Owner(null),
            new Reply.Saved(7, RECEIPT, null, 5, 0, List.of(new ListPiece(-1, 1, 2, new byte[9]))),
            new Reply.Saved(0, new Receipt(1, List.of()), null))) {
      assertThat(Reply.parse(reply.toBytes())).isEqualTo(reply);
    }
    Reply refused = new Reply.Refused(Frames.NO_SEQUENCE, Refusal.invalid("region", "is"), null);
    assertThat(Reply.parse(refused.toBytes())).usingRecursiveComparison().isEqualTo(refused);

    Receipt rest = new Receipt(1, List.of(new Receipt.Redated(2, 77)));
    PartialReceipt partial = new PartialReceipt(List.of(0, 1), rest);
    byte[] bytes = new Reply.Refused(3, Refusal.conflict("in part").with(partial), null).toBytes();
    assertThat(((Reply.Refused) Reply.parse(bytes)).refusal().partialReceipt()).isEqualTo(partial);
  }

  @Test
  void aReplyCutShortIsRefused() {
    Reply withoutHint = new Reply.Saved(7, RECEIPT, null);
    byte[] whole = new Reply.Saved(7, RECEIPT, "http://b:2").toBytes();
    for (int length = 0; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      if (length == withoutHint.toBytes().length) {
        assertThat(Reply.parse(part)).isEqualTo(withoutHint);
      } else {
        assertThatThrownBy(() -> Reply.parse(part)).isInstanceOf(Refusal.class);
      }
    }
  }

  @Test
  void aReceiptOfWhichAllIsRedatedIsWrittenAsIfItListedEachEvent() {
    for (int saved : new int[] {0, 1, 128, 129, Batch.MAX_EVENTS}) {
      Receipt whole = Receipt.allRedatedTo(179_900_001, saved);
      Receipt listed =
          new Receipt(
              saved,
              IntStream.range(0, saved)
                  .mapToObj(i -> new Receipt.Redated(i, 179_900_001))
                  .toList());
      assertThat(whole).isEqualTo(listed);
      assertThat(Json.toBytes(whole)).isEqualTo(Json.toBytes(listed));
      assertThat(new Reply.Saved(1, whole, null).toBytes())
          .isEqualTo(new Reply.Saved(1, listed, null).toBytes());
    }
  }

  @Test
  void theLargestReceiptFitsAFrame() {
    List<Receipt.Redated> all =
        IntStream.range(0, Batch.MAX_EVENTS)
            .mapToObj(i -> new Receipt.Redated(i, i % 2 == 0 ? Long.MAX_VALUE : 0))
            .toList();
    assertThat(new Reply.Saved(1, new Receipt(all.size(), all), null).toBytes().length)
        .isLessThan(Frames.MAX_REPLY_BYTES);
  }

  @Test
  void anotherVersionIsRefused() {
    byte[] opening = Frames.opening();
    Frames.checkOpening(opening);
    opening[Frames.OPENING_BYTES - 1]++;
    assertThatThrownBy(() -> Frames.checkOpening(opening)).isInstanceOf(Refusal.class);
  }

  @Test
  void aDamagedBatchStillTellsItsSequence() {
    byte[] batch = Batch.of(new BatchId("s", "x", 300), List.of(new Event(1, "m", "r", 2))).bytes();
    assertThat(Frames.sequenceOf(Arrays.copyOf(batch, batch.length - 1))).isEqualTo(300);
    assertThat(Frames.sequenceOf(Arrays.copyOf(batch, 3))).isEqualTo(Frames.NO_SEQUENCE);
  }
}
