package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * The examples in the protocol's page are what the code reads and writes. Logs hold such bytes, so
 * a change to them needs a new form.
 */
class SpecificationTest {
  private static final Path PAGE = Path.of("../docs/design/binary-protocol.md");
  private static final BatchId ID = new BatchId("a", "stamped:raw:x", 1);

  private static final NameList LIST =
      NameList.of(7, List.of("eu"), List.of("acct_a1", "acct_b2", "acct_c3"), List.of());

  /** The payload of the frame in the first block of code after these words. */
  private static byte[] exampleAfter(String words) throws IOException {
    String page = Files.readString(PAGE);
    assertThat(page).containsOnlyOnce(words);
    String block = page.substring(page.indexOf(words)).split("```", 3)[1];
    String digits =
        block.lines().map(line -> line.replaceAll("#.*| ", "")).collect(Collectors.joining());
    ByteBuffer frame = ByteBuffer.wrap(HexFormat.of().parseHex(digits));
    byte[] payload = new byte[frame.getInt()];
    assertThat(frame.get(payload).hasRemaining()).isFalse();
    return payload;
  }

  private static void assertIsExample(byte[] written, String words) throws IOException {
    HexFormat hex = HexFormat.ofDelimiter(" ").withUpperCase();
    assertThat(hex.formatHex(written)).isEqualTo(hex.formatHex(exampleAfter(words)));
  }

  @Test
  void rows() throws IOException {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(1000, "m", "eu", 300, true));

    assertIsExample(builder.toBytes(ID, 0, 1000, 1000), "Its one event");
  }

  @Test
  void aReceiptWithAList() throws IOException {
    Reply saved =
        new Reply.Saved(0, new Receipt(2, List.of()), null, 900, 0, List.of(LIST.piece(0)));

    assertIsExample(saved.toBytes(), "This receipt");
    assertThat(Reply.parse(exampleAfter("This receipt"))).isEqualTo(saved);
  }

  @Test
  void codedEvents() throws IOException {
    List<Event> events =
        List.of(
            new Event(1000, "acct_a1", "eu", 300),
            new Event(1002, "acct_f00", "eu", 420),
            new Event(1002, "acct_c3", "us", 310, true),
            new Event(1009, "acct_f00", "eu", 900),
            new Event(1010, "acct_7e", "eu", 350));
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);

    assertIsExample(builder.toCoded(ID, 1, 1020, 1010, LIST, LIST.progress()), "five events");
    assertThat(Batch.parse(exampleAfter("five events")).withList(LIST).events()).isEqualTo(events);
  }

  @Test
  void aRefusalSaysWhereANumberIsTooLarge() throws IOException {
    byte[] payload = exampleAfter("five events");
    int options = 32;
    payload[options] = 9;

    assertThatThrownBy(() -> Batch.parse(payload))
        .hasMessageEndingWith("ends at offset 32 is too large: 9, where at most 7 may be");
  }

  @Test
  void labelsAndAmounts() throws IOException {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(1000, "m", "eu", 300));
    builder.describeLast(Labels.of(Map.of("v", "42")), new Amount(129, "USD"));
    builder.add(new Event(1000, "m", "eu", 300));

    assertIsExample(builder.toBytes(ID, 1, 1020, 1010), "Of these two events");
  }
}
