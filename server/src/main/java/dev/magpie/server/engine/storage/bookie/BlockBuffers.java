package dev.magpie.server.engine.storage.bookie;

import static dev.magpie.server.engine.storage.bookie.BlockFile.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Buffers from which a {@link BlockFile} can be written. It keeps a beat's worth of them, since
 * Netty's pool would free that memory after each beat, and clear it anew for the next. Not
 * thread-safe.
 */
final class BlockBuffers {
  private static final int STEP_BYTES = 1 << 20;
  private static final long MAX_KEPT_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

  private final Deque<ByteBuf> kept = new ArrayDeque<>();
  private long keptBytes;

  /** An empty one with room for so many bytes, which begins on a block's boundary in memory. */
  ByteBuf take(int bytes) {
    ByteBuf buffer = unusedWith(bytes + BLOCK_BYTES);
    int start = Math.floorMod(-buffer.nioBuffer(0, 1).alignmentOffset(0, BLOCK_BYTES), BLOCK_BYTES);
    return buffer.setIndex(start, start);
  }

  /** It is used again only once all its slices have been released. */
  void giveBack(ByteBuf buffer) {
    kept.add(buffer);
    keptBytes += buffer.capacity();
    while (keptBytes > MAX_KEPT_BYTES) {
      removeOldest().release();
    }
  }

  void clear() {
    while (!kept.isEmpty()) {
      removeOldest().release();
    }
  }

  private ByteBuf unusedWith(int capacity) {
    while (!kept.isEmpty() && kept.getFirst().refCnt() == 1) {
      ByteBuf unused = removeOldest();
      if (unused.capacity() >= capacity) {
        return unused;
      }
      unused.release();
    }
    int rounded = (capacity + STEP_BYTES - 1) / STEP_BYTES * STEP_BYTES;
    return PooledByteBufAllocator.DEFAULT.directBuffer(rounded, rounded);
  }

  private ByteBuf removeOldest() {
    keptBytes -= kept.getFirst().capacity();
    return kept.remove();
  }
}
