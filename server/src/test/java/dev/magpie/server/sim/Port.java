package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Receipt;
import dev.magpie.server.ingest.Ingest;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.node.Core;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Does what a node's port does with a frame: it waits for credit, is read, and is saved. */
final class Port {
  /** As over HTTP, for a sender that tries again whether or not it is held. */
  static final long PATIENCE_MS = 5000;

  private Port() {}

  static CompletableFuture<Receipt> save(Host host, Core core, Batch batch, long patienceMs) {
    return save(host, core, batch, patienceMs, credit -> {});
  }

  static CompletableFuture<Receipt> save(
      Host host, Core core, Batch batch, long patienceMs, Consumer<Credit> onRead) {
    Batch.Head head =
        new Batch.Head(
            batch.id(),
            batch.retryInfo().watermarkMs(),
            batch.size(),
            batch.size() == 0 ? Claim.UNKNOWN_TIME : batch.earliestMs());
    Claim claim = Claim.of(batch.retryInfo().token(), head, batch.wireBytes());
    Credit credit = core.credits().ask(claim, 0, patienceMs);
    return credit
        .granted()
        .thenCompose(
            same -> {
              onRead.accept(credit);
              host.receive(batch.wireBytes());
              credit.cover(Ingest.weightOf(batch, core.context().layout()), batch.size());
              return core.ingest().save(batch);
            })
        .whenComplete((receipt, failure) -> credit.answered(failure));
  }
}
