package dev.magpie.server.group.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SampleWindowTest {
  @Test
  void foldsEveryShardAndMeetsLateEvents() {
    WindowPart root = SampleWindow.fold(() -> false);
    assertThat(root.summaries().shards().missing(SampleWindow.LAYOUT.shards())).isEmpty();
    assertThat(root.counts().redated()).isPositive();
  }

  @Test
  void doesNothingMoreOnceItIsNeedless() {
    AtomicInteger asked = new AtomicInteger();
    assertThatThrownBy(() -> SampleWindow.fold(() -> asked.incrementAndGet() >= 3))
        .isInstanceOf(CancellationException.class);
    assertThat(asked).hasValue(3);
  }
}
