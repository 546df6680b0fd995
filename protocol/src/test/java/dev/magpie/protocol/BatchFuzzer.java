package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Bytes are refused, or else hold events that obey every rule and survive another encoding. */
public final class BatchFuzzer {
  private BatchFuzzer() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    long sequence = Frames.sequenceOf(bytes);
    Batch batch;
    try {
      batch = Batch.parse(bytes);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isIn(Refusal.INVALID, Refusal.TOO_LARGE);
      return;
    }
    List<Event> events = batch.events();
    assertThat(sequence).isEqualTo(batch.id().sequence());
    assertThat(events).hasSize(batch.size()).isEqualTo(Batch.of(batch.id(), events).events());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int start = event.merchantOffset();
      assertThat(event.merchant().getBytes(UTF_8))
          .isEqualTo(Arrays.copyOfRange(batch.bytes(), start, start + event.merchantLength()));
      assertThat(event.timeMs()).isBetween(batch.earliestMs(), batch.latestMs());
    }
  }

  public static void main(String[] args) throws IOException {
    Files.write(Path.of(args[0], "valid"), Batch.of(BatchTest.ID, BatchTest.EVENTS).bytes());
  }
}
