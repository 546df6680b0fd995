package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.engine.net.DirectShares;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;

/**
 * The memory in which entries travel from their writer to a journal. Netty's usual pool frees a
 * chunk of 4 MB whenever it falls empty, which is after each beat, and clears it anew for the next.
 * Here one chunk holds a whole beat, and the journal's buffer keeps it in use.
 */
public final class AppendBuffers {
  private static final int PAGE_BYTES = 8192;

  public static final ByteBufAllocator POOL = pool(DirectShares.ofThisProcess().beat());

  private AppendBuffers() {}

  private static ByteBufAllocator pool(int chunkBytes) {
    int order = Integer.numberOfTrailingZeros(Integer.highestOneBit(chunkBytes / PAGE_BYTES));
    return new PooledByteBufAllocator(
        true,
        /* nHeapArena= */ 0,
        /* nDirectArena= */ 1,
        PAGE_BYTES,
        order,
        PooledByteBufAllocator.defaultSmallCacheSize(),
        PooledByteBufAllocator.defaultNormalCacheSize(),
        /* useCacheForAllThreads= */ false);
  }
}
