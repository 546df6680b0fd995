package dev.magpie.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.magpie.client.http.Keyring;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Reads and writes that stop halfway. The engine here is the JDK's, and BoringSSL end to end. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketLinkTest implements Host.Guest {
  private static ServerSocketFactory secured;
  private static SSLContext nodeContext;
  private static Credentials trusting;

  private final EventLoop loop = EventLoop.start("test");
  private final CompletableFuture<Void> woken = new CompletableFuture<>();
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
    nodeContext = context;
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
  public void wake() {
    woken.complete(null);
  }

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
      boolean wasBackedUp = CompletableFuture.supplyAsync(link::isBackedUp, loop::offer).join();
      loop.offer(() -> allSent.complete(null));
      assertThat(wasBackedUp).isTrue();
      woken.join();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallGivesUpOnANodeThatStopsReadingItsBody(boolean withTls) throws Exception {
    ServerSocketFactory factory = withTls ? secured : ServerSocketFactory.getDefault();
    Queue<Socket> accepted = new ConcurrentLinkedQueue<>();
    try (ServerSocket paused = factory.createServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      new Thread(() -> readOneByteOfEach(paused, accepted)).start();
      String scheme = withTls ? "https" : "http";
      NodeApi node = new NodeApi(URI.create(scheme + "://127.0.0.1:" + paused.getLocalPort()), 200);
      Keyring.put(node.url(), trusting);

      assertThatThrownBy(() -> node.send("POST", "/v1/events", new byte[16 << 20]))
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith("no answer from");
    } finally {
      for (Socket socket : accepted) {
        socket.close();
      }
    }
  }

  private static void readOneByteOfEach(ServerSocket listener, Queue<Socket> accepted) {
    try {
      while (true) {
        Socket socket = listener.accept();
        accepted.add(socket);
        socket.getInputStream().skipNBytes(1);
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  @Test
  void theClientAndTheReadersFollowTheirFileOfAuthorities(@TempDir Path dir) throws Exception {
    Path own = requireNonNull(trusting.ca());
    X509TrustManager jdk = (X509TrustManager) Pem.trust(null).getTrustManagers()[0];
    String other = Base64.getEncoder().encodeToString(jdk.getAcceptedIssuers()[0].getEncoded());
    Path file = dir.resolve("ca.pem");
    Files.writeString(
        file, "-----BEGIN CERTIFICATE-----\n" + other + "\n-----END CERTIFICATE-----\n");
    Credentials credentials = Credentials.NONE.withCa(file);
    HttpsServer web =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    web.setHttpsConfigurator(new HttpsConfigurator(nodeContext));
    web.createContext(
        "/",
        request -> {
          request.sendResponseHeaders(200, -1);
          request.close();
        });
    web.start();
    NodeApi reader = new NodeApi(URI.create("https://127.0.0.1:" + web.getAddress().getPort()));
    Keyring.put(reader.url(), credentials);
    try (ScriptedNode node = new ScriptedNode(secured, batch -> null)) {
      SocketHost host =
          new SocketHost(
              loop, new Dialer(List.of(node.url()), credentials), InstantSource.system());
      loop.offer(() -> host.connect(node.url(), this));
      assertThat(heard.take()).asString().contains("SSLHandshakeException");
      assertThatThrownBy(() -> reader.get("/")).isInstanceOf(IOException.class);

      // The second is what a reader sees while the file is being copied.
      for (String pem : List.of(Files.readString(file) + Files.readString(own), "")) {
        Files.writeString(file, pem);
        loop.offer(() -> host.connect(node.url(), this));
        assertThat(heard.take()).isInstanceOf(Reply.Greeting.class);
        assertThat(reader.get("/")).isEmpty();
      }
    } finally {
      web.stop(0);
    }
  }

  @Test
  void aCertificateIsNamedAlsoWhereItIsOnlyTheCause() {
    Exception asFromBoringSsl = new SSLHandshakeException("General OpenSslEngine problem");
    asFromBoringSsl.initCause(new CertificateException("No name matching localhost found"));

    assertThat(SocketLink.reasonFor(asFromBoringSsl)).contains("certificate", "No name matching");
  }

  /** Netty 4.1.111 has no such setting on its builder, and checks no names by default. */
  @Test
  void anOlderNettyWorksAndTheNameIsStillChecked() throws Exception {
    ClassLoader older =
        new RewritingLoader(
            name -> name.startsWith("io.netty.") || name.equals(Dialer.class.getName()),
            (name, next) -> name.endsWith(".SslContextBuilder") ? withoutNameCheck(next) : next);
    Class<?> type = older.loadClass(Dialer.class.getName());
    Constructor<?> constructor = type.getDeclaredConstructor(List.class, Credentials.class);
    Method engineFor = type.getDeclaredMethod("engineFor", InetSocketAddress.class);
    constructor.setAccessible(true);
    engineFor.setAccessible(true);

    Object dialer = constructor.newInstance(List.of("https://n1:1"), trusting);
    SSLEngine engine =
        (SSLEngine) engineFor.invoke(dialer, InetSocketAddress.createUnresolved("n1", 1));
    assertThat(engine.getSSLParameters().getEndpointIdentificationAlgorithm()).isEqualTo("HTTPS");
  }

  private static ClassVisitor withoutNameCheck(ClassVisitor next) {
    return new ClassVisitor(Opcodes.ASM9, next) {
      @Override
      public @Nullable MethodVisitor visitMethod(
          int access, String name, String type, String signature, String[] exceptions) {
        if (name.equals("endpointIdentificationAlgorithm")) {
          return null;
        }
        return new MethodVisitor(
            Opcodes.ASM9, super.visitMethod(access, name, type, signature, exceptions)) {
          @Override
          public void visitFieldInsn(int opcode, String owner, String field, String fieldType) {
            if (opcode == Opcodes.PUTFIELD && field.equals("endpointIdentificationAlgorithm")) {
              super.visitInsn(Opcodes.POP2);
            } else {
              super.visitFieldInsn(opcode, owner, field, fieldType);
            }
          }
        };
      }
    };
  }
}
