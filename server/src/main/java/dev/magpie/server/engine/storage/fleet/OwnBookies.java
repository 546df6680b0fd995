package dev.magpie.server.engine.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends fences and write-backs only to bookies that the metadata has shown to be this cluster's. To
 * those requests, {@link Strangers} seem silent. A copy of the cluster shares the ids of its older
 * ledgers with the original, and would otherwise stop that one's writers.
 */
record OwnBookies(Bookies all, Strangers strangers) implements Bookies {
  @Override
  public CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId) {
    return ifOurs(
        node, () -> all.fenceAndRead(node, ledger, entryId), new Answer(Knows.NO_ANSWER, null));
  }

  @Override
  public CompletableFuture<Added> restore(String node, LedgerEntry entry) {
    return ifOurs(node, () -> all.restore(node, entry), Added.FAILED);
  }

  @Override
  public CompletableFuture<Added> offer(String node, LedgerEntry entry) {
    return ifOurs(node, () -> all.offer(node, entry), Added.FAILED);
  }

  private <T> CompletableFuture<T> ifOurs(
      String node, Supplier<CompletableFuture<T>> request, T silence) {
    if (strangers.isOurs(node)) {
      return request.get();
    }
    return all.probe(node)
        .thenCompose(report -> strangers.prove(node, report.mark()))
        .exceptionally(failure -> false)
        .thenCompose(ours -> ours ? request.get() : completedFuture(silence));
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry) {
    return all.append(node, entry);
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry, int rollOvers) {
    return all.append(node, entry, rollOvers);
  }

  @Override
  public CompletableFuture<Optional<List<LedgerEntry>>> tryRead(
      String node, long ledger, long from, long to) {
    return all.tryRead(node, ledger, from, to);
  }

  @Override
  public CompletableFuture<Extent> extent(String node, String log, long ledger) {
    return all.extent(node, log, ledger);
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return all.probe(node);
  }

  @Override
  public void setLocal(String node, @Nullable LocalBookie bookie) {
    all.setLocal(node, bookie);
  }

  @Override
  public void hangUp(String node) {
    all.hangUp(node);
  }

  @Override
  public void close() {
    all.close();
  }
}
