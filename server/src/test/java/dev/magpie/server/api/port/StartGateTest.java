package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class StartGateTest {
  private final StartGate gate = new StartGate();
  private final Channel listener = new EmbeddedChannel();

  @Test
  void onlyACrowdIsLeftWaitingAndOnlyUntilTheGateOpens() {
    accept(StartGate.CROWD - 1);
    assertThat(gate.hasMetACrowd()).isFalse();
    assertThat(listener.config().isAutoRead()).isTrue();

    accept(1);
    assertThat(gate.hasMetACrowd()).isTrue();
    assertThat(listener.config().isAutoRead()).isFalse();

    gate.open();
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void anOpenGateNeverCloses() {
    gate.open();
    accept(2 * StartGate.CROWD);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  private void accept(int connections) {
    for (int i = 0; i < connections; i++) {
      gate.noteAccepted(listener);
    }
  }
}
