package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.FairBudget;
import dev.magpie.server.api.FairBudget.Caller;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestBufferTest {
  private static final int FLOOD_BYTES = 500_000;
  private static final int LIGHT_BYTES = 2_000_000;

  // As on the default heap.
  private final FairBudget budget = new FairBudget(40 << 20, 7);

  @Test
  void oneFloodLeavesRoomForALighterCaller() {
    flood(1);
    assertThat(receives("light", LIGHT_BYTES)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Requests that are arriving never give their room back to a lighter caller",
      withExceptions = AssertionError.class)
  void threeFloodsLeaveRoomForALighterCaller() {
    flood(3);
    assertThat(receives("light", LIGHT_BYTES)).isTrue();
  }

  /** The callers take turns, for long enough that each is refused. Nothing is answered. */
  private void flood(int callers) {
    for (int i = 0; i < 100 * callers; i++) {
      receives("flood-" + i % callers, FLOOD_BYTES);
    }
  }

  private boolean receives(String host, int bytes) {
    RequestBuffer buffer = new RequestBuffer(budget, () -> new Caller(BatchLabel.NO_TOKEN, host));
    try {
      buffer.append(Unpooled.wrappedBuffer(new byte[bytes]), bytes, bytes);
      return true;
    } catch (Refusal refused) {
      return false;
    }
  }
}
