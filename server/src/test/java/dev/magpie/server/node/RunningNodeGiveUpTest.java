package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Seating;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator asks v0 to give up v2, and v0 gets no finding from it. */
class RunningNodeGiveUpTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 3_600_000);
  private static final List<Endpoint> VOTERS =
      Stream.of("v0", "v1", "v2")
          .map(id -> new Endpoint(id, "127.0.1." + id.charAt(1), new Ports(1, 2, 3, 4, 5, 6)))
          .toList();

  @TempDir Path dir;
  private final Map<String, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
  private final Set<String> cutOffFromV2 = new HashSet<>();
  private final List<String> overruled = new ArrayList<>();
  private boolean v2IsOld;

  private final class Network implements Peers {
    private final String self;

    Network(String self) {
      this.self = self;
    }

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      String node = "v" + address.charAt(address.indexOf(':') - 1);
      if (request.getClass().getSimpleName().equals("Vouch")) {
        overruled.add(node);
      }
      var handler = handlers.get(node + request.getClass());
      if (handler == null || (node.equals("v2") && cutOffFromV2.contains(self))) {
        return failedFuture(new NoAnswer(address, timeoutMs + " ms passed"));
      }
      return node.equals("v2") && v2IsOld
          ? failedFuture(new NoAnswer(address, "it runs Magpie 0.3.0, which speaks only format 8"))
          : handler.apply(request).thenApply(request.replyType()::cast);
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(self + type, request -> handler.apply(type.cast(request)));
    }
  }

  @Test
  void aNodeOfAnotherReleaseIsRefused() throws IOException {
    v2IsOld = true;
    assertRefused("it runs Magpie 0.3.0");
  }

  @Test
  void aNodeThatAnotherHearsIsRefused() throws IOException {
    cutOffFromV2.add("v0");
    assertRefused("v2 is running, since v1 hears it");
  }

  @Test
  void aNodeOfAnotherReleaseThatAnotherHearsIsRefused() throws IOException {
    v2IsOld = true;
    cutOffFromV2.add("v0");
    assertRefused("v2 is running, since v1 hears it");
  }

  @Test
  void aNodeThatNobodyHearsIsGivenUp() throws IOException {
    cutOffFromV2.addAll(List.of("v0", "v1"));
    assertThat(giveUp()).isNotCompletedExceptionally();
    assertThat(overruled).containsExactly("v0", "v1");
  }

  private void assertRefused(String reason) throws IOException {
    CompletableFuture<Void> outcome = giveUp();
    assertThat(overruled).isEmpty();
    assertThatThrownBy(() -> outcome.getNow(null)).hasMessageContaining(reason);
  }

  private CompletableFuture<Void> giveUp() throws IOException {
    VOTERS.forEach(voter -> GiveUp.serveCheckups(new Network(voter.id()), voter.id(), () -> true));
    Seating seating = new Seating(NodeConfig.local(VOTERS.get(0), dir, VOTERS, 3, SETTINGS));
    return new GiveUp(new Network("v0"), seating, new CompletableFuture<>(), CompletableFuture::new)
        .on("v2");
  }
}
