package dev.magpie.server.engine.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaddingTest {
  private static final int ETHERNET_MTU = 1500;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "failover.takeover.Heartbeats$Heartbeat",
        "failover.takeover.Heartbeats$Reply",
        "engine.metadata.voter.LeaderFitness$Probe",
        "engine.metadata.voter.LeaderFitness$Echo"
      })
  void aMessageThatTestsALinkFillsAPacket(String name) throws Exception {
    Class<?> type = Class.forName("dev.magpie.server." + name);
    Object smallest = read(PeerFrames.answer(PeerFrames.REPLY, 0, Map.of()), type);
    ByteBuf frame = PeerFrames.answer(PeerFrames.REPLY, 0, smallest);

    assertThat(frame.readableBytes()).isGreaterThan(ETHERNET_MTU);
    assertThat(read(frame, type)).isEqualTo(smallest);
  }

  private static Object read(ByteBuf frame, Class<?> type) throws Exception {
    try {
      return PeerFrames.readBody(frame.skipBytes(Integer.BYTES + 1 + Long.BYTES), type);
    } finally {
      frame.release();
    }
  }
}
