package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.contracts.runtime.ResumeGuard;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.storage.fleet.AppendBuffers;
import dev.magpie.server.engine.storage.fleet.BookieConnections;
import dev.magpie.server.engine.storage.fleet.BookieFrames;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Received;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie's port: turns {@link BookieFrames} into calls of its {@link BookieService}. */
final class BookieServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BookieServer.class);

  private final BookieService service;
  private final EventLoops loops =
      EventLoops.unpaced("bookie-io", BookieConnections.socketThreads());

  BookieServer(InetSocketAddress address, BookieService service) throws IOException {
    this.service = service;
    try {
      loops.listen(address, this::setUp);
    } catch (IOException e) {
      loops.close();
      throw e;
    }
  }

  private void setUp(Channel channel) {
    channel.config().setAllocator(AppendBuffers.POOL);
    // What a node sends in one beat is then read at once, and need not be pieced together.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65_536, 1 << 20));
    channel
        .pipeline()
        .addLast(new FlushConsolidationHandler(256, true), BookieFrames.splitter(), new Session());
  }

  @Override
  public void close() {
    loops.close();
  }

  private final class Session extends SimpleChannelInboundHandler<ByteBuf> {
    private LinkSpell spell = new LinkSpell();

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      Received received = Received.readFrom(frame);
      spell = spell.prolong();
      service.noteSender(received.request(), spell);
      service.handle(
          received.request(),
          frame,
          (outcome, body) -> send(context.channel(), new Reply(received.ticket(), outcome), body));
    }

    private void send(Channel channel, Reply reply, ByteBuf body) {
      ResumeGuard.haltIfResumed();
      if (channel.isActive()) {
        ByteBuf header = channel.alloc().directBuffer(BookieFrames.HEADER_BYTES);
        reply.writeTo(header, body.readableBytes());
        channel.writeAndFlush(
            body.isReadable() ? Unpooled.wrappedBuffer(header, body.retain()) : header);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Hanging up on {}", context.channel().remoteAddress(), cause);
      context.close();
    }
  }
}
