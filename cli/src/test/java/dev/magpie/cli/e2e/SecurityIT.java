package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.magpie.cli.Magpie;
import dev.magpie.client.MagpieClient;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Credentials;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.security.NodeTls;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EndToEnd
class SecurityIT {
  private static final List<String> LOOPBACK = List.of("127.0.0.1");

  @Test
  @EnabledIf("hasOutsideClients")
  void everyPortTurnsAwayStrangersWhileTheClusterWorksOn(@TempDir Path dir) throws Exception {
    Cli.ok("secrets", "--dir", dir, "n1=127.0.0.1");
    SecurityFiles foreign = SecurityFiles.in(dir, "n1");
    String foreignToken = Files.readString(dir.resolve("admin.token")).strip();
    long seed = new Random().nextLong();
    System.out.println("The intruder's seed is " + seed);
    try (Rig rig = new Rig(3, 16);
        Intruder intruder = new Intruder(seed)) {
      rig.cluster.secure();
      // One node has the JDK's engine, as on a platform that BoringSSL is not built for.
      rig.node(3)
          .launchWith(
              List.of(),
              List.of(
                  "-Dio.netty.handler.ssl.noOpenSsl=true",
                  Magpie.class.getName(),
                  "node",
                  "--config"));
      rig.cluster.start();
      Secrets secrets = rig.cluster.secrets();
      try (Senders senders = new Senders(rig)) {
        List<Integer> ports = new ArrayList<>();
        // Again if need be: on a busy machine, the port for following moves with the leading voter.
        eventually(
            () -> {
              ports.clear();
              ports.addAll(portsThatTurnAway(rig, foreign, foreignToken));
            });

        // Even a node's own certificate must not make noise dangerous.
        SocketFactory insider =
            new NodeTls(secrets.certify("insider", LOOPBACK)).forSockets().getSocketFactory();
        for (int port : ports) {
          intruder.fuzz(port, 100, SocketFactory.getDefault());
          intruder.fuzz(port, 15, insider);
        }
        for (int port : ports) {
          intruder.crowd(port, 150);
        }
        assertThat(rig.cluster.nodes()).allMatch(LocalNode::isRunning);
        rig.node(1).kill();
        senders.awaitProgress();
        intruder.dripUntilAllAreClosed();
        rig.cluster.start();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void dataAndBackupsAreForTheirOwnerAloneAndNoErrorShowsAToken(@TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.secure();
      rig.cluster.start();
      Path ca = rig.cluster.secrets().ca();
      Path read = rig.cluster.secrets().token(Scope.READ);
      String url = rig.node(1).url().toString();
      Path backup = Files.createDirectory(dir.resolve("backup"));
      Files.setPosixFilePermissions(backup, PosixFilePermissions.fromString("rwxr-xr-x"));

      eventually(
          () -> Cli.ok("backup", "--to", backup, "--url", url, "--ca", ca, "--token-file", read));

      for (Path folder : List.of(backup, rig.node(1).config().dataDir())) {
        assertThat(Files.getPosixFilePermissions(folder))
            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      }
      String token = Files.readString(read).strip();
      for (String option : List.of("--token-file", "--ca", "--tokn", "--url")) {
        assertThat(Cli.run("status", "--url", url, option, token).err())
            .isNotEmpty()
            .doesNotContain(token);
      }
    }
  }

  @Test
  void commandsAndClientsGetInByOptionOrEnvironmentAndFollowARotation(@TempDir Path dir)
      throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.secure();
      rig.cluster.start();
      Secrets secrets = rig.cluster.secrets();
      String url = rig.node(1).url().toString();
      Path ca = secrets.ca();
      Path read = secrets.token(Scope.READ);

      assertFails(Cli.run("status", "--url", url), "--ca");
      assertFails(Cli.run("status", "--url", url, "--ca", ca), "--token-file");
      assertFails(
          Cli.run("give-up", "n1", "--yes", "--url", url, "--ca", ca, "--token-file", read),
          "lacks the scope admin");
      long from = rig.now();
      ProcessBuilder load =
          Cli.command(
              List.of(),
              "load",
              "--url",
              url,
              "--rate",
              "2000",
              "--sources",
              "5",
              "--duration",
              "1s");
      load.environment().put("MAGPIE_CA", ca.toString());
      load.environment().put("MAGPIE_TOKEN_FILE", secrets.token(Scope.ADMIN).toString());
      assertThat(Cli.finish(load).out()).contains("\"ok\":true");
      long to = rig.now();
      rig.awaitPublished(to);
      Cli.ok(
          "verify",
          "--from",
          from,
          "--to",
          to,
          "--url",
          url,
          "--ca",
          ca,
          "--token",
          Files.readString(secrets.token(Scope.REPLAY)).strip());
      assertFails(
          Cli.run(
              "replay", "--from", to, "--to", to, "--url", url, "--ca", ca, "--token-file", read),
          "lacks the scope replay");

      Path ingest = secrets.token(Scope.INGEST);
      Credentials credentials = Credentials.NONE.withCa(ca).withTokenFile(ingest);
      try (MagpieClient client =
          MagpieClient.builder("api-1", url).credentials(credentials).build()) {
        eventually(() -> assertThat(client.node()).isPresent());
        Cli.ok("token", "revoke", "--file", secrets.tokens(), "ingest");
        eventually(() -> assertThat(client.node()).isEmpty());
        client.record("held", "eu-west-1", 1);
        Files.writeString(
            ingest, Cli.ok("token", "add", "--file", secrets.tokens(), "next", "ingest").out());
        assertThat(client.flush().get(Eventually.LIMIT_MS, MILLISECONDS).saved()).isOne();
      }
    }
  }

