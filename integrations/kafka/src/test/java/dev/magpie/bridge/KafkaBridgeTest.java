package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.sun.net.httpserver.HttpServer;
import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
      assertThatThrownBy(() -> bridge.keepJoining(cluster, new TopicMemory(), counts -> {}))
          .isInstanceOf(InterruptedException.class);
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  @Timeout(60)
  void aRunningBridgeFindsANodeThatIsListedOnlyLater() throws Exception {
    AtomicReference<String> listed = new AtomicReference<>("");
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        request -> {
          request.sendResponseHeaders(200, 0);
          request.getResponseBody().write(("{\"nodes\": [" + listed + "]}").getBytes(UTF_8));
          request.close();
        });
    node.start();
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", UNRESOLVABLE));
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try {
      URI given = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      ClusterApi nodes = ClusterApi.discover(List.of(given), "ingest");
      listed.set("{\"url\": \"http://127.0.0.1:1\", \"up\": true, \"roles\": [\"ingest\"]}");
      Future<?> running =
          thread.submit(
              () -> {
                bridge.keepJoining(nodes, new TopicMemory(), counts -> {});
                return true;
              });
      while (nodes.urls().size() == 1 && !running.isDone()) {
        Thread.sleep(20);
      }
      assertThat(nodes.urls()).contains(URI.create("http://127.0.0.1:1"));
    } finally {
      bridge.stop();
      thread.shutdownNow();
      node.stop(0);
    }
  }

  @Test
  void atTheStartSuchANameIsAMistakeInTheOptions() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", UNRESOLVABLE));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridge.run(() -> cluster, counts -> {}))
        .withMessageContaining("No resolvable bootstrap urls");
  }

  @Test
  void kafkaIsAskedBeforeAnyNodeIsWaitedFor() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", UNRESOLVABLE));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridge.run(() -> fail("the nodes were asked first"), counts -> {}));
  }

  @Test
  void anyOtherBadPropertyStopsTheBridge() {
    KafkaBridge bridge = bridgeWith(Map.of("bootstrap.servers", "127.0.0.1:1", "retries", "many"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridge.keepJoining(cluster, new TopicMemory(), counts -> {}))
        .withMessageContaining("retries");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          required username="u" password=open sesame;  | Value not specified for key
          sesame username="u";                         | Invalid login module control flag
          required username="u" password="sesame"      | not terminated by semi-colon
          """)
  void aMalformedLoginIsExplainedWithoutItsPassword(String login, String cause) {
    Map<String, String> properties =
        Map.of(
            "bootstrap.servers", "127.0.0.1:1",
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config", PlainLoginModule.class.getName() + " " + login);
    assertThatIllegalArgumentException()
        .isThrownBy(bridgeWith(properties)::counts)
        .withMessageContaining(cause)
        .withMessageNotContaining("sesame")
        .withNoCause();
  }

  @Test
  void aMissingTrustStoreIsNamed() {
    Map<String, String> properties =
        Map.of(
            "bootstrap.servers", "127.0.0.1:1",
            "security.protocol", "SSL",
            "ssl.truststore.location", "missing.jks");
    assertThatIllegalArgumentException()
        .isThrownBy(bridgeWith(properties)::counts)
        .withMessageContaining("missing.jks (NoSuchFileException)");
  }

  @Test
  void kafkasClientLogsInWithOAuth() throws Exception {
    String claims = "{\"sub\":\"bridge\",\"iat\":1,\"exp\":%d}".formatted(Long.MAX_VALUE >> 30);
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String token = "e30." + base64.encodeToString(claims.getBytes(UTF_8)) + ".c2lnbmF0dXJl";
    AtomicInteger logins = new AtomicInteger();
    HttpServer issuer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer.createContext(
        "/",
        request -> {
          logins.incrementAndGet();
          request.sendResponseHeaders(200, 0);
          request.getResponseBody().write(Json.toBytes(Map.of("access_token", token)));
          request.close();
        });
    issuer.start();
    String url = "http://127.0.0.1:" + issuer.getAddress().getPort() + "/token";
    String allowed = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
    System.setProperty(allowed, url);
    try {
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:1",
              "security.protocol",
              "SASL_PLAINTEXT",
              "sasl.mechanism",
              "OAUTHBEARER",
              "sasl.login.callback.handler.class",
              OAuthBearerLoginCallbackHandler.class.getName(),
              "sasl.oauthbearer.token.endpoint.url",
              url,
              "sasl.jaas.config",
              OAuthBearerLoginModule.class.getName() + " required clientId=a clientSecret=b;");
      new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())
          .close();
      assertThat(logins).hasPositiveValue();
    } finally {
      System.clearProperty(allowed);
      issuer.stop(0);
    }
  }

  @Test
  void onlyAnEmptyOrYoungPartitionIsKnownToHaveNoHistory() {
    long nowMs = 1_000_000;
    ListOffsetsResultInfo none = new ListOffsetsResultInfo(-1, -1, Optional.empty());
    assertThat(new History(7, 7, none).mayExistAt(nowMs)).isFalse();
    assertThat(new History(7, 9, none).mayExistAt(nowMs)).isTrue();
    Map.of(5_000L, false, 61_000L, true, -3_600_000L, true)
        .forEach(
            (ageMs, isHistory) -> {
              var first = new ListOffsetsResultInfo(7, nowMs - ageMs, Optional.empty());
              assertThat(new History(7, 9, first).mayExistAt(nowMs)).isEqualTo(isHistory);
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFsecurity.protocol",
        "security.protocol\u00A0",
        "s\0e\0c\0",
        "\"security.protocol\"",
        "SECURITY_PROTOCOL",
        "KAFKA_SECURITY_PROTOCOL",
        "consumer.security.protocol"
      })
  void aNameThatWouldLeaveTlsOffIsRefused(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bridgeWith(Map.of("bootstrap.servers", "127.0.0.1:1", name, "SSL")))
        .withMessageContaining("property");
  }

  /** It is found by reflection, which another version of Kafka's client can break. */
  @Test
  void theIdsThatAConsumerFetchesByCanBeSeen() {
    Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:1");
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      assertThat(TopicLookup.metadataOf(consumer).topicIds()).isEmpty();
    }
  }

  private static KafkaBridge bridgeWith(Map<String, String> properties) {
    return new KafkaBridge(
        new BridgeSettings(
            "t",
            "g",
            null,
            false,
            null,
            InDoubt.STOP,
            Map.of(),
            new EventFormat(Map.of()),
            properties));
  }
}
