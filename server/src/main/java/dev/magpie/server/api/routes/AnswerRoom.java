package dev.magpie.server.api.routes;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loans;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which one request decodes views and makes its answer. That work cannot stop midway,
 * so it does not heed a recall, and only takes no more after one. Thread-safe.
 */
final class AnswerRoom implements LongConsumer, AutoCloseable {
  /** So little is a part of what any thread holds in a step, and a full node still answers. */
  private static final long FREE_BYTES = 1 << 20;

  private final Supplier<Loans> loans;
  private final String token;
  private Loans.@Nullable Loan loan;
  private long heldBytes;
  private boolean closed;

  AnswerRoom(Supplier<Loans> loans, String token) {
    this.loans = loans;
    this.token = token;
  }

  /** The request is about to take so much for one step. Throws a {@link Refusal} if it must not. */
  @Override
  public synchronized void accept(long stepBytes) {
    long bytes = heldBytes + stepBytes;
    if (closed) {
      throw Refusal.unavailable("the caller has left");
    }
    if (bytes <= FREE_BYTES) {
      return;
    }
    // What it keeps must leave room for its further reads.
    long needed = Math.max(bytes, 2 * heldBytes);
    if (needed > loans.get().totalBytes()) {
      throw Refusal.unavailable(
          "this node has too little memory for so many rows, units or points, which take over %d MB; ask a larger node, or ask for less"
              .formatted(needed >> 20));
    }
    if (loan == null) {
      loan = loans.get().lend(token, bytes, Runnable::run);
    } else {
      loan.growTo(bytes);
    }
  }

  /** Likewise for what it keeps beside all later steps. */
  synchronized void hold(long bytes) {
    heldBytes += bytes;
    accept(0);
  }

  /** Keeps only what it {@linkplain #hold holds}, since its next read needs a loan too. */
  synchronized void endStep() {
    keep(heldBytes);
  }

  /** The answer is made, and only so many bytes wait for its reader. */
  synchronized void keep(long bytes) {
    if (loan != null) {
      loan.shrinkTo(bytes);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (loan != null) {
      loan.close();
    }
  }
}
