package dev.magpie.server.result.fold;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.result.fold.NodeFold.Fetch;
import dev.magpie.server.result.fold.NodeFold.Fetched;
import dev.magpie.server.result.fold.NodeFold.StandIn;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Makes group 0 look like one whose replay fails and starts again for ever. */
public final class EndlessProgress {
  private EndlessProgress() {}

  /** Changes a node's handlers, so that it reports the group's progress and never has its part. */
  public static void plantIn(
      Map<Class<?>, Function<Peers.Request<?>, CompletableFuture<?>>> handlers) {
    var honest = requireNonNull(handlers.get(Fetch.class));
    handlers.remove(StandIn.class);
    handlers.put(
        Fetch.class,
        request -> {
          Fetch asked = (Fetch) request;
          List<Integer> others = asked.groups().stream().filter(group -> group != 0).toList();
          Fetch rest =
              new Fetch(asked.window(), others, asked.waitMs(), asked.maxBytes(), asked.large());
          return others.equals(asked.groups())
              ? honest.apply(asked)
              : honest
                  .apply(rest)
                  .thenApply(reply -> ((Fetched) reply).withNews(List.of(0), List.of(), List.of()));
        });
  }
}
