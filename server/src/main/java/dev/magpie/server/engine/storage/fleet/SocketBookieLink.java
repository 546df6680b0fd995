package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.runtime.ResumeGuard;
import dev.magpie.server.engine.net.DirectShares;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to a bookie, from dialling until it breaks. */
final class SocketBookieLink extends BookieLink {
  private static final Logger LOG = LoggerFactory.getLogger(SocketBookieLink.class);
  private static final int CONNECT_TIMEOUT_MS = 1000;
  // Entries fail at once above this mark, which bounds what a paused bookie costs in memory.
  private static final int UNSENT_BYTES = DirectShares.ofThisProcess().entries();
  private static final WriteBufferWaterMark UNSENT =
      new WriteBufferWaterMark(UNSENT_BYTES / 4 * 3, UNSENT_BYTES);

  private final Queue<ByteBuf> awaitingConnection = new ArrayDeque<>();
  private long awaitingBytes;
  private @Nullable Channel channel;
  private boolean connected;

  SocketBookieLink(String address, EventLoop loop) {
    super(address, loop);
  }

  void dial(InetSocketAddress remote) {
    if (isBroken() || remote.isUnresolved()) {
      breakOff();
      return;
    }
    Bootstrap dialer =
        EventLoops.dialer(loop, this::setUp)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT);
    if (Epoll.isAvailable()) {
      // After a partition, a new connection works sooner than the old one's next retransmission.
      dialer.option(EpollChannelOption.TCP_USER_TIMEOUT, TIMEOUT_MS);
    }
    dialer.connect(remote).addListener(attempt -> dialled(attempt.isSuccess()));
  }

  private void setUp(Channel fresh) {
    channel = fresh;
    fresh
        .pipeline()
        .addLast(new FlushConsolidationHandler(256, true), BookieFrames.splitter(), new Replies());
  }

  private void dialled(boolean success) {
    if (!success || isBroken()) {
      breakOff();
      return;
    }
    connected = true;
    while (!awaitingConnection.isEmpty()) {
      write(awaitingConnection.remove());
    }
  }

  @Override
  boolean transmit(Call call, ByteBuf body) {
    boolean full =
        (connected && channel != null) ? !channel.isWritable() : awaitingBytes > UNSENT.high();
    if (full && call.request.operation().storesAnEntry()) {
      return false;
    }
    ResumeGuard.haltIfResumed();
    ByteBuf header = PooledByteBufAllocator.DEFAULT.directBuffer(BookieFrames.HEADER_BYTES);
    call.checksum = call.request.writeTo(header, call.id, body.readableBytes()).checksum();
    write(header);
    if (body.isReadable()) {
      write(body.retainedSlice());
    }
    return true;
  }

  private void write(ByteBuf bytes) {
    if (connected && channel != null) {
      channel.writeAndFlush(bytes, channel.voidPromise());
    } else {
      awaitingBytes += bytes.readableBytes();
      awaitingConnection.add(bytes);
    }
  }

  @Override
  void breakOff() {
    awaitingConnection.forEach(ByteBuf::release);
    awaitingConnection.clear();
    super.breakOff();
    if (channel != null) {
      channel.close();
    }
  }

  private final class Replies extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      replied(Reply.readFrom(frame), frame);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      breakOff();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("The connection to the storage at {} has failed", address, cause);
      // The calls fail afterwards. Their callers must not send while a frame is half written.
      context.close();
    }
  }
}
