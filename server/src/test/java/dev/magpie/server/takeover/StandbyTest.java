package dev.magpie.server.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Guidance;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Ownership;
import dev.magpie.server.cluster.Readiness;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.placement.Placement;
import dev.magpie.server.placement.Room;
import dev.magpie.server.runtime.DirectLoop;
import dev.magpie.server.runtime.HeapShares;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StandbyTest {
  private static final List<String> LOGS = List.of("group-0");

  /** Else it would replay afresh at each turn, and blame the owner for a seal it has not read. */
  @Test
  @SuppressWarnings("NullAway")
  void theMarkOfADeposedOwnerIsNotFollowed() {
    DurableMark current = new DurableMark(2, 20, 2);
    Map<String, LogState> states =
        Map.of(
            "owner", new LogState("group-0", 2, false, false, 3, null, current),
            "deposed",
                new LogState("group-0", 1, false, false, 3, null, new DurableMark(1, 10, 1)));
    Peers peers =
        answering(
            Peers.class,
            (ask, args) ->
                completedFuture(new Pings.Pulse(List.of(states.get(args[0])), List.of(), false)));
    List<Object> followed = new ArrayList<>();
    LogKeeper.Duties duties =
        answering(
            LogKeeper.Duties.class,
            (method, args) ->
                method.equals("demandOn")
                    ? Demand.CATCH_UP
                    : completedFuture(followed.add(args[1])));
    Context context =
        new Context(
            "self",
            null,
            0,
            answering(Directory.class, (isInReach, args) -> true),
            answering(LogStore.class, (expectReads, args) -> null),
            peers,
            () -> 0,
            Runnable::run,
            new HeapShares(2L << 30));
    TreeMap<String, Member> members = new TreeMap<>();
    for (String id : List.of("self", "owner", "deposed")) {
      members.put(id, new Member(id, id, null, Set.of(Role.values()), id, id, id, false));
    }
    TreeMap<String, Ownership> owners = new TreeMap<>(Map.of("group-0", new Ownership("owner", 2)));
    Placement placement =
        new Placement(new ClusterView(members, members.keySet(), owners, Guidance.NONE), LOGS);
    Standby standby =
        new Standby(
            context,
            new DirectLoop(),
            Readiness.EARLY,
            new Room(
                null, answering(Loop.class, (method, args) -> method.equals("nowMs") ? 0L : null)),
            duties);

    for (int tick = 0; tick < 5; tick++) {
      standby.tick(placement, LOGS, true, true);
    }
    assertThat(followed).containsOnly(current);
  }

  private static <T> T answering(
      Class<T> type, BiFunction<String, Object[], @Nullable Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) -> answer.apply(method.getName(), args)));
  }
}
