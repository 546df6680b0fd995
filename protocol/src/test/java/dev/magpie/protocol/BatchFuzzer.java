package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.RandomEvents.Whole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Bytes are refused, or else hold events that obey every rule and survive another encoding. */
public final class BatchFuzzer {
  /** The one that a batch may use. It has some of the names of {@link RandomEvents}. */
  private static final NameList LIST =
      NameList.of(
          7,
          List.of("région-0", "région-2"),
          IntStream.range(0, 100).mapToObj(Integer::toString).toList(),
          List.of(Labels.NONE, Labels.of(Map.of("k", "v"))));

  private BatchFuzzer() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    isTaken(bytes);
  }

  static boolean isTaken(byte[] bytes) {
    long sequence = Frames.sequenceOf(bytes);
    Batch batch;
    try {
      batch = Batch.parse(bytes).withList(LIST);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isIn(Refusal.INVALID, Refusal.TOO_LARGE);
      return false;
    }
    List<Event> events = batch.events();
    assertThat(sequence).isEqualTo(batch.id().sequence());
    assertThat(events).hasSize(batch.size()).isEqualTo(Batch.of(batch.id(), events).events());
    int[] smallLatenciesUs = new DecodedEvents().load(batch).smallLatenciesUs();
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int start = event.merchantOffset();
      byte[] name =
          Arrays.copyOfRange(event.merchantBytes(), start, start + event.merchantLength());
      assertThat(event.merchant().getBytes(UTF_8)).isEqualTo(name);
      assertThat(event.timeMs()).isBetween(batch.earliestMs(), batch.latestMs());
      if (smallLatenciesUs != null) {
        assertThat(event.latencyUs()).isEqualTo(smallLatenciesUs[event.index()]);
      }
    }
    assertThat(batch.lengthInRows()).isEqualTo(batch.spelt().bytes().length);
    List<Whole> all = RandomEvents.readFrom(batch);
    NameList other = batch.listId() == NameList.NO_ID ? LIST : NameList.NONE;
    CodedEvents again = CodedEvents.of(batch, other);
    again.checkAgainst(other);
    assertThat(RandomEvents.readFrom(Batch.ofCoded(batch.id(), 0, batch.retryInfo(), again, other)))
        .isEqualTo(all);
    return true;
  }

  /** Small valid frames of form 6, of many shapes. */
  static List<byte[]> codedFrames(int count) {
    List<byte[]> frames = new ArrayList<>();
    for (int seed = 0; seed < count; seed++) {
      List<Whole> events = new RandomEvents(seed).events().stream().limit(seed % 40).toList();
      NameList list = seed % 3 == 0 ? NameList.NONE : LIST;
      BatchId id = new BatchId("a", seed % 6 == 0 ? "s" : BatchId.RAW, 1);
      frames.add(RandomEvents.builderOf(events).toCoded(id, 0, 5, 5, list, LIST.progress()));
    }
    return frames;
  }

  public static void main(String[] args) throws IOException {
    Files.write(Path.of(args[0], "valid"), Batch.of(BatchTest.ID, BatchTest.EVENTS).bytes());
    List<byte[]> frames = codedFrames(120);
    for (int i = 0; i < frames.size(); i++) {
      Files.write(Path.of(args[0], "coded-" + i), frames.get(i));
    }
  }
}
