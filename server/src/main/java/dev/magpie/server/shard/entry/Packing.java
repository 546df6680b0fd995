package dev.magpie.server.shard.entry;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.magpie.server.log.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * Compresses with Zstandard. The library is given memory outside the heap: while it works on an
 * array, Java 17 cannot collect garbage, and another thread may be told that memory has run out.
 */
public final class Packing {
  private static final int LEVEL = 1;

  // A column gains by its symbols' frequencies. Looking hard for repeats only costs time.
  private static final int MIN_MATCH = 7;
  private static final int HASH_BITS = 9;

  // Setting one up costs as much as packing a small column.
  private static final ThreadLocal<ZstdCompressCtx> PACKER =
      ThreadLocal.withInitial(
          () -> new ZstdCompressCtx().setLevel(LEVEL).setMinMatch(MIN_MATCH).setHashLog(HASH_BITS));
  private static final ThreadLocal<ZstdDecompressCtx> UNPACKER =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Packing() {}

  /**
   * The library unpacks itself into the temporary folder. If it cannot, a node should not start.
   */
  public static void loadLibrary() {
    Native.load();
  }

  static byte[] pack(byte[] plain) {
    int room = (int) Zstd.compressBound(plain.length);
    ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(plain.length + room);
    try {
      ByteBuffer both = memory.writeBytes(plain).nioBuffer(0, plain.length + room);
      int size =
          PACKER.get().compressDirectByteBuffer(both, plain.length, room, both, 0, plain.length);
      return copyOf(both, plain.length, size);
    } finally {
      memory.release();
    }
  }

  /** Fails unless exactly {@code plainSize} bytes come out. */
  static byte[] unpack(byte[] packed, long plainSize) {
    if (plainSize < 0 || plainSize > LogStore.MAX_ENTRY_BYTES) {
      throw damaged();
    }
    int size = packed.length;
    int room = (int) plainSize;
    ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(size + room);
    try {
      ByteBuffer both = memory.writeBytes(packed).nioBuffer(0, size + room);
      if (UNPACKER.get().decompressDirectByteBuffer(both, size, room, both, 0, size) != room) {
        throw damaged();
      }
      return copyOf(both, size, room);
    } catch (ZstdException e) {
      throw damaged();
    } finally {
      memory.release();
    }
  }

  private static byte[] copyOf(ByteBuffer buffer, int offset, int length) {
    byte[] copy = new byte[length];
    buffer.get(offset, copy);
    return copy;
  }

  private static IllegalStateException damaged() {
    return new IllegalStateException("a log entry is damaged");
  }
}
