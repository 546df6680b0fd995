package dev.magpie.server.failover.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Readiness;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.Heartbeats.Reply;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway")
class StandbyTest {
  private static final String LOG = "group-0";
  private static final DurableMark DEPOSED = new DurableMark(1, 10, 1);
  private static final DurableMark CURRENT = new DurableMark(2, 20, 2);

  private final FailoverSettings settings = new FailoverSettings(400, Readiness.FOLLOW);
  private final Map<Object, Reply> replies =
      new HashMap<>(Map.of("owner", reply(3, CURRENT), "deposed", reply(1, DEPOSED)));
  private final List<Object> followed = new ArrayList<>();
  private final TreeMap<String, Member> members = new TreeMap<>();
  private final Member owner;
  private final FailureDetector detector;
  // It is the first in line.
  private final Standby standby;
  private long nowMs;
  private double windowProgress = 0.97;

  StandbyTest() {
    for (String id : List.of("self", "owner", "deposed")) {
      members.put(id, new Member(id, id, null, Set.of(Role.SHARD), id, id, id, Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    Context context =
        new Context(
            "self",
            null,
            0,
            stub(Directory.class, arguments -> view),
            stub(LogStore.class, arguments -> null),
            stub(Peers.class, arguments -> completedFuture(replies.get(arguments[0]))),
            null,
            null,
            null);
    FailoverController.Duties duties =
        stub(
            FailoverController.Duties.class,
            arguments ->
                arguments == null
                    ? (Object) windowProgress
                    : arguments.length == 1
                        ? (Object) false
                        : completedFuture(followed.add(arguments[1])));
    Loop loop =
        new Loop() {
          @Override
          public long nowMs() {
            return nowMs;
          }

          @Override
          public void schedule(long delayMs, Runnable task) {}

          @Override
          public void execute(Runnable task) {
            task.run();
          }
        };
    detector = new FailureDetector(context, loop, settings);
    owner = members.get("owner");
    standby =
        new Standby(context, loop, settings, detector, duties, LOG, 3, owner, lineWithItAt(0));
  }

  /** The standby would replay afresh at each turn, and might read entries that were dropped. */
  @Test
  void theMarkOfADeposedOwnerIsNotFollowed() {
    // The owner has held the log before, and does not know yet that it has it again.
    replies.put("owner", reply(1, DEPOSED));
    for (int tick = 0; tick < 6; tick++) {
      tick();
      replies.put("owner", reply(3, CURRENT));
    }
    assertThat(followed).containsOnly(CURRENT);
  }

  /** By their own views, the other standbys may be leaving the first place to this one. */
  @Test
  void theFirstPlaceIsNotGivenUpJustAfterAClaim() {
    for (; nowMs < settings.timeoutMs(); nowMs += settings.heartbeatMs()) {
      assertThat(isFirstAfterMovingTo(1)).isTrue();
      assertThat(isFirstAfterMovingTo(-1)).isTrue();
    }
    assertThat(isFirstAfterMovingTo(1)).isFalse();
    assertThat(standby.moveTo(lineWithItAt(-1))).isFalse();
  }

  @Test
  void itFollowsOnlyNearAWindowsEndAndRestsWhileAResultIsDue() {
    assertThat(
            DoubleStream.of(0.1, 0.1, 0.74, 0.81, 0.97, 0.99, 1.1, 0.1, 0.94)
                .mapToObj(this::followsAt))
        .containsExactly(false, false, false, true, true, false, false, false, true);
  }

  @Test
  void aWindowIsFollowedEvenIfTheLastResultHasTakenMostOfIt() {
    assertThat(DoubleStream.of(0.1, 0.2, 1.8, 0.94, 1.1).mapToObj(this::followsAt))
        .endsWith(false, true, false);
  }

  /** Only the first standby follows an owner that is well. */
  private boolean isFirstAfterMovingTo(int place) {
    tick();
    standby.moveTo(lineWithItAt(place));
    return followsAt(0.97);
  }

  private List<Member> lineWithItAt(int place) {
    List<Member> line = new ArrayList<>(List.of(members.get("deposed")));
    if (place >= 0) {
      line.add(place, members.get("self"));
    }
    return line;
  }

  private boolean followsAt(double progress) {
    windowProgress = progress;
    followed.clear();
    tick();
    return !followed.isEmpty();
  }

  private void tick() {
    detector.tick(List.of(owner), 0, false, false, false);
    standby.tick();
  }

  private static Reply reply(long epoch, DurableMark mark) {
    return new Reply(List.of(new LogState(LOG, epoch, true, 0, 0, 3, false, null, mark)), null);
  }

  /** Gives the same answer whichever method is called. */
  static <T> T stub(Class<T> type, Function<Object[], Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> answer.apply(arguments)));
  }
}
