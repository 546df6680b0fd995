package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.api.Quota.Caller;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBufferTest {
  private static final int FLOOD_BYTES = 500_000;
  private static final int LIGHT_BYTES = 2_000_000;

  // As on the default heap.
  private final ArrivingRequests room = new ArrivingRequests(40 << 20);
  private final List<RequestBuffer> received = new ArrayList<>();

  @Test
  void oneFloodLeavesRoomForALighterCaller() {
    flood(1);
    assertThat(receives("light", LIGHT_BYTES)).isTrue();
  }

  @Test
  void threeFloodsLeaveRoomForALighterCaller() {
    flood(3);
    assertThat(receives("light", LIGHT_BYTES)).isTrue();
  }

  @Test
  void aRequestThatHasGivenWayIsRefusedAndTheOthersFitTheRoom() {
    flood(3);
    IntStream.range(0, 10).forEach(i -> assertThat(receives("light-" + i, LIGHT_BYTES)).isTrue());

    long kept = 0;
    for (RequestBuffer buffer : received) {
      try {
        kept += buffer.toBytes().length;
      } catch (Refusal gaveWay) {
        assertThat(buffer.size()).isEqualTo(FLOOD_BYTES);
      }
      buffer.clear();
    }
    assertThat(kept).isBetween(30L << 20, 40L << 20);
    assertThat(receives("alone", 40 << 20)).isTrue();
  }

  /** The callers take turns, for long enough that each is refused. Nothing is answered. */
  private void flood(int callers) {
    for (int i = 0; i < 100 * callers; i++) {
      receives("flood-" + i % callers, FLOOD_BYTES);
    }
  }

  private boolean receives(String host, int bytes) {
    RequestBuffer buffer =
        new RequestBuffer(room, Runnable::run, () -> new Caller(RetryInfo.NO_TOKEN, host));
    try {
      buffer.append(Unpooled.wrappedBuffer(new byte[bytes]), bytes, bytes);
      return received.add(buffer);
    } catch (Refusal refused) {
      buffer.clear();
      return false;
    }
  }
}
