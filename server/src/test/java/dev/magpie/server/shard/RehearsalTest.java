package dev.magpie.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void foldsEveryShardAndMeetsLateEvents() {
    WindowPart root = Rehearsal.run(() -> false);
    assertThat(root.summaries().shards().missing(Rehearsal.LAYOUT.shards())).isEmpty();
    assertThat(root.counts().redated()).isPositive();
  }
}
