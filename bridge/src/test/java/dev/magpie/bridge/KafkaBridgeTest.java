package dev.magpie.bridge;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.client.http.ClusterApi;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a bridge does when Kafka's clients cannot even be made. */
class KafkaBridgeTest {
  // It fails to resolve as a vanished name does, and no name server is asked.
  private static final String UNRESOLVABLE = "[1::2::3]:9092";

  private final ClusterApi cluster = new ClusterApi(List.of(URI.create("http://127.0.0.1:1")));

  @Test
  void aRunningBridgeWaitsForItsBrokersNameToResolveAgain() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", UNRESOLVABLE));
    // The interrupt ends the pause before the second try, so it shows that the bridge got there.
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> bridge.keepJoining(cluster, counts -> {}))
          .isInstanceOf(InterruptedException.class);
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void atTheStartSuchANameIsAMistakeInTheOptions() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", UNRESOLVABLE));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridge.run(cluster, counts -> {}))
        .withMessageContaining("No resolvable bootstrap urls");
  }

  @Test
  void anyOtherBadPropertyStopsTheBridge() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", "127.0.0.1:1", "retries", "many"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridge.keepJoining(cluster, counts -> {}))
        .withMessageContaining("retries");
  }

  private static KafkaBridge bridgeWith(Map<String, String> properties) {
    return new KafkaBridge(
        new BridgeSettings(
            "t", "g", null, null, InDoubt.STOP, Map.of(), new EventFormat(Map.of()), properties));
  }
}
