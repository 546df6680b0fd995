package dev.magpie.client;

import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Real time and real sockets, on one of Netty's event loops. */
final class NettyHost implements Host {
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final long NANOS_PER_MS = 1_000_000;

  private final EventLoop loop;
  private final Dialer dialer;
  private final InstantSource clock;
  private @Nullable Future<?> timer;

  NettyHost(EventLoop loop, Dialer dialer, InstantSource clock) {
    this.clock = clock;
    this.dialer = dialer;
    this.loop = loop;
  }

  @Override
  public long nowMs() {
    return (System.nanoTime() - ORIGIN_NANOS) / NANOS_PER_MS;
  }

  @Override
  public long wallClockMs() {
    return clock.millis();
  }

  @Override
  public void wakeAt(long timeMs, Guest guest) {
    if (timer != null) {
      timer.cancel(false);
    }
    Runnable wake =
        () -> {
          timer = null;
          guest.wake();
        };
    long delayNanos = ORIGIN_NANOS + timeMs * NANOS_PER_MS - System.nanoTime();
    timer = loop.schedule(wake, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public Link connect(String url, Guest guest) {
    Connection connection = new Connection(url, guest);
    try {
      connection.open(dialer.addressOf(url), dialer.opening());
    } catch (IllegalArgumentException | IOException unusable) {
      connection.fail(unusable.toString());
    }
    return connection;
  }

  private final class Connection extends LengthFieldBasedFrameDecoder implements Link {
    private final String url;
    private final Guest guest;
    private @Nullable Channel channel;
    private boolean over;

    Connection(String url, Guest guest) {
      super(Frames.MAX_REPLY_BYTES, 0, Frames.LENGTH_BYTES, 0, Frames.LENGTH_BYTES);
      this.url = url;
      this.guest = guest;
    }

    void open(InetSocketAddress address, byte[] firstBytes) {
      ChannelFuture opening =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              .handler(this)
              .connect(address);
      // A channel that could not be made, for want of file descriptors, cannot be closed either.
      channel = opening.channel().isOpen() ? opening.channel() : null;
      opening.addListener(
          opened -> {
            if (opened.isSuccess()) {
              dialer.protect(opening.channel(), address);
              opening.channel().writeAndFlush(Unpooled.wrappedBuffer(firstBytes));
            } else {
              fail(String.valueOf(opened.cause()));
            }
          });
    }

    @Override
    public String url() {
      return url;
    }

    @Override
    public void send(byte[] batch) {
      if (channel != null) {
        ByteBuf frame = channel.alloc().ioBuffer(Frames.LENGTH_BYTES + batch.length);
        frame.writeInt(batch.length).writeBytes(batch);
        channel.writeAndFlush(frame, channel.voidPromise());
      }
    }

    @Override
    public void close() {
      over = true;
      if (channel != null) {
        channel.close();
        channel = null;
      }
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      while (super.decode(context, in) instanceof ByteBuf frame) {
        byte[] payload = ByteBufUtil.getBytes(frame);
        frame.release();
        if (!over) {
          guest.replied(this, Reply.parse(payload));
        }
      }
      return null;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      fail("the node closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause.toString());
    }

    /** In a task of its own, since a failure can surface within a call from the guest. */
    void fail(String reason) {
      if (!loop.isShuttingDown()) {
        loop.execute(
            () -> {
              if (!over) {
                guest.broke(this, reason);
              }
            });
      }
    }
  }
}
