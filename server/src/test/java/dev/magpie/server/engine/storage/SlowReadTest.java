package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.magpie.server.contracts.runtime.IdleLoop;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private void readIfOnlyTheseAnswer(Map<String, List<LedgerEntry>> rows) throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    new Written(LOG, 100).append(writeToThree(client, 1), 1);
    client.takeOver(LOG, 2);
    Manifest manifest = client.manifest(LOG);
    Bookies slow =
        Reflection.newProxy(
            Bookies.class,
            (self, read, args) -> completedFuture(Optional.ofNullable(rows.get((String) args[0]))));
    Fleet fleet = Reflection.newProxy(Fleet.class, (self, bookies, none) -> slow);
    new SegmentReader(fleet, client.store.health(), new IdleLoop(() -> 0))
        .read(manifest.stretchAt(manifest.placeOf(0)), 1, 2)
        .join();
  }
}
