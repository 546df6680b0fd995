package dev.magpie.server.pipeline.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.summary.RangeSummary;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One question's way through the archive. It reads a few summaries at a time, and gives up when it
 * has read too many or taken too long. Belongs to the archive's loop.
 */
final class ArchiveWalk {
  /** Over twice what any question needs while the blocks are stored. */
  private static final int MAX_READS = 1024;

  static final long MAX_MS = 10_000;

  private final Archive archive;
  private final Loans.Loan loan;
  private final Loop loop;
  private final long deadlineMs;
  private int reads;

  ArchiveWalk(Archive archive, Loans.Loan loan, long askedMs) {
    this.archive = archive;
    this.loan = loan;
    this.loop = archive.loop();
    this.deadlineMs = askedMs + MAX_MS;
  }

  static Refusal tooSlow() {
    return Refusal.unavailable(
        "this range takes too long to fold just now; try again, or ask for a shorter one");
  }

  /** Gives each block's summary in turn. One that is not stored is folded from its children. */
  CompletableFuture<Void> forEach(List<? extends FixedRange> blocks, Consumer<RangeSummary> sink) {
    return loan.guard(archive.lookOutFor(blocks)).thenCompose(known -> walk(blocks, sink));
  }

  CompletableFuture<WindowResult> resultOf(long window) {
    return loan.guard(archive.resultOf(window));
  }

  private CompletableFuture<Void> walk(
      List<? extends FixedRange> blocks, Consumer<RangeSummary> sink) {
    if (blocks.isEmpty()) {
      return completedFuture(null);
    }
    List<? extends FixedRange> batch =
        blocks.subList(0, Math.min(blocks.size(), archive.readsAtOnce()));
    reads += batch.size();
    if (reads > MAX_READS || loop.nowMs() > deadlineMs) {
      throw tooSlow();
    }
    return loan.guard(archive.find(batch))
        .thenCompose(found -> deliver(batch, found, sink))
        .thenCompose(done -> walk(blocks.subList(batch.size(), blocks.size()), sink));
  }

  private CompletableFuture<Void> deliver(
      List<? extends FixedRange> batch,
      List<Optional<RangeSummary>> found,
      Consumer<RangeSummary> sink) {
    CompletableFuture<Void> done = completedFuture(null);
    for (int i = 0; i < batch.size(); i++) {
      FixedRange block = batch.get(i);
      Optional<RangeSummary> stored = found.get(i);
      done =
          done.thenCompose(
                  before ->
                      stored.map(CompletableFuture::completedFuture).orElseGet(() -> make(block)))
              .thenAccept(sink);
    }
    return done;
  }

  private CompletableFuture<RangeSummary> make(FixedRange block) {
    RangeMerger children = archive.newMerger();
    return walk(archive.childrenOf(block), children::add)
        .thenApply(done -> archive.make(block, children));
  }
}
