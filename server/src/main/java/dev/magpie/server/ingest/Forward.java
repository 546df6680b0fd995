package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.runtime.Refused;
import dev.magpie.server.runtime.Retry;
import dev.magpie.server.shard.Groups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks a group's owner to save some pieces. */
record Forward(int group, List<byte[]> pieces) implements Peers.BulkyRequest<Forward.Outcomes> {
  /** Every piece is saved in its own windows, unless its position is listed. */
  record Outcomes(Map<Integer, OpenWindows> redated, Map<Integer, Refused> refused) {}

  /** What the owner does. */
  CompletableFuture<Outcomes> saveIn(Groups groups) {
    List<CompletableFuture<OpenWindows>> saves =
        pieces.stream().map(piece -> groups.save(group, Batch.parse(piece))).toList();
    return Futures.all(saves).handle((done, failure) -> outcomesOf(saves));
  }

  private static Outcomes outcomesOf(List<CompletableFuture<OpenWindows>> saves) {
    Outcomes outcomes = new Outcomes(new HashMap<>(), new HashMap<>());
    for (int i = 0; i < saves.size(); i++) {
      CompletableFuture<OpenWindows> save = saves.get(i);
      if (save.isCompletedExceptionally()) {
        Throwable failure = Loop.cause(save.handle((dating, thrown) -> thrown).join());
        Refusal refusal = failure instanceof Refusal known ? known : Retry.asRefusal(failure);
        outcomes.refused().put(i, Refused.of(refusal));
      } else if (!save.join().equals(OpenWindows.ALL)) {
        outcomes.redated().put(i, save.join());
      }
    }
    return outcomes;
  }
}
