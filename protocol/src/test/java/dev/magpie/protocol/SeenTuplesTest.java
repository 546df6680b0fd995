package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SeenTuplesTest {
  @Test
  void moreTuplesThanSlotsAreEachReadAsTheyWereWritten() {
    for (int i = 0; i < 100_000; i++) {
      Labels labels = Labels.of(Map.of("id", i, "wide", "w".repeat(1 + i % 128)));
      ByteSink out = new ByteSink(64);
      labels.writeTo(out);
      labels.writeTo(out);
      ByteSource in = new ByteSource(out.toBytes());
      assertThat(SeenTuples.read(in)).isEqualTo(labels);
      assertThat(SeenTuples.read(in)).isEqualTo(labels);
      assertThat(in.hasMore()).isFalse();
    }
  }

  @Test
  void aBadTupleIsRefusedEachTime() {
    byte[] bytes = new ByteSink(16).unsigned(1).text("Key").text("value").toBytes();
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> SeenTuples.read(new ByteSource(bytes))).isInstanceOf(Refusal.class);
    }
  }
}
