package dev.magpie.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes that stop halfway. The engine here is the JDK's, and BoringSSL end to end. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketLinkTest implements Host.Guest {
  private static ServerSocketFactory secured;
  private static Credentials trusting;

  private final EventLoop loop = EventLoop.start("test");
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

  @BeforeAll
  static void certify(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("node.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", "node", "-keyalg", "EC", "-dname", "CN=node"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", "secret"));
    command.addAll(List.of("-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    secured = context.getServerSocketFactory();
    String encoded = Base64.getEncoder().encodeToString(store.getCertificate("node").getEncoded());
    String pem = "-----BEGIN CERTIFICATE-----\n" + encoded + "\n-----END CERTIFICATE-----\n";
    trusting = Credentials.NONE.withCa(Files.writeString(dir.resolve("ca.pem"), pem, US_ASCII));
  }

  @AfterEach
  void stop() {
    loop.close();
  }

  @Override
  public void wake() {}

  @Override
  public void replied(Host.Link link, Reply reply) {
    heard.add(reply);
  }

  @Override
  public void broke(Host.Link link, String reason) {
    heard.add(reason);
  }

  private Host.Link connect(String url, Credentials credentials) {
    SocketHost host =
        new SocketHost(loop, new Dialer(List.of(url), credentials), InstantSource.system());
    return CompletableFuture.supplyAsync(() -> host.connect(url, this), loop::offer).join();
  }

  /** Each batch is a megabyte, and each receipt is longer than a TLS record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moreThanTheSocketHoldsArrivesWholeAndInOrder(boolean withTls) throws Exception {
    List<Event> events =
        IntStream.range(0, 40_000).mapToObj(i -> new Event(i, "merchant-" + i, "r", i)).toList();
    Receipt receipt =
        new Receipt(
            events.size(),
            IntStream.range(0, events.size()).mapToObj(i -> new Receipt.Redated(i, i)).toList());
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    try (ScriptedNode node =
        new ScriptedNode(
            withTls ? secured : ServerSocketFactory.getDefault(),
            batch -> {
              allSent.join();
              return batch.events().equals(events)
                  ? new Reply.Saved(batch.id().sequence(), receipt, null).toBytes()
                  : new byte[0];
            })) {
      Host.Link link = connect(node.url(), trusting);
      for (int sequence = 0; sequence < 20; sequence++) {
        byte[] batch = Batch.of(new BatchId("s", "x", sequence), events).bytes();
        loop.offer(() -> link.send(batch));
      }
      assertThat(heard.take()).isInstanceOf(Reply.Greeting.class);
      loop.offer(() -> allSent.complete(null));
      for (int sequence = 0; sequence < 20; sequence++) {
        assertThat(heard.take().equals(new Reply.Saved(sequence, receipt, null))).isTrue();
      }
    }
    assertThat(heard.take()).as("why the link broke").isInstanceOf(String.class);
  }

  @Test
  void aNodeWithAnotherNameOrAuthorityIsNotTalkedTo() throws IOException, InterruptedException {
    try (ScriptedNode node = new ScriptedNode(secured, batch -> null)) {
      connect(node.url(), Credentials.NONE);
      assertThat(heard.take()).asString().contains("SSLHandshakeException");
      connect(node.url().replace("127.0.0.1", "localhost"), trusting);
      assertThat(heard.take()).asString().contains("SSLHandshakeException");
    }
  }
}