  /** The token follows the handshake, so a client that finishes none has given nothing away. */
  @Test
  void aClientRefusesANodeOfAnotherAuthorityOrName(@TempDir Path dir) throws Exception {
    Secrets ours = Secrets.open(dir.resolve("ours"));
    Secrets theirs = Secrets.open(dir.resolve("theirs"));
    assertThat(firstByteAt(ours.certify("real", LOOPBACK), ours)).isEqualTo(0x89);
    assertThatIOException().isThrownBy(() -> firstByteAt(theirs.certify("false", LOOPBACK), ours));
    assertThatIOException()
        .isThrownBy(() -> firstByteAt(ours.certify("elsewhere", List.of("10.0.0.1")), ours));
  }

  private static int firstByteAt(SecurityFiles node, Secrets trusted) throws IOException {
    Credentials credentials = Credentials.NONE.withCa(trusted.ca()).withToken("secret");
    try (ServerSocket listener =
            new NodeTls(node)
                .forSockets()
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        MagpieClient client =
            MagpieClient.builder("api-1", "https://127.0.0.1:" + listener.getLocalPort())
                .credentials(credentials)
                .minTimeout(Duration.ofMillis(Eventually.LIMIT_MS))
                .build();
        Socket socket = listener.accept()) {
      return new DataInputStream(socket.getInputStream()).readUnsignedByte();
    }
  }

  private static List<Integer> portsThatTurnAway(
      Rig rig, SecurityFiles foreign, String foreignToken) throws Exception {
    List<Integer> ports = new ArrayList<>();
    for (LocalNode node : rig.cluster.nodes()) {
      ports.addAll(Intruder.portsOf(node.process().orElseThrow()));
    }
    // Five on each node, and the one on which the leading voter is followed.
    assertThat(ports).hasSizeGreaterThanOrEqualTo(16);
    for (int port : ports) {
      assertTurnsAway(port, rig, List.of(), List.of());
      assertTurnsAway(
          port,
          rig,
          List.of("--cert", foreign.certificate(), "--key", foreign.key()),
          List.of("--oauth2-bearer", foreignToken));
      assertThat(Intruder.plainAnswer(port, "srvr\r\n\r\n".getBytes(UTF_8)))
          .as("port %d, in the clear", port)
          .matches("(?s)|\\x15\\x03.{5}|HTTP/1.1 400 .*takes only https");
    }

    return ports;
  }

  /** A port must refuse the handshake, unless it is a node's URL and refuses the request. */
  private static void assertTurnsAway(
      int port, Rig rig, List<Object> certificate, List<Object> token) throws Exception {
    Path ca = rig.cluster.secrets().ca();
    if (rig.cluster.urls().stream().anyMatch(url -> url.getPort() == port)) {
      List<Object> curl =
          List.of(
              "curl",
              "-sS",
              "--noproxy",
              "*",
              "--cacert",
              ca,
              "https://127.0.0.1:" + port + "/v1/status");
      assertThat(outside(curl, certificate, token)).contains("\"status\":401");
      List<Object> reader =
          List.of(
              "--oauth2-bearer", Files.readString(rig.cluster.secrets().token(Scope.READ)).strip());
      assertThat(outside(curl, reader, List.of())).contains("\"nodes\":");
    } else {
      List<Object> openssl =
          List.of("openssl", "s_client", "-quiet", "-CAfile", ca, "-connect", "127.0.0.1:" + port);
      assertThat(outside(openssl, certificate, List.of()))
          .as("port %d", port)
          .containsPattern("alert (bad certificate|certificate \\w+|unknown ca)");
    }
  }

  private static String outside(List<Object> program, List<Object> some, List<Object> more)
      throws Exception {
    Cli run =
        Cli.finish(
            new ProcessBuilder(
                Stream.of(program, some, more)
                    .flatMap(List::stream)
                    .map(Object::toString)
                    .toList()));
    return run.out() + run.err();
  }

  private static void assertFails(Cli run, String advice) {
    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains(advice);
  }

  /** scripts/test --full installs them, or says that this was left out. */
  static boolean hasOutsideClients() throws Exception {
    return Cli.finish(new ProcessBuilder("sh", "-c", "command -v curl && command -v openssl"))
            .exit()
        == 0;
  }
}
