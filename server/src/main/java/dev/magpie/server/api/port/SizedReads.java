package dev.magpie.server.api.port;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.IntSupplier;

/** Lets a connection's protocol say how much each read takes from the socket. */
final class SizedReads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int FIRST_READ_BYTES = 2048;
  private static final int READS_PER_ROUND = 16;

  private IntSupplier size = () -> FIRST_READ_BYTES;

  SizedReads() {
    super(READS_PER_ROUND);
  }

  void sizeBy(IntSupplier bytes) {
    size = bytes;
  }

  @Override
  @SuppressWarnings("deprecation")
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return size.getAsInt();
      }
    };
  }
}
