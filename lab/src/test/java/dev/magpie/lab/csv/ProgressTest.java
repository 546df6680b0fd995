package dev.magpie.lab.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class ProgressTest {
  @Test
  void aShortFilePassesInSilenceHoweverLongItTakes() throws InterruptedException {
    List<String> notes = new ArrayList<>();
    FileProgress progress = new FileProgress(notes::add);
    while (notes.isEmpty()) {
      Thread.sleep(10);
      progress.report(3, () -> "short");
      progress.report(3_000_000, () -> "long");
    }
    assertThat(notes).containsExactly("long");
  }
}
