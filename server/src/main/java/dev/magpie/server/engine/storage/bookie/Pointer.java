package dev.magpie.server.engine.storage.bookie;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * Stands in a ledger's file for an entry that lies in one of the {@link SharedFiles}. It is told by
 * its size, since no entry is so short. It needs no checksum: a wrong one leads to no intact entry
 * with the right ids.
 */
record Pointer(long file, int offset, int size) {
  static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

  static Pointer readFrom(ByteBuffer bytes) {
    return new Pointer(bytes.getLong(), bytes.getInt(), bytes.getInt());
  }

  ByteBuf toBytes() {
    return Unpooled.buffer(BYTES).writeLong(file).writeInt(offset).writeInt(size);
  }
}
