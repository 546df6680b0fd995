package dev.magpie.server.api.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Lets a connection's protocol say how much each read takes from the socket. A thread reads into
 * the same buffer again and again, unless some connection has had to keep it.
 */
final class SizedReads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int READS_PER_ROUND = 16;

  private static final FastThreadLocal<ByteBuf> LAST =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.EMPTY_BUFFER;
        }

        @Override
        protected void onRemoval(ByteBuf last) {
          last.release();
        }
      };

  private final Connection connection;

  SizedReads(Connection connection) {
    super(READS_PER_ROUND);
    this.connection = connection;
  }

  @Override
  @SuppressWarnings("deprecation")
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return connection.readSize();
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        int bytes = guess();
        ByteBuf buffer = LAST.get();
        if (buffer.refCnt() > 1 || buffer.capacity() != bytes) {
          ByteBuf old = buffer;
          buffer = allocator.ioBuffer(bytes);
          LAST.set(buffer);
          old.release();
        }
        return buffer.clear().retain();
      }
    };
  }
}
