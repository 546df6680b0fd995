package dev.magpie.server.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.Availability;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.FailoverSettings;
import dev.magpie.server.cluster.Guidance;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Readiness;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.runtime.DirectLoop;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.takeover.Heartbeats.Reply;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway")
class StandbyTest {
  private static final String LOG = "group-0";
  private static final DurableMark DEPOSED = new DurableMark(1, 10, 1);
  private static final DurableMark CURRENT = new DurableMark(2, 20, 2);

  /** The standby would replay afresh at each turn, and might read entries that were dropped. */
  @Test
  void theMarkOfADeposedOwnerIsNotFollowed() {
    TreeMap<String, Member> members = new TreeMap<>();
    for (String id : List.of("self", "owner", "deposed")) {
      members.put(id, new Member(id, id, null, Set.of(Role.SHARD), id, id, id, Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    // The owner has held the log before, and does not know yet that it has it again.
    Map<Object, Reply> replies =
        new HashMap<>(Map.of("owner", reply(1, DEPOSED), "deposed", reply(1, DEPOSED)));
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
    List<Object> followed = new ArrayList<>();
    FailoverController.Duties duties =
        stub(
            FailoverController.Duties.class,
            arguments -> completedFuture(followed.add(arguments[1])));
    Loop loop = new DirectLoop();
    FailoverSettings settings = new FailoverSettings(400, Readiness.FOLLOW);
    FailureDetector detector = new FailureDetector(context, loop, settings);
    Member owner = members.get("owner");
    Standby standby = new Standby(context, loop, settings, detector, duties, LOG, 3, owner, 0);

    for (int tick = 0; tick < 6; tick++) {
      detector.tick(List.of(owner), 0, false, false, false);
      standby.tick();
      replies.put("owner", reply(3, CURRENT));
    }
    assertThat(followed).containsOnly(CURRENT);
  }

  private static Reply reply(long epoch, DurableMark mark) {
    return new Reply(List.of(new LogState(LOG, epoch, true, 0, 0, 3, false, null, mark)));
  }

  /** Gives the same answer whichever method is called. */
  private static <T> T stub(Class<T> type, Function<Object[], Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> answer.apply(arguments)));
  }
}
