package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.ByteSink;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * One value on its way into consecutive entries of a log. An attempt that fails is made again from
 * the start, and its chunks are never read. Belongs to the term's loop.
 *
 * @param label begins each chunk
 * @param then is given the index of the first chunk, once all are durable
 */
record Chunks(OwnerTerm term, SideLog log, byte[] label, byte[] value, LongConsumer then) {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long RETRY_PAUSE_MS = 100;

  /** Writes even if the disks are nearly full, since nothing is trimmed until it is done. */
  void write() {
    if (log.isOpen()) {
      append(log.end(), 0);
    } else {
      term.schedule(RETRY_PAUSE_MS, this::write);
    }
  }

  private void append(long first, int offset) {
    if (offset == value.length) {
      then.accept(first);
      return;
    }
    // The log may have replaced a failed writer since the last chunk.
    if (!log.isOpen() || log.end() != first + offset / CHUNK_BYTES) {
      write();
      return;
    }
    int length = Math.min(value.length - offset, CHUNK_BYTES);
    log.append(
        new ByteSink(label.length + length)
            .raw(label, 0, label.length)
            .raw(value, offset, length)
            .toBytes(),
        index -> term.schedule(0, () -> append(first, offset + length)),
        () -> term.schedule(0, this::write));
  }

  /** Reads such values from one log. Thread-safe. */
  record Reader(LogStore logs, String log, int labelBytes) {
    CompletableFuture<byte[]> read(long first, int bytes) {
      return read(first, first + (bytes + CHUNK_BYTES - 1) / CHUNK_BYTES, new ByteSink(bytes));
    }

    private CompletableFuture<byte[]> read(long from, long end, ByteSink value) {
      if (from == end) {
        return completedFuture(value.toBytes());
      }
      return logs.read(log, from, end)
          .thenCompose(
              chunks -> {
                chunks.forEach(chunk -> value.raw(chunk, labelBytes, chunk.length - labelBytes));
                return read(from + chunks.size(), end, value);
              });
    }
  }
}
