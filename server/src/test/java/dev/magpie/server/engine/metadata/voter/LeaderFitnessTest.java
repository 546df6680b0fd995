package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.runtime.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The other voters say that they hear each other well. A probe takes four ticks by default. */
class LeaderFitnessTest {
  private record Verdict(boolean resigns, int leaderSilenceMs) {}

  @TempDir Path dir;
  private final Map<Integer, List<Runnable>> answersByTick = new TreeMap<>();
  private IntUnaryOperator ticksOfAProbe = sentAt -> 4;
  private Predicate<String> lost = address -> false;
  private final List<String> probed = new ArrayList<>();
  private long fellowFollower;
  private long socketDelayMs;
  private int tick;
  private boolean resigned;

  @Test
  void withProcessorsToSpareTheLinksAreToBlame() throws IOException {
    assertThat(after(tick -> 5)).isEqualTo(new Verdict(true, 500));
  }

  @Test
  void aPauseIsNoExcuse() throws IOException {
    assertThat(after(tick -> tick == 1 ? 10_000 : 5)).isEqualTo(new Verdict(true, 500));
  }

  @Test
  void aVoterThatKeepsWaitingForAProcessorNeitherResignsNorLeavesItsLeaderSoSoon()
      throws IOException {
    assertThat(after(tick -> tick % 2 * 250)).isEqualTo(new Verdict(false, 1000));
  }

  @Test
  void aLeaderWhoseSocketThreadsAreBehindDoesNotBlameItsLinks() throws IOException {
    socketDelayMs = 250;
    assertThat(after(tick -> 5)).isEqualTo(new Verdict(false, 1000));
  }

  @Test
  void aVoterWhoseProbesAreLostLeavesTheElectionToOthers() throws IOException {
    assertThat(standsAsideAfterLosingProbesFor(10)).isTrue();
  }

  /** A term in which the leader cannot reach its followers takes five seconds to fail. */
  @Test
  void aVoterLeavesTheElectionToOthersAfterATermThatItCouldNotBegin() throws IOException {
    assertThat(standsAsideAfterLosingProbesFor(60)).isTrue();
  }

  @Test
  void aVoterWhoseProbesAreLostIsLeftOutBeforeItsFollowersLeaveIt() throws IOException {
    assertThat(leftOutAfterLosing("127.0.0.3")).containsExactly(3L);
  }

  @Test
  void nobodyIsLeftOutWhileTheRestAreNoQuorum() throws IOException {
    assertThat(leftOutAfterLosing("127.0.0.")).isEmpty();
  }

  @Test
  void aFollowerProbesItsLeaderAtEveryTickAndAnotherFollowerRarely() throws IOException {
    fellowFollower = 2;
    ticksOfAProbe = sentAt -> 1;
    try (LeaderFitness fitness = fitness()) {
      run(fitness, 100, tick -> 5);
    }

    assertThat(probed).filteredOn(address -> address.startsWith("127.0.0.3")).hasSize(100);
    assertThat(probed).filteredOn(address -> address.startsWith("127.0.0.2")).hasSize(11);
  }

  private List<Long> leftOutAfterLosing(String hosts) throws IOException {
    ticksOfAProbe = sentAt -> 1;
    try (LeaderFitness fitness = fitness()) {
      lost = address -> tick >= 20 && address.startsWith(hosts);
      run(fitness, 24, tick -> 5);
      return Stream.of(2L, 3L).filter(fitness::canDoWithout).toList();
    }
  }

  private boolean standsAsideAfterLosingProbesFor(int ticks) throws IOException {
    int lostFrom = 20;
    ticksOfAProbe = sentAt -> sentAt < lostFrom ? 1 : 1000;
    try (LeaderFitness fitness = fitness()) {
      run(fitness, lostFrom + ticks, tick -> 5);
      return fitness.isOutclassed();
    }
  }

  private Verdict after(IntUnaryOperator latenessMs) throws IOException {
    try (LeaderFitness fitness = fitness()) {
      run(fitness, 60, latenessMs);
      return new Verdict(resigned, GuardedPeer.leaderSilenceMs(fitness.usualStallMs()));
    }
  }

  private void run(LeaderFitness fitness, int ticks, IntUnaryOperator latenessMs) {
    for (tick = 0; tick < ticks; tick++) {
      answersByTick.getOrDefault(tick, List.of()).forEach(Runnable::run);
      fitness.tick(latenessMs.applyAsInt(tick));
    }
  }

  private LeaderFitness fitness() throws IOException {
    StringBuilder toml = new StringBuilder("id = 'v1'\nmachine = 'm'\ndata_dir = 'd'\n");
    for (int voter = 1; voter <= 3; voter++) {
      toml.append("[[voters]]\nid = 'v%d'\nhost = '127.0.0.%d'\n".formatted(voter, voter));
    }
    Peers peers = new SlowPeers();
    OtherVoters others =
        new OtherVoters(
            new Seating(NodeConfig.parse(toml.toString(), dir)),
            1,
            peers,
            () -> EpochHistory.EMPTY,
            new Roster(dir, Runnable::run, voter -> {}),
            new Attendance(dir),
            () -> System.nanoTime() / 1_000_000);
    return new LeaderFitness(
        others, peers, () -> true, () -> 0, seat -> seat == fellowFollower, () -> resigned = true);
  }

  private final class SlowPeers implements Peers {
    @Override
    public CompletableFuture<Long> ownDelayMs() {
      return CompletableFuture.completedFuture(socketDelayMs);
    }

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      probed.add(address);
      if (lost.test(address)) {
        return reply;
      }
      answersByTick
          .computeIfAbsent(tick + ticksOfAProbe.applyAsInt(tick), none -> new ArrayList<>())
          .add(() -> reply.complete(request.replyType().cast(new LeaderFitness.Echo(true))));
      return reply;
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
  }
}
