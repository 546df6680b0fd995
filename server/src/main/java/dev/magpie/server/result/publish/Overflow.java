package dev.magpie.server.result.publish;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a result of any size be published. One that is too large for its own entry is cut into
 * chunks, which go into a log of their own first. The result's entry then says where they are, so
 * publishing is still that one append, and the chunks of a failed attempt are never read. Belongs
 * to the term's loop.
 */
final class Overflow {
  /**
   * Where a result's chunks are.
   *
   * @param index no chunk of this or a later window lies below this entry of the overflow log
   * @param bytes the size of the result, or 0 if it is in its own entry
   */
  record Ref(long index, int bytes) {}

  /** For a result with its summary and the baseline. It leaves room in the entry for all else. */
  private static final int MAX_INLINE_BYTES = 3 << 20;

  private final OwnerTerm term;
  private final SideLog log;

  Overflow(Context context, OwnerTerm term) {
    this.term = term;
    this.log = new SideLog(context, term, Context.OVERFLOW_LOG, SideLog.PAST_ANY_SEGMENT);
  }

  /**
   * Null while the log has no writer here. Nodes get it even while the log is empty, since the
   * voters may be away by the time that they need its manifest. Thread-safe.
   */
  @Nullable DurableMark mark() {
    return log.mark();
  }

  /**
   * Runs the task once the chunks are durable, or at once if none are needed. {@code besideBytes}
   * is the size of what shares the entry.
   */
  void put(byte[] json, int besideBytes, Consumer<Ref> then) {
    if (json.length + besideBytes <= MAX_INLINE_BYTES) {
      then.accept(new Ref(log.end(), 0));
    } else {
      new Chunks(term, log, new byte[0], json, first -> then.accept(new Ref(first, json.length)))
          .write();
    }
  }

  /** The result whose entry names these chunks. Thread-safe. */
  static CompletableFuture<byte[]> read(LogStore logs, Ref ref) {
    return new Chunks.Reader(logs, Context.OVERFLOW_LOG, 0).read(ref.index(), ref.bytes());
  }
}
