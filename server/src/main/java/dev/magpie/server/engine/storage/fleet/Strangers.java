package dev.magpie.server.engine.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells this cluster's bookies from those of a copy that runs beside it, with the same cluster id
 * and node ids. A stranger reports marks that this metadata does not have. Each run is checked
 * until it has passed once, and is let pass while the metadata is out of reach, except by {@link
 * OwnBookies}. Thread-safe.
 */
final class Strangers {
  private static final long PATIENCE_MS = 500;
  private static final long CHECK_AGAIN_MS = 1000;

  private enum Verdict {
    NONE,
    OURS,
    STRANGER
  }

  /** One run of a node's bookie. */
  private static final class Run {
    final long token;
    final CompletableFuture<Void> firstCheck;
    final AtomicBoolean checking = new AtomicBoolean();
    volatile Verdict verdict = Verdict.NONE;

    Run(long token, Loop loop) {
      this.token = token;
      this.firstCheck = Futures.after(loop, PATIENCE_MS);
    }

    boolean judge(boolean recorded) {
      verdict = recorded ? Verdict.OURS : Verdict.STRANGER;
      return recorded;
    }

    boolean passes() {
      return firstCheck.isDone() && verdict != Verdict.STRANGER;
    }
  }

  private final Histories histories;
  private final Loop loop;
  private final Map<String, Run> runs = new ConcurrentHashMap<>();

  Strangers(Histories histories, Loop loop) {
    this.histories = histories;
    this.loop = loop;
  }

  /** Whether the bookie that has just reported this mark may be used. */
  CompletableFuture<Boolean> admit(String node, Mark mark) {
    Run run = runOf(node, mark);
    if (run.verdict != Verdict.OURS && run.checking.compareAndSet(false, true)) {
      prove(node, mark)
          .whenComplete(
              (judged, unreachable) -> {
                run.firstCheck.complete(null);
                loop.schedule(CHECK_AGAIN_MS, () -> run.checking.set(false));
              });
    }
    return run.firstCheck.thenApply(checked -> run.passes());
  }

  /** Whether the node's last report was admitted. */
  boolean hasPassed(String node) {
    Run run = runs.get(node);
    return run != null && run.passes();
  }

  /** Whether the metadata has shown the node's last known run to be this cluster's. */
  boolean isOurs(String node) {
    Run run = runs.get(node);
    return run != null && run.verdict == Verdict.OURS;
  }

  /** Like {@link #admit}, but it fails while the metadata is out of reach. */
  CompletableFuture<Boolean> prove(String node, @Nullable Mark mark) {
    if (mark == null) {
      return completedFuture(false);
    }
    Run run = runOf(node, mark);
    return isRecorded(node, mark, false)
        .thenCompose(yes -> yes ? completedFuture(true) : isRecorded(node, mark, true))
        .thenApply(run::judge);
  }

  private Run runOf(String node, Mark mark) {
    return runs.compute(
        node,
        (id, old) -> old != null && old.token == mark.token() ? old : new Run(mark.token(), loop));
  }

  private CompletableFuture<Boolean> isRecorded(String node, Mark mark, boolean latest) {
    return histories
        .read(node, latest)
        .thenApply(
            read -> {
              Mark recorded = read.history().latestOf(mark);
              return recorded != null && recorded.count() >= mark.count();
            });
  }
}
