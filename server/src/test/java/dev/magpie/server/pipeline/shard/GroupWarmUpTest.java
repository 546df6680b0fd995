package dev.magpie.server.pipeline.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GroupWarmUpTest {
  @Test
  void foldsEveryShardAndMeetsLateEvents() {
    WindowPart root = GroupWarmUp.run(() -> false);
    assertThat(root.summaries().shards().missing(GroupWarmUp.LAYOUT.shards())).isEmpty();
    assertThat(root.counts().redated()).isPositive();
  }

  @Test
  void doesNothingMoreOnceItIsNeedless() {
    AtomicInteger asked = new AtomicInteger();
    assertThatThrownBy(() -> GroupWarmUp.run(() -> asked.incrementAndGet() >= 3))
        .isInstanceOf(CancellationException.class);
    assertThat(asked).hasValue(3);
  }
}
