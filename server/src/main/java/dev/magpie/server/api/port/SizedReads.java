package dev.magpie.server.api.port;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Lets a connection's protocol say how much each read takes from the socket. */
final class SizedReads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int READS_PER_ROUND = 16;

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
    };
  }
}
