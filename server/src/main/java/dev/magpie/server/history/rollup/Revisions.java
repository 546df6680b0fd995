package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The hours that were stored a second time, with windows that their entries in the history log
 * lack. Thread-safe.
 */
record Revisions(Documents documents) {
  private static final String NAME = "history-revisions";

  /** By the index of the entry that each replaces. They point into the history's chunks. */
  record Stored(SortedMap<Long, byte[]> pointers) {}

  CompletableFuture<Optional<byte[]>> pointerFor(Period hour) {
    return documents
        .readLatest(NAME)
        .thenApply(stored -> Optional.ofNullable(pointersIn(stored).get(hour.index())));
  }

  CompletableFuture<Boolean> anyWithin(Period period) {
    long first = new Period(period.hours(), period.hours().hourOf(period.from()), 0).index();
    return documents
        .readLatest(NAME)
        .thenApply(stored -> !pointersIn(stored).subMap(first, period.index()).isEmpty());
  }

  /** False if another change came between. */
  CompletableFuture<Boolean> add(Period hour, byte[] pointer) {
    return documents
        .read(NAME)
        .thenCompose(
            stored -> {
              SortedMap<Long, byte[]> pointers = pointersIn(stored);
              pointers.put(hour.index(), pointer);
              return documents.write(NAME, Json.toBytes(new Stored(pointers)), stored.version());
            });
  }

  private static SortedMap<Long, byte[]> pointersIn(Documents.Document stored) {
    return stored.parse(Stored.class, new Stored(new TreeMap<>())).pointers();
  }
}
