package dev.magpie.server.result.publish;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log that the publisher writes beside the results, one entry at a time and under the same epoch.
 * Its failures end no term: it is simply taken over again. Belongs to the term's loop.
 */
public final class SideLog {
  private static final Logger LOG = LoggerFactory.getLogger(SideLog.class);

  /** Also before the first try, to keep out of the way of the takeovers that results wait for. */
  private static final long OPEN_PAUSE_MS = 1500;

  /** For a log whose entries are named elsewhere. No segment holds so many entries. */
  public static final LongUnaryOperator PAST_ANY_SEGMENT = lost -> lost + Integer.MAX_VALUE;

  private final Context context;
  private final OwnerTerm term;
  private final String name;
  private final LongUnaryOperator pastLoss;
  private volatile @Nullable LogWriter writer;
  private boolean demanded;
  private boolean appending;
  private long end;

  /**
   * @param pastLoss where to go on if the log's end has been given up from a certain index on
   */
  public SideLog(Context context, OwnerTerm term, String name, LongUnaryOperator pastLoss) {
    this(context, term, name, pastLoss, true);
  }

  private SideLog(
      Context context, OwnerTerm term, String name, LongUnaryOperator pastLoss, boolean demanded) {
    this.demanded = demanded;
    this.context = context;
    this.term = term;
    this.name = name;
    this.pastLoss = pastLoss;
    term.schedule(0, () -> term.atEnd(this::close));
    term.schedule(0, () -> term.repeat(OPEN_PAUSE_MS, this::replaceFailedWriter));
    term.schedule(OPEN_PAUSE_MS, demanded ? this::open : this::openIfItExists);
  }

  /**
   * For a log that is created only by {@link #demand}. One that exists is always taken over, since
   * only a writer closes a segment, and only closed segments are repaired or moved.
   */
  public static SideLog onDemand(
      Context context, OwnerTerm term, String name, LongUnaryOperator pastLoss) {
    return new SideLog(context, term, name, pastLoss, false);
  }

  public void demand() {
    if (!demanded) {
      demanded = true;
      open();
    }
  }

  private void openIfItExists() {
    if (!demanded) {
      term.loop()
          .after(
              context.logs().exists(name),
              exists -> {
                if (exists) {
                  demand();
                }
              },
              failure -> term.schedule(OPEN_PAUSE_MS, this::openIfItExists));
    }
  }

  public String name() {
    return name;
  }

  /** Whether an entry may be appended now. It would get the index {@link #end}. */
  public boolean isReady() {
    return isOpen() && Objects.requireNonNull(writer).hasRoom();
  }

  /** The same, however full the disks are. */
  public boolean isOpen() {
    return writer != null && !appending;
  }

  /** All entries below this index are durable. It is 0 until the log is first taken over. */
  public long end() {
    return end;
  }

  /** See {@link LogWriter#confirmEnd}. The log must be open. */
  public CompletableFuture<Long> confirmEnd() {
    return Objects.requireNonNull(writer).confirmEnd();
  }

  /** Null while it has no writer. Thread-safe. */
  @Nullable DurableMark mark() {
    LogWriter open = writer;
    return open == null ? null : open.mark();
  }

  /** Runs one of the two tasks. After a failure, the entry may or may not be in the log. */
  public void append(byte[] entry, LongConsumer whenDurable, Runnable whenFailed) {
    appending = true;
    term.loop()
        .after(
            Objects.requireNonNull(writer).append(entry),
            durable -> {
              appending = false;
              whenDurable.accept(end++);
            },
            failure -> {
              appending = false;
              startOver(failure);
              whenFailed.run();
            });
  }

  private void open() {
    term.loop()
        .after(
            context.logs().takeOver(name, term.epoch(), pastLoss),
            taken -> {
              writer = taken;
              end = taken.start();
              if (term.hasEnded()) {
                close();
              }
            },
            this::startOver);
  }

  /**
   * The next append may be hours away, and a log without a writer does not roll over. Its open
   * segment would then stay under-replicated once a member has restarted.
   */
  private void replaceFailedWriter() {
    if (writer != null && !appending && writer.hasFailed()) {
      reopen();
    }
  }

  /** Ends its segment, so that all its entries so far can be trimmed. It must be open. */
  public void reopen() {
    close();
    open();
  }

  private void startOver(Throwable failure) {
    LOG.debug("Cannot write {} for now: {}", name, Retry.reasonOf(failure));
    close();
    term.schedule(OPEN_PAUSE_MS, this::open);
  }

  private void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
