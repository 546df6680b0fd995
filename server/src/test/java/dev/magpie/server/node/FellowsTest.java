package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FellowsTest {
  /** A client keeps only the nodes that its last greeting named, and those that it was given. */
  @Test
  void aNodeThatJoinsACrowdNamesAFewOthersAtOnce() {
    SortedMap<String, Member> members = new TreeMap<>();
    for (int number = 0; number < 100; number++) {
      String id = "n" + number;
      members.put(
          id, new Member(id, id, null, Set.of(Role.INGEST), id, id, "", Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    Surroundings world = new Surroundings();

    Fellows fellows = new Fellows("n0", () -> view, () -> true, world, world);

    assertThat(world.asked).hasSizeBetween(2, 5).allMatch(fellows::mayName);
  }

  @Test
  void aStoreIsShunnedUntilItsNodeKnowsUs() {
    Surroundings world = new Surroundings();
    Fellows fellows = new Fellows("n0", () -> viewOf(storeAt("old")), () -> true, world, world);

    world.refusing = true;
    assertThat(fellows.checkStorageOf(storeAt("old"))).isCompletedExceptionally();
    assertThat(fellows.checkStorageOf(storeAt("registered since"))).isCompleted();
    world.refusing = false;
    assertThat(fellows.checkStorageOf(storeAt("old"))).isCompleted();
    world.refusing = true;
    assertThat(fellows.checkStorageOf(storeAt("old"))).isCompleted();
  }

  private static Member storeAt(String address) {
    return new Member(
        "n1", "n1", null, Set.of(Role.STORAGE), "", "n1", address, Availability.READY);
  }

  private static ClusterView viewOf(Member node) {
    return new ClusterView(
        new TreeMap<>(Map.of(node.id(), node)), Set.of(), new TreeMap<>(), Guidance.NONE);
  }

  /** All answer at once, and no time passes. */
  private static final class Surroundings implements Peers, Loop {
    final List<String> asked = new ArrayList<>();
    boolean refusing;

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      asked.add(address);
      if (refusing) {
        return CompletableFuture.failedFuture(new IllegalStateException("knows no such member"));
      }
      return completedFuture(request.replyType().cast(new Fellows.Welcome()));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

    @Override
    public long nowMs() {
      return 0;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
