package dev.magpie.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"NullAway", "unchecked"})
class OwnerRoutesTest {
  private final Map<Object, Object> handlers = new HashMap<>();
  private final List<CompletableFuture<Object>> passedOn = new ArrayList<>();

  @Test
  void aRelayHoldsItsShareOfTheHeapAndOneMessageMore() {
    new OwnerRoutes(contextWith(new HeapShares(120 << 20)), null);

    assertThat(relayOneMegabyte()).isNotDone();
    assertThat(relayOneMegabyte()).isNotDone();
    assertThat(relayOneMegabyte()).isCompletedExceptionally();
    assertThat(passedOn).hasSize(2);

    passedOn.get(0).completeExceptionally(new IllegalStateException("no answer"));
    assertThat(relayOneMegabyte()).isNotDone();
  }

  private CompletableFuture<?> relayOneMegabyte() {
    Forward forward = new Forward(0, List.of(new byte[1 << 20]), new byte[0]);
    return ((Function<Object, CompletableFuture<?>>) handlers.get(OwnerRoutes.RelayForward.class))
        .apply(new OwnerRoutes.RelayForward(forward));
  }

  private Context contextWith(HeapShares heap) {
    Peers peers =
        Reflection.newProxy(
            Peers.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("serve")) {
                return handlers.put(arguments[0], arguments[1]);
              }
              passedOn.add(new CompletableFuture<>());
              return passedOn.get(passedOn.size() - 1);
            });
    Member owner =
        new Member("o", "o", null, Set.of(Role.SHARD), "o", "o", "o", Availability.READY);
    ClusterView view =
        new ClusterView(
            new TreeMap<>(Map.of("o", owner)),
            Set.of("o"),
            new TreeMap<>(Map.of(Context.groupLog(0), new Ownership("o", 1))),
            Guidance.NONE);
    return new Context(
        "n",
        new ClusterSettings(new Layout(1000, 1, 1, 1), "auto", "auto", 500, 8000, 60_000),
        0,
        Reflection.newProxy(Directory.class, (proxy, method, arguments) -> view),
        null,
        peers,
        () -> 0,
        Runnable::run,
        heap);
  }
}
