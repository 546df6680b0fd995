package dev.magpie.server.contracts.runtime;

import static dev.magpie.protocol.RetryInfo.NO_TOKEN;

import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * Lends the heap that a node's groups are not using to work that can be done again: replays,
 * queries, ranges and the history. The groups never wait for it. When they grow, the newest loans
 * are recalled, and their work fails with 429 as soon as its thread is free. Thread-safe.
 */
public final class Loans {
  private static final String SHORTAGE = "this node has no memory to spare just now";

  private final long totalBytes;
  // Those with open loans, oldest first.
  private final List<Line> drawn = new ArrayList<>();
  private long groupBytes;

  /** {@code totalBytes} are for the groups and the loans together. */
  public Loans(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** Whether work has failed because it got no loan, or lost it. */
  public static boolean isShortage(Throwable failure) {
    return Loop.cause(failure) instanceof Refusal refusal && refusal.detail().equals(SHORTAGE);
  }

  /** The work of its loans is told of a recall on this executor. */
  public Line line(long bytes, Executor recalls) {
    return new Line(NO_TOKEN, bytes, recalls);
  }

  /**
   * A loan for one request alone. A token that has one already gets more only while another's
   * replay would still fit. Throws a {@link Refusal} if there is no room.
   */
  public Loan lend(String token, long bytes, Executor recalls) {
    return new Line(token, bytes, recalls).draw();
  }

  /** Whether the line may hold so much in all. */
  private boolean hasRoom(Line line, long bytes) {
    long left = totalBytes - groupBytes - bytes;
    boolean hasOthers = false;
    for (Line other : drawn) {
      if (!other.equals(line)) {
        left -= other.bytes;
        hasOthers |= !line.token.equals(NO_TOKEN) && other.token.equals(line.token);
      }
    }
    return left >= (hasOthers ? HeapShares.BYTES_PER_REPLAY : 0);
  }

  /** Notes what the groups hold now. It runs none of a borrower's code. */
  public synchronized void setGroupBytes(long bytes) {
    groupBytes = bytes;
    long keptBytes = bytes;
    for (Line line : drawn) {
      if (!line.recalled) {
        line.recalled = keptBytes + line.bytes > totalBytes;
        if (line.recalled) {
          line.recall();
        } else {
          keptBytes += line.bytes;
        }
      }
    }
  }

  /** No loan can be larger. */
  public long totalBytes() {
    return totalBytes;
  }

  public synchronized long lentBytes() {
    return drawn.stream().mapToLong(line -> line.bytes).sum();
  }

  /** An amount that its loans share. It counts once, for as long as any of them is open. */
  public final class Line {
    private final String token;
    private final Executor recalls;
    private long bytes;
    private final Set<Loan> loans = new LinkedHashSet<>();
    private boolean recalled;

    private Line(String token, long bytes, Executor recalls) {
      this.token = token;
      this.bytes = bytes;
      this.recalls = recalls;
    }

    /** Throws a {@link Refusal} if there is no room. */
    public Loan draw() {
      synchronized (Loans.this) {
        if (loans.isEmpty() ? !hasRoom(this, bytes) : recalled) {
          throw Refusal.overloaded(SHORTAGE);
        }
        if (loans.isEmpty()) {
          recalled = false;
          drawn.add(this);
        }
        Loan loan = new Loan(this);
        loans.add(loan);
        return loan;
      }
    }

    private void recall() {
      List<Loan> open = List.copyOf(loans);
      try {
        recalls.execute(() -> open.forEach(Loan::recall));
      } catch (RejectedExecutionException stopping) {
        // The borrower's threads have ended, and its work with them.
      }
    }

    /** Holds a loan until the work has ended, or fails without beginning it. */
    public <T> CompletableFuture<T> during(Function<Loan, CompletableFuture<T>> work) {
      return CompletableFuture.completedFuture(this)
          .thenApply(Line::draw)
          .thenCompose(
              loan ->
                  CompletableFuture.completedFuture(loan)
                      .thenCompose(work)
                      .whenComplete((value, failure) -> loan.close()));
    }
  }

  /** Whoever holds one must {@link #guard} all that it waits for. */
  public final class Loan {
    private final Line line;
    private final List<Runnable> onRecall = new ArrayList<>();
    private boolean recalled;

    private Loan(Line line) {
      this.line = line;
    }

    /** The step's outcome, or a refusal at the recall, which frees all that waited for the step. */
    public <T> CompletableFuture<T> guard(CompletableFuture<T> step) {
      CompletableFuture<T> outcome = new CompletableFuture<>();
      Runnable refuse = () -> outcome.completeExceptionally(Refusal.overloaded(SHORTAGE));
      synchronized (this) {
        if (recalled) {
          return CompletableFuture.failedFuture(Refusal.overloaded(SHORTAGE));
        }
        onRecall.add(refuse);
      }
      step.whenComplete(
          (value, failure) -> {
            synchronized (this) {
              onRecall.remove(refuse);
            }
            if (failure == null) {
              outcome.complete(value);
            } else {
              outcome.completeExceptionally(failure);
            }
          });
      return outcome;
    }

    /**
     * For one that was {@linkplain #lend lent} alone. Throws a {@link Refusal} if there is no room.
     */
    public void growTo(long bytes) {
      synchronized (Loans.this) {
        if (bytes > line.bytes) {
          if (line.recalled || !line.loans.contains(this) || !hasRoom(line, bytes)) {
            throw Refusal.overloaded(SHORTAGE);
          }
          line.bytes = bytes;
        }
      }
    }

    public void shrinkTo(long bytes) {
      synchronized (Loans.this) {
        line.bytes = Math.min(line.bytes, bytes);
      }
    }

    /** Fails at the recall, and never completes otherwise. */
    public CompletableFuture<Void> whenRecalled() {
      return guard(new CompletableFuture<>());
    }

    private void recall() {
      List<Runnable> failing;
      synchronized (this) {
        recalled = true;
        failing = List.copyOf(onRecall);
        onRecall.clear();
      }
      failing.forEach(Runnable::run);
    }

    public void close() {
      synchronized (Loans.this) {
        if (line.loans.remove(this) && line.loans.isEmpty()) {
          drawn.remove(line);
        }
      }
    }
  }
}
