package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.result.publish.SteppedLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which machines have an entry at the moment of its receipt, and how long that takes. */
class SpareCopyTest {
  private static final List<String> MACHINES = List.of("a", "b", "c", "d", "e");

  private record Receipt(long tookMs, Set<String> holders) {}

  private final SteppedLoop loop = new SteppedLoop();
  private final Map<String, Integer> syncMs = new HashMap<>();
  private final Set<String> silent = new HashSet<>();
  private final Set<String> down = new HashSet<>();
  private final Map<Long, Set<String>> holders = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aReceiptWaitsForALastMemberThatIsOnlyALittleLater(int copies) {
    LedgerWriter writer = writerOf(copies, 5);
    syncMs.put("c", 30);

    for (int i = 0; i < 20; i++) {
      assertThat(save(writer).holders()).hasSameElementsAs(writer.members());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aSlowMemberDelaysOnlyOneReceiptAndIsAwaitedAgainOnceItKeepsPace(int copies) {
    LedgerWriter writer = writerOf(copies, copies);
    syncMs.put("c", 3000);

    assertThat(save(writer).tookMs()).isLessThanOrEqualTo(100);
    assertThat(save(writer).tookMs()).isLessThanOrEqualTo(2);

    syncMs.put("c", 30);
    loop.runUntil(loop.nowMs() + 4100);
    assertThat(save(writer).holders()).contains("c");
  }

  @Test
  void aMemberThatIsDownDelaysNone() {
    down.add("c");

    assertThat(save(writerOf(4, 4)).tookMs()).isOne();
  }

  @Test
  void norDoesOneThatHasFallenSilentWhileTheLogWasIdle() {
    LedgerWriter writer = writerOf(4, 5);
    silent.add("c");
    syncMs.put("c", 3000);
    loop.runUntil(loop.nowMs() + 410);

    assertThat(save(writer)).isEqualTo(new Receipt(2, Set.of("a", "b", "d", "e")));
  }

  @Test
  void aFifthMachineStandsInForASlowMember() {
    LedgerWriter writer = writerOf(4, 5);
    syncMs.put("c", 3000);

    assertThat(save(writer).holders()).containsOnly("a", "b", "d", "e");
    assertThat(save(writer)).isEqualTo(new Receipt(2, Set.of("a", "b", "d", "e")));
  }

  @Test
  void itIsSentNothingThatAQuorumLacks() {
    down.add("c");
    LedgerWriter writer = writerOf(4, 5);
    writer.add(new byte[1]);
    syncMs.put("d", 3000);
    writer.add(new byte[1]);
    loop.runUntil(loop.nowMs() + 2000);

    assertThat(holders.get(1L)).containsOnly("a", "b", "d", "e");
    assertThat(holders.get(2L)).containsOnly("a", "b");
  }

  @Test
  void receiptsGoOnIfItIsSlowToo() {
    down.add("c");
    LedgerWriter writer = writerOf(4, 5);
    syncMs.put("e", 3000);

    assertThat(save(writer).tookMs()).isLessThanOrEqualTo(500);
    assertThat(save(writer).tookMs()).isOne();
  }

  private Receipt save(LedgerWriter writer) {
    long id = writer.added();
    long beganMs = loop.nowMs();
    writer.add(new byte[1]);
    CompletableFuture<Receipt> receipt =
        writer
            .flushed()
            .thenApply(done -> new Receipt(loop.nowMs() - beganMs, Set.copyOf(holdersOf(id))));
    for (long ms = 0; ms < 5000 && !receipt.isDone(); ms++) {
      loop.runUntil(beganMs + ms);
    }
    assertThat(receipt).isCompleted();
    return receipt.join();
  }

  private Set<String> holdersOf(long id) {
    return holders.computeIfAbsent(id, unused -> new HashSet<>());
  }

  private LedgerWriter writerOf(int copies, int machines) {
    Bookies bookies =
        StorageFixture.proxy(
            Bookies.class,
            (self, method, arguments) -> sync((String) arguments[0], (LedgerEntry) arguments[1]));
    List<Fleet.Site> sites =
        MACHINES.subList(0, machines).stream()
            .map(node -> new Fleet.Site(node, node, null, node.equals("a"), false, false, 0))
            .toList();
    Fleet fleet =
        StorageFixture.proxy(
            Fleet.class,
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "bookies" -> bookies;
                  case "sites" -> sites;
                  case "isOnThisMachine" -> arguments[0].equals("a");
                  case "takesAnnouncements" -> true;
                  case "presentInCrowd" -> Optional.empty();
                  case "probe" -> probe((String) arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    Health health = new Health(fleet, loop, new Random(1));
    loop.runUntil(0);
    LedgerWriter writer =
        new LedgerWriter("log", 1, MACHINES.subList(0, copies), copies - 1, fleet, health, loop);
    loop.repeat(Writers.TICK_MS, writer::tick);
    loop.runUntil(200);
    return writer;
  }

  private CompletableFuture<Fleet.Report> probe(String node) {
    if (silent.contains(node)) {
      return new CompletableFuture<>();
    }
    return down.contains(node)
        ? LogException.failed("it is down")
        : completedFuture(new Fleet.Report(0, true, Long.MAX_VALUE));
  }

  private CompletableFuture<Bookies.Added> sync(String node, LedgerEntry entry) {
    return Futures.after(loop, syncMs.getOrDefault(node, 1))
        .thenRun(() -> holdersOf(entry.id()).add(node))
        .thenApply(synced -> Bookies.Added.SYNCED);
  }
}
