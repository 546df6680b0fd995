package dev.magpie.server.group.state;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.window.RedatedPart;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The redated events of a group that no result shows yet. It has all that had a receipt when the
 * owner was asked, and only durable ones.
 *
 * @param from the windows before this one are published, and are left out
 * @param windows those that have any
 */
public record UnpublishedLate(long from, List<RedatedPart> windows) {
  /** The asker knows the results up to this window. Since format 12. */
  @Peers.Named("shard.unpublished-late")
  public record Query(int group, long published) implements Peers.BulkyRequest<UnpublishedLate> {}

  /** Call on the term's loop. */
  public static CompletableFuture<UnpublishedLate> from(
      long from, GroupState state, SealedParts parts, OwnerTerm term) {
    if (from < state.lostBelow() || Math.max(from, state.oldestOpen()) < state.recordedFrom()) {
      return failedFuture(Refusal.unavailable("the log has lost entries of these windows"));
    }
    if (state.oldestOpen() - from > SealedParts.KEPT) {
      // A reader must not have parts made that the publisher cannot use yet.
      return failedFuture(Refusal.unavailable("too many windows await their results"));
    }
    List<CompletableFuture<RedatedPart>> windows = new ArrayList<>();
    for (long window = from; window < state.oldestOpen(); window++) {
      long sealed = window;
      windows.add(parts.partOf(sealed).thenApply(part -> RedatedPart.of(sealed, part)));
    }
    state.openRecorders().stream()
        .filter(recorder -> recorder.window() >= from)
        .forEach(recorder -> windows.add(completedFuture(recorder.redatedSoFar())));
    // That waits for the entries under way, and fails if a later owner may have saved more.
    return term.confirmEnd()
        .thenCombine(
            Futures.valuesOf(windows),
            (end, all) ->
                new UnpublishedLate(from, all.stream().filter(one -> one.events() > 0).toList()));
  }
}
