package dev.magpie.server.contracts.log;

import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read began at an entry that an operator has given up, because no copy of it was left. */
public final class LostEntries extends RuntimeException {
  private final long from;
  private final long end;

  public LostEntries(String log, long from, long end) {
    super("entry %d of log %s is lost, and has been given up".formatted(from, log));
    this.from = from;
    this.end = end;
  }

  /** The loss behind a future's failure, or null if it failed for another reason. */
  public static @Nullable LostEntries in(Throwable failure) {
    return Loop.cause(failure) instanceof LostEntries lost ? lost : null;
  }

  /** The read's outcome, or the other one if the read began at a lost entry. */
  public static <T> CompletableFuture<T> orIfLost(
      CompletableFuture<T> read, Function<LostEntries, CompletableFuture<T>> instead) {
    return read.exceptionallyCompose(
        failure ->
            Loop.cause(failure) instanceof LostEntries lost
                ? instead.apply(lost)
                : CompletableFuture.failedFuture(failure));
  }

  /** To try again would not help, so a reader is told that what it wants is gone. */
  public static <T> CompletableFuture<T> refuseIfLost(
      CompletableFuture<T> read, Function<LostEntries, String> detail) {
    return orIfLost(
        read, lost -> CompletableFuture.failedFuture(Refusal.gone(Gone.LOST, detail.apply(lost))));
  }

  /** All entries from this one up to {@link #end} are lost. The one before it may be too. */
  public long from() {
    return from;
  }

  /** The index at which to read on. That entry may be lost too. */
  public long end() {
    return end;
  }
}
