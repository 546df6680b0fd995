package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters and one other node, each a process that keeps claiming while the leader fails. */
@Timeout(300)
@Isolated
class FailoverIT {
  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  // Generous for a crowded machine, yet below the 4 s for which a client waits on a silent server.
  private static final long LIMIT_MS = 3000;

  private record Claim(long beganMs, long endedMs, boolean leads, boolean lags) {}

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void everyOtherNodeSoonClaimsAgain(String signal, @TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3)) {
      List<Claimant> nodes = new ArrayList<>();
      for (Endpoint voter : rig.voters) {
        nodes.add(rig.closeLater(new Claimant(rig, voter)));
      }
      nodes.add(rig.closeLater(new Claimant(rig, Rig.endpoint("n"))));

      for (int round = 0; round < ROUNDS; round++) {
        Claimant leader = settledLeader(nodes);
        leader.signal(signal);
        long faultMs = System.currentTimeMillis();
        List<Long> stallsMs = new ArrayList<>();
        for (Claimant node : nodes) {
          if (!node.equals(leader)) {
            stallsMs.add(node.firstClaimAfter(faultMs).endedMs() - faultMs);
          }
        }
        System.out.println(signal + " of the leader: claims again after " + stallsMs + " ms");
        assertThat(stallsMs).allMatch(stallMs -> stallMs < LIMIT_MS);
        leader.revive(signal);
      }
    }
  }

  /** The JVM writes its own warnings to standard output too. */
  private static boolean isClaim(String line) {
    return line.matches("\\d+ \\d+ \\w+ \\w+");
  }

  private static Claimant settledLeader(List<Claimant> nodes) throws Exception {
    for (Claimant node : nodes) {
      node.firstClaimAfter(System.currentTimeMillis());
    }
    while (true) {
      Thread.sleep(2000);
      long nowMs = System.currentTimeMillis();
      List<Claim> claims = new ArrayList<>();
      for (Claimant node : nodes) {
        claims.add(node.firstClaimAfter(nowMs));
      }
      // A node claims through another voter before its own has caught up. Until then that one is
      // unproven, and rightly makes no quorum once the leader has gone.
      int leader = claims.stream().map(Claim::leads).toList().indexOf(true);
      if (leader >= 0 && claims.stream().noneMatch(Claim::lags)) {
        return nodes.get(leader);
      }
    }
  }

  private static final class Claimant implements AutoCloseable {
    private final Path config;
    private final ConcurrentLinkedQueue<Claim> claims = new ConcurrentLinkedQueue<>();
    private Process process;

    Claimant(Rig rig, Endpoint self) throws IOException {
      config = Files.writeString(rig.dir.resolve(self.id() + ".toml"), rig.config(self).toToml());
      process = start();
    }

    void signal(String name) throws Exception {
      String command = "kill -" + name + " " + process.pid();
      assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    void revive(String from) throws Exception {
      if (from.equals("STOP")) {
        signal("CONT");
      } else {
        process.waitFor();
        process = start();
      }
    }

    Claim firstClaimAfter(long timeMs) throws Exception {
      await("it claims", () -> find(timeMs).isPresent());
      return find(timeMs).orElseThrow();
    }

    @Override
    public void close() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }

    private Optional<Claim> find(long timeMs) {
      return claims.stream().filter(claim -> claim.beganMs() > timeMs).findFirst();
    }

    private Process start() throws IOException {
      Process started =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "-Xmx128m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  ClaimingNode.class.getName(),
                  config.toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      new Thread(
              () -> started.inputReader().lines().filter(FailoverIT::isClaim).forEach(this::note))
          .start();
      return started;
    }

    private void note(String line) {
      String[] words = line.split(" ", -1);
      claims.add(
          new Claim(
              Long.parseLong(words[0]),
              Long.parseLong(words[1]),
              Boolean.parseBoolean(words[2]),
              Boolean.parseBoolean(words[3])));
    }
  }
}
