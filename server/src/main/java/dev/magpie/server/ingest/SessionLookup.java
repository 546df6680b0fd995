package dev.magpie.server.ingest;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.owner.GroupRequests;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Tells a sender how far its session has come, so that it sees if its own notes are old. */
record SessionLookup(Context context, OwnerRoutes routes) {
  /** One more than the highest sequence that any group of the source knows, or 0. */
  CompletableFuture<Long> nextSequenceOf(String source, String session) {
    Layout layout = context.layout();
    int rowStart = layout.rowStartOf(source);
    List<CompletableFuture<Long>> answers =
        IntStream.rangeClosed(
                layout.groupOf(rowStart), layout.groupOf(rowStart + layout.columns() - 1))
            .mapToObj(group -> new GroupRequests.SequenceQuery(group, source, session))
            .map(
                query ->
                    routes
                        .ask(query, Ingest.ASK_TIMEOUT_MS)
                        .thenApply(GroupRequests.NextSequence::sequence))
            .toList();
    return Futures.valuesOf(answers)
        .handle(
            (sequences, failure) -> {
              if (failure != null) {
                throw Retry.asRefusal(failure);
              }
              return Collections.max(sequences);
            });
  }
}
