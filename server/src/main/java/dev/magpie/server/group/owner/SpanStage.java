package dev.magpie.server.group.owner;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.group.owner.Inbox.PendingBatch;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.spans.SpanSearch;
import dev.magpie.server.group.state.GroupState;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Turns a batch of spans into the batch of those that are new, for {@link BatchSaver}. That may
 * take reads of the log, and the batch waits here meanwhile. Belongs to the term's loop.
 */
final class SpanStage {
  private final GroupState state;
  private final Inbox inbox;
  private final SpanLookups lookups;
  private final SaveTimer timer;
  // Those of the batches that are not judged yet.
  private final IdentityHashMap<PendingBatch, SpanSearch> searches = new IdentityHashMap<>();
  // The batches that were put aside for a search, and now wait for the next flush.
  private final List<PendingBatch> searched = new ArrayList<>();

  SpanStage(GroupState state, Inbox inbox, SpanLookups lookups, SaveTimer timer) {
    this.state = state;
    this.inbox = inbox;
    this.lookups = lookups;
    this.timer = timer;
  }

  /** If not, the batch is put aside until {@link #takeSearched} gives it back. */
  boolean isReady(PendingBatch pending) {
    Batch batch = pending.batch();
    if (!Fingerprint.namesSpans(batch.id())) {
      return true;
    }
    SpanSearch search =
        searches.computeIfAbsent(
            pending, first -> new SpanSearch(batch.id().source(), batch.spans()));
    if (lookups.tryComplete(search)) {
      return true;
    }
    lookups.await(
        search,
        () -> {
          searched.add(pending);
          timer.schedule();
        },
        refusal -> {
          searches.remove(pending);
          inbox.answered(List.of(pending));
          pending.answer().completeExceptionally(refusal);
        });
    return false;
  }

  boolean hasSearched() {
    return !searched.isEmpty();
  }

  List<PendingBatch> takeSearched() {
    List<PendingBatch> taken = List.copyOf(searched);
    searched.clear();
    return taken;
  }

  boolean holdsUpOldestWindow() {
    return lookups.holdsUp(state.oldestOpen(), hasSearched());
  }

  /** Takes a batch of spans that was ready earlier in this step of the loop. */
  NewSpans judge(PendingBatch pending, OpenWindows open) {
    SpanSearch search = Objects.requireNonNull(searches.remove(pending));
    lookups.catchUp(search);
    return state.spans().judge(pending.batch(), search, open);
  }

  /** To be called for each batch of spans that goes into the log's next entry. */
  void noteLogged(Batch batch) {
    lookups.noteLogged(batch);
  }

  CompletableFuture<Boolean> hasSaved(SpanSearch search) {
    return whenComplete(search, complete -> state.spans().hasSaved(complete));
  }

  CompletableFuture<Batch> arbitrate(Batch batch) {
    return whenComplete(
        new SpanSearch(batch.id().source(), batch.spans()),
        complete -> state.spans().arbitrate(batch, complete));
  }

  private <T> CompletableFuture<T> whenComplete(SpanSearch search, Function<SpanSearch, T> answer) {
    if (lookups.tryComplete(search)) {
      return CompletableFuture.completedFuture(answer.apply(search));
    }
    CompletableFuture<SpanSearch> scanned = new CompletableFuture<>();
    lookups.await(search, () -> scanned.complete(search), scanned::completeExceptionally);
    return scanned.thenCompose(same -> whenComplete(same, answer));
  }

  /** For the end of the term. */
  void refuseAll(Refusal refusal) {
    Inbox.refuse(searched, refusal);
    lookups.refuseAll(refusal);
  }
}
