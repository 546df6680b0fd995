package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One question's way through the archive. It reads a few summaries at a time, and gives up when it
 * has read too many or taken too long. Belongs to the archive's loop.
 */
final class ArchiveWalk {
  /** Over twice what any question needs while the blocks are stored. */
  private static final int MAX_READS = 1024;

  /** Of those, so many may go to narrowing bounds that would hold without them. */
  private static final int MAX_NARROWING_READS = 384;

  static final long MAX_MS = 10_000;

  private final Archive archive;
  private final Loans.Loan loan;
  private final Loop loop;
  private final long deadlineMs;
  private int reads;
  private int narrowingReads;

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

  /**
   * What the ranges hold of other windows' events, in order. One that is too vague is replaced by
   * its children, as far as those are kept and the reads suffice.
   *
   * @param sources if there are any, a range that holds only others' events counts as holding none
   */
  CompletableFuture<List<Redated>> redatedIn(
      List<? extends FixedRange> ranges, Set<String> sources, Predicate<Redated> isVague) {
    List<Redated> found = new ArrayList<>();
    return visitRedated(
            ranges,
            (range, all) -> {
              Redated held = all.concerning(sources);
              boolean splits = isVague.test(held) && maySplit(range);
              if (!splits) {
                found.add(held);
              }
              return splits;
            })
        .thenApply(
            done ->
                found.stream()
                    .sorted(Comparator.comparingLong(one -> one.windows().from()))
                    .toList());
  }

  private boolean maySplit(FixedRange range) {
    if (range.end() - range.start() == 1 || !archive.canSplit(range)) {
      return false;
    }
    narrowingReads += archive.childrenOf(range).size();
    return narrowingReads <= MAX_NARROWING_READS;
  }

  /**
   * Shows what each range holds of other windows' events, and folds nothing. It goes on to the
   * children of a range that is not stored, or for which the visitor returns true.
   *
   * <p>Its first few reads do not wait for a result that is due. They are mostly of the newest
   * windows, which a known answer needs to stay good, and are made once for all readers.
   */
  CompletableFuture<Void> visitRedated(
      List<? extends FixedRange> ranges, BiPredicate<FixedRange, Redated> visitor) {
    List<FixedRange> unread = new ArrayList<>();
    List<FixedRange> children = new ArrayList<>();
    BiConsumer<FixedRange, Optional<Redated>> visit =
        (range, held) -> {
          if (held.isEmpty() || visitor.test(range, held.get())) {
            children.addAll(archive.childrenOf(range));
          }
        };
    for (FixedRange range : ranges) {
      archive
          .cachedRedatedIn(range)
          .ifPresentOrElse(held -> visit.accept(range, Optional.of(held)), () -> unread.add(range));
    }

    CompletableFuture<Void> done = loan.guard(archive.lookOutFor(unread));
    for (List<FixedRange> batch : Lists.partition(unread, archive.readsAtOnce())) {
      done =
          done.thenCompose(before -> find(batch, reads > 0))
              .thenAccept(
                  found -> {
                    for (int i = 0; i < batch.size(); i++) {
                      FixedRange range = batch.get(i);
                      visit.accept(
                          range, found.get(i).map(summary -> archive.redatedIn(range, summary)));
                    }
                  });
    }
    return done.thenCompose(
        all -> children.isEmpty() ? completedFuture(null) : visitRedated(children, visitor));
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
    return find(batch, true)
        .thenCompose(found -> deliver(batch, found, sink))
        .thenCompose(done -> walk(blocks.subList(batch.size(), blocks.size()), sink));
  }

  private CompletableFuture<List<Optional<RangeSummary>>> find(
      List<? extends FixedRange> batch, boolean inTurn) {
    reads += batch.size();
    if (reads > MAX_READS || loop.nowMs() > deadlineMs) {
      throw tooSlow();
    }
    return loan.guard(inTurn ? archive.findInTurn(batch) : archive.find(batch));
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
