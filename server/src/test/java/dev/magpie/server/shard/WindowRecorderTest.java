package dev.magpie.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.summary.FoldSettings;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowRecorderTest {
  @Test
  void entriesThatListManyRegionsForOneEventDoNotPileUp() {
    ByteSink bytes = new ByteSink(0).unsigned(1).text("s").text("t").unsigned(0).unsigned(0);
    bytes.unsigned(1000);
    for (int region = 0; region < 1000; region++) {
      bytes.text("%0128d".formatted(region));
    }
    bytes.unsigned(1).text("m").unsigned(0).signed(0).unsigned(5);
    Batch batch = Batch.parse(bytes.toBytes());
    WindowRecorder recorder =
        new WindowRecorder(new Layout(10_000, 1, 1, 1), FoldSettings.of(1, 1), 0, 0);

    List<WeakReference<Columns>> entries = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      Columns columns = Columns.of(List.of(batch));
      entries.add(new WeakReference<>(columns));
      recorder.add(columns, new OpenWindows(0, 1));
    }
    System.gc();

    assertThat(entries.stream().filter(entry -> entry.get() != null).count()).isLessThan(50);
    assertThat(recorder.seal().summaries().events()).isEqualTo(400);
  }
}
