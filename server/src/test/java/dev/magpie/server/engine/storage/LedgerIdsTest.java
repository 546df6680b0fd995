package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.runtime.DirectLoop;
import dev.magpie.server.engine.storage.FaultyDocuments.Fate;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Time stands still here, so whoever pauses before another try gets no id. */
class LedgerIdsTest {
  private final MemoryDocuments store = MemoryDocuments.withoutThreads();
  private final FaultyDocuments way = new FaultyDocuments(store);
  private final LedgerIds ours = new LedgerIds(way, new DirectLoop(), new Random(1));
  private final LedgerIds theirs = new LedgerIds(store, new DirectLoop(), new Random(2));
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @Test
  void requestsThatComeWhileTheCounterIsReadShareItsWrite() {
    List<String> writes = new ArrayList<>();
    way.writes =
        name -> {
          writes.add(name);
          return Fate.ANSWERED;
        };
    way.readDelays = name -> released;

    CompletableFuture<Long> first = ours.next("a", false);
    CompletableFuture<Long> second = ours.next("b", false);
    released.complete(null);

    assertThat(writes).hasSize(1);
    assertThat(second.join()).isGreaterThan(first.join());
  }

  @Test
  void aRequestThatComesAfterTheWriteIsAboveWhatOthersGotMeanwhile() {
    way.answerDelays = name -> released;
    CompletableFuture<Long> first = ours.next("a", false);
    long between = theirs.next("b", true).join();
    CompletableFuture<Long> late = ours.next("c", false);
    released.complete(null);

    assertThat(List.of(first.join(), between, late.join())).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aTakeoverThatLosesTriesAgainAtOnceEvenIfItsNextReadIsStale() {
    way.delays = name -> released;
    CompletableFuture<Long> id = ours.next("a", false);
    long rival = theirs.next("b", true).join();
    way.delays = name -> completedFuture(null);
    released.complete(null);

    assertThat(id.getNow(0L)).isGreaterThan(rival);
    assertThat(theirs.read(true).join().logs()).containsExactly("b", "a");
  }
}
