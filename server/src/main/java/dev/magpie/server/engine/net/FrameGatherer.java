package dev.magpie.server.engine.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Passes on whole frames, so that no later handler keeps any input. A frame that takes several
 * reads needs room in the budget first. Without room the connection is closed, which fails its
 * calls at once, and those frames that have room still arrive.
 */
final class FrameGatherer extends ChannelInboundHandlerAdapter {
  /** A frame that takes longer gives its room up, if another has found none meanwhile. */
  private static final long SLOW_MS = 2000;

  private final int maxBytes;
  private final FrameBudget budget;
  private final FrameBudget.Share share;

  // Of the frame that is arriving in parts.
  private int length;
  private int lengthBytesRead;
  private @Nullable ByteBuf frame;

  private long framesBegun;
  private boolean watching;
  private boolean ended;

  /** No frame's length field may exceed {@code maxBytes}. */
  FrameGatherer(int maxBytes, FrameBudget budget) {
    this.maxBytes = maxBytes;
    this.budget = budget;
    this.share = budget.newShare();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      while (in.isReadable() && !ended) {
        read(context, in);
      }
    } catch (IOException | OutOfMemoryError failure) {
      fail(context, failure);
    } finally {
      in.release();
    }
  }

  private void read(ChannelHandlerContext context, ByteBuf in) throws IOException {
    if (frame != null) {
      ByteBuf arriving = frame.writeBytes(in, Math.min(in.readableBytes(), frame.writableBytes()));
      if (!arriving.isWritable()) {
        frame = null;
        share.giveBack(arriving.capacity());
        context.fireChannelRead(arriving);
      }
    } else if (lengthBytesRead == 0 && holdsWholeFrame(in)) {
      context.fireChannelRead(in.readRetainedSlice(Integer.BYTES + in.getInt(in.readerIndex())));
    } else {
      length = (length << Byte.SIZE) | in.readUnsignedByte();
      if (++lengthBytesRead == Integer.BYTES) {
        lengthBytesRead = 0;
        begin(context);
      }
    }
  }

  private static boolean holdsWholeFrame(ByteBuf in) {
    return in.isReadable(Integer.BYTES)
        && in.getUnsignedInt(in.readerIndex()) <= in.readableBytes() - Integer.BYTES;
  }

  private void begin(ChannelHandlerContext context) throws IOException {
    if (length <= 0 || length > maxBytes) {
      throw new IOException("it sent a frame of " + length + " bytes");
    }
    int bytes = Integer.BYTES + length;
    if (!share.tryTake(bytes)) {
      throw new IOException("too much is arriving from other nodes at once");
    }
    try {
      frame = context.alloc().ioBuffer(bytes, bytes).writeInt(length);
    } catch (OutOfMemoryError none) {
      share.giveBack(bytes);
      throw none;
    }
    framesBegun++;
    watch(context);
  }

  private void watch(ChannelHandlerContext context) {
    if (watching || frame == null) {
      return;
    }
    watching = true;
    long watched = framesBegun;
    long refusals = budget.refusals();
    Runnable look =
        () -> {
          watching = false;
          if (frame != null && framesBegun == watched && budget.refusals() > refusals) {
            fail(context, new IOException("its message was too slow to keep its room"));
          }
          watch(context);
        };
    context.executor().schedule(look, SLOW_MS, MILLISECONDS);
  }

  private void fail(ChannelHandlerContext context, Throwable failure) {
    end();
    context.fireExceptionCaught(failure);
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end();
    context.fireChannelInactive();
  }

  private void end() {
    ended = true;
    if (frame != null) {
      share.giveBack(frame.capacity());
      frame.release();
      frame = null;
    }
  }
}
