package dev.magpie.server.group.entry;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.contracts.log.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Compresses with Zstandard. The library is given memory outside the heap: while it works on an
 * array, Java 17 cannot collect garbage, and another thread may be told that memory has run out.
 */
public final class Packing {
  private static final int LEVEL = 1;

  // A column gains by its symbols' frequencies. Looking hard for repeats only costs time.
  private static final int MIN_MATCH = 7;
  private static final int HASH_BITS = 9;

  /** Less than this is not worth the compressor's start. */
  private static final int MIN_PACKED_BYTES = 256;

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
    return pack(plain, plain.length);
  }

  /** The size, and then the array's first bytes: compressed if that makes them fewer. */
  static byte[] pack(byte[] plain, int size) {
    if (size < MIN_PACKED_BYTES) {
      return keep(plain, size);
    }
    int room = (int) Zstd.compressBound(size);
    ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(size + room);
    try {
      ByteBuffer both = memory.writeBytes(plain, 0, size).nioBuffer(0, size + room);
      int packed = PACKER.get().compressDirectByteBuffer(both, size, room, both, 0, size);
      if (packed >= size) {
        return keep(plain, size);
      }
      byte[] item = newItem(size, packed);
      both.get(size, item, item.length - packed, packed);
      return item;
    } finally {
      memory.release();
    }
  }

  /**
   * As {@link #pack}, but a column with under a byte for each of its entry's events is left alone.
   */
  static byte[] packUnlessSmall(byte[] plain, int size, int events) {
    return size < events ? keep(plain, size) : pack(plain, size);
  }

  private static byte[] keep(byte[] plain, int size) {
    byte[] item = newItem(size, size);
    System.arraycopy(plain, 0, item, item.length - size, size);
    return item;
  }

  private static byte[] newItem(int plainSize, int storedSize) {
    ByteSink prefix = new ByteSink(16).unsigned(plainSize);
    return Arrays.copyOf(prefix.array(), prefix.size() + storedSize);
  }

  static int plainSize(byte[] item) {
    long size = new ByteSource(item).unsigned();
    if (size < 0 || size > LogStore.MAX_ENTRY_BYTES) {
      throw damaged();
    }
    return (int) size;
  }

  /** Fails unless exactly the stated number of bytes comes out. */
  static byte[] unpack(byte[] item) {
    byte[] plain = new byte[plainSize(item)];
    ByteSource in = new ByteSource(item);
    int room = (int) in.unsigned();
    int from = in.skip(0);
    int size = item.length - from;
    if (size == room) {
      System.arraycopy(item, from, plain, 0, size);
      return plain;
    }
    ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(size + room);
    try {
      ByteBuffer both = memory.writeBytes(item, from, size).nioBuffer(0, size + room);
      if (UNPACKER.get().decompressDirectByteBuffer(both, size, room, both, 0, size) != room) {
        throw damaged();
      }
      both.get(size, plain, 0, room);
      return plain;
    } catch (ZstdException e) {
      throw damaged();
    } finally {
      memory.release();
    }
  }

  private static IllegalStateException damaged() {
    return new IllegalStateException("a log entry is damaged");
  }
}
