package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.magpie.server.contracts.runtime.IdleLoop;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A node with a slow disk answers probes, but no read in time. That shows no loss. */
class SlowReadTest extends StorageFixture {
  @Test
  void holdersThatDoNotAnswerAreAwaitedAndNotNamedForALoss() {
    assertThatThrownBy(() -> readIfOnlyTheseAnswer(Map.of("a", List.of(), "b", List.of())))
        .hasMessageContaining("waiting for storage node c, to read entry 0");
  }

  @Test
  void aTombstoneDoesNotStandForWhatASlowHolderMayHave() {
    List<LedgerEntry> givenUp = List.of(LedgerEntry.tombstone(1, 1));
    assertThatThrownBy(() -> readIfOnlyTheseAnswer(Map.of("a", givenUp, "b", givenUp)))
        .hasMessageContaining("waiting for storage node c, to read entry 0");
  }

  @Test
  void aCallThatASilentHolderLeavesOpenKeepsNoEntriesAlive() throws Exception {
    CompletableFuture<Optional<List<LedgerEntry>>> open = new CompletableFuture<>();
    AtomicInteger asked = new AtomicInteger();
    Supplier<List<LedgerEntry>> row = () -> List.of(LedgerEntry.of(1, 1, 0, 0, new byte[1]));
    WeakReference<LedgerEntry> entry;
    try (ThreadLoop loop = new ThreadLoop("reads", failure -> {})) {
      entry =
          new WeakReference<>(
              readFrom(
                      node ->
                          asked.getAndIncrement() == 0
                              ? open
                              : completedFuture(Optional.of(row.get())),
                      loop)
                  .get(0));
    }

    while (entry.get() != null) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(open).isNotDone();
  }

  private void readIfOnlyTheseAnswer(Map<String, List<LedgerEntry>> rows) throws Exception {
    readFrom(node -> completedFuture(Optional.ofNullable(rows.get(node))), new IdleLoop(() -> 0));
  }

  private List<LedgerEntry> readFrom(Function<String, CompletableFuture<?>> holders, Loop loop)
      throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    new Written(LOG, 100).append(writeToThree(client, 1), 1);
    client.takeOver(LOG, 2);
    Manifest manifest = client.manifest(LOG);
    Bookies slow =
        Reflection.newProxy(Bookies.class, (self, read, args) -> holders.apply((String) args[0]));
    Fleet fleet = Reflection.newProxy(Fleet.class, (self, bookies, none) -> slow);
    return new SegmentReader(fleet, client.store.health(), loop)
        .read(manifest.stretchAt(manifest.placeOf(0)), 1, 2)
        .join();
  }
}
