package dev.magpie.server.clock;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * A time that the cluster has reached, or has decided to leap to. It is one document in the
 * metadata and only rises, so it outlasts whatever the metadata outlasts. Belongs to its loop.
 */
final class TimeFloor {
  /** How often a voter looks at the floor, and how far it lets the floor fall behind the time. */
  private static final long REFRESH_MS = 1000;

  private static final String NAME = "time-floor";

  /** The other two are those of the {@link Timeline} on which that time lies. */
  record Level(long timeMs, long beganMs, long trustedMs) {
    static final Level NONE = new Level(0, 0, 0);

    Level {
      trustedMs = trustedMs == 0 ? beganMs : trustedMs;
    }
  }

  private final Documents documents;
  private final Loop loop;
  private Level known = Level.NONE;
  private long nextRefreshMs = Long.MIN_VALUE;

  TimeFloor(Documents documents, Loop loop) {
    this.documents = documents;
    this.loop = loop;
  }

  /** The highest level that this node has seen. The floor itself may be higher. */
  Level known() {
    return known;
  }

  /** Completes once {@link #known} includes every earlier write, by any node. */
  CompletableFuture<Void> readLatest() {
    return note(documents.readLatest(NAME).thenApply(TimeFloor::levelIn));
  }

  /** Completes once the floor is at least this high. After a failure, it may be. */
  CompletableFuture<Void> leapTo(long timeMs) {
    return note(raise(timeMs, new Level(timeMs, timeMs, timeMs)));
  }

  /** Keeps the floor close behind the time. It may be called often, and nothing waits for it. */
  void refresh(Level now) {
    if (loop.nowMs() >= nextRefreshMs) {
      nextRefreshMs = Long.MAX_VALUE;
      Runnable done = () -> nextRefreshMs = loop.nowMs() + REFRESH_MS;
      loop.after(
          note(raise(now.timeMs() - REFRESH_MS, now)), raised -> done.run(), failure -> done.run());
    }
  }

  private CompletableFuture<Level> raise(long ifBelowMs, Level to) {
    return documents
        .read(NAME)
        .thenCompose(
            document -> {
              Level found = levelIn(document);
              return found.timeMs() >= ifBelowMs
                  ? completedFuture(found)
                  : documents
                      .write(NAME, Json.toBytes(to), document.version())
                      .thenCompose(won -> won ? completedFuture(to) : raise(ifBelowMs, to));
            });
  }

  private CompletableFuture<Void> note(CompletableFuture<Level> seen) {
    return seen.thenAcceptAsync(
        level -> known = level.timeMs() > known.timeMs() ? level : known, loop);
  }

  private static Level levelIn(Document document) {
    return document.parse(Level.class, Level.NONE);
  }
}
