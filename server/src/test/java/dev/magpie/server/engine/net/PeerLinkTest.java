package dev.magpie.server.engine.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import org.junit.jupiter.api.Test;

/** These are the failures that the two transports gave on a German system. */
class PeerLinkTest {
  private static final String REFUSED = "Verbindungsaufbau abgelehnt: /127.0.0.1:9";

  @Test
  void aRefusalIsKnownInAnyLanguage() {
    assertThat(new ConnectException(REFUSED)).matches(PeerLink::isRefusal);
    assertThat(new ConnectException("finishConnect(..) failed with error(-111): " + REFUSED))
        .matches(PeerLink::isRefusal);
  }

  @Test
  void aNodeThatCannotBeReachedMayBeAlive() {
    assertThat(
            new Throwable[] {
              new ConnectException("connect(..) failed with error(-13): Keine Berechtigung"),
              new NoRouteToHostException("Keine Route zum Zielrechner"),
              new ConnectTimeoutException("connection timed out after 1000 ms")
            })
        .noneMatch(PeerLink::isRefusal);
  }
}
