package dev.magpie.summary.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WireTest {
  private static final Envelope ENVELOPE = new Envelope('T', 3);

  @Test
  void valuesComeBackAsWritten() {
    WireWriter out = new WireWriter();
    for (int bit = 0; bit < 63; bit++) {
      out.writeVarint(1L << bit);
      out.writeVarint((2L << bit) - 1);
      out.writeSignedVarint(-2L << bit);
      out.writeSignedVarint((2L << bit) - 1);
    }
    out.writeString("é".repeat(5000));
    out.writeString("");
    IntStream.range(0, 20_000).forEach(out::writeByte);
    WireReader in = new WireReader(out.toByteArray());
    for (int bit = 0; bit < 63; bit++) {
      assertThat(in.readVarint()).isEqualTo(1L << bit);
      assertThat(in.readVarint()).isEqualTo((2L << bit) - 1);
      assertThat(in.readSignedVarint()).isEqualTo(-2L << bit);
      assertThat(in.readSignedVarint()).isEqualTo((2L << bit) - 1);
    }
    assertThat(in.readString()).isEqualTo("é".repeat(5000));
    assertThat(in.readString()).isEmpty();
    IntStream.range(0, 20_000).forEach(i -> assertThat(in.readByte()).isEqualTo(i % 256));
    assertThat(in.remaining()).isZero();
  }

  @Test
  void malformedValuesAreRefused() {
    assertRefused("80", WireReader::readVarint, "ends too early");
    assertRefused("8000", WireReader::readVarint, "padded");
    assertRefused("ffffffffffffffffff01", WireReader::readVarint, "too large");
    assertRefused("ffffffffffffffffff02", WireReader::readSignedVarint, "too large");
    assertRefused("06", in -> in.readInt("depth", 1, 5), "depth is 6");
    assertRefused("00", in -> in.readInt("depth", 1, 5), "depth is 0");
    assertRefused("02000000", in -> in.readCount("pairs", 2), "more than the bytes can hold");
    assertRefused("00", in -> in.readBytes(Integer.MAX_VALUE), "ends too early");
    assertRefused("00", in -> in.readBytes(new byte[2], 0, 2), "ends too early");
    assertRefused("01ff", WireReader::readString, "not UTF-8");
  }

  @Test
  void everyFlippedBitAndEveryCutIsNoticed() {
    byte[] bytes = ENVELOPE.wrap(out -> out.writeString("magpie"));
    assertThat(ENVELOPE.<String>unwrap(bytes, WireReader::readString)).isEqualTo("magpie");
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      assertUnwrapFails(ENVELOPE, flipped, "checksum");
      assertUnwrapFails(ENVELOPE, Arrays.copyOf(bytes, bit / 8), "damaged");
    }
  }

  @Test
  void otherKindsVersionsAndTrailingBytesAreRefused() {
    byte[] bytes = ENVELOPE.wrap(out -> out.writeString("magpie"));
    assertUnwrapFails(new Envelope('U', 3), bytes, "another kind");
    assertUnwrapFails(new Envelope('T', 4), bytes, "version 3");
    byte[] longer = Forgery.withValidChecksum(Arrays.copyOf(bytes, bytes.length + 1));
    assertUnwrapFails(ENVELOPE, longer, "follow its end");
  }

  private static void assertUnwrapFails(Envelope envelope, byte[] bytes, String reason) {
    assertThatThrownBy(() -> envelope.unwrap(bytes, WireReader::readString))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }

  private static void assertRefused(String hex, Consumer<WireReader> read, String reason) {
    assertThatThrownBy(() -> read.accept(new WireReader(HexFormat.of().parseHex(hex))))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }
}
