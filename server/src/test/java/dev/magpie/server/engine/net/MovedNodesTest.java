package dev.magpie.server.engine.net;

import static dev.magpie.server.FreePorts.freePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.runtime.Peers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a JVM of its own, whose name server is a file. All nodes use the same port. */
class MovedNodesTest {
  record Name(String name) {}

  @Peers.Named("test.who-are-you")
  record WhoAreYou() implements Peers.Request<Name> {}

  @Test
  void aNodeIsReachedAgainAfterAnotherHasTakenItsAddress(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.net=ALL-UNNAMED",
                "-Dsun.net.inetaddr.ttl=0",
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Move.class.getName(),
                Integer.toString(freePort()))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(java.waitFor(60, SECONDS)).isTrue();
      assertThat(Files.readString(output, UTF_8)).contains("answered by n2");
    } finally {
      java.destroyForcibly();
    }
  }

  static final class Move {
    public static void main(String[] args) throws Exception {
      KnownAddresses.install();
      int port = Integer.parseInt(args[0]);
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      EventLoops loops = new EventLoops();
      NettyPeers asker = start(loops, "n1", "127.0.0.1", port);

      // The node n3 has come back at the address that is still known for n2.
      Files.writeString(hosts, "127.0.0.2 n2\n");
      start(loops, "n3", "127.0.0.2", port);
      String answer = ask(asker, "n2:" + port);

      start(loops, "n2", "127.0.0.3", port);
      Files.writeString(hosts, "127.0.0.3 n2\n127.0.0.2 n3\n");
      for (int i = 0; i < 50 && !answer.equals("n2"); i++) {
        Thread.sleep(100);
        answer = ask(asker, "n2:" + port);
      }
      System.out.println("answered by " + answer);
      System.exit(0);
    }

    private static NettyPeers start(EventLoops loops, String name, String ip, int port)
        throws IOException {
      NettyPeers peers = new NettyPeers(loops, new InetSocketAddress(ip, port), name + ":" + port);
      peers.belongTo("ours");
      peers.serve(WhoAreYou.class, question -> completedFuture(new Name(name)));
      return peers;
    }

    private static String ask(NettyPeers asker, String address) {
      return asker
          .ask(address, new WhoAreYou(), 10_000)
          .handle((reply, failure) -> failure == null ? reply.name() : "nobody")
          .join();
    }
  }
}
