package dev.magpie.server.engine.net;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.magpie.server.engine.net.Transcript.TRAILER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps a {@link Transcript} of a channel whose frames begin with their length, in four bytes. The
 * handlers above it must write one whole frame at a time, and never see a trailer.
 *
 * <p>The length covers the trailer, so a program that knows nothing of it, such as ZooKeeper's own
 * tools, skips it. If the other end's first frame has none, the channel is left as it is. A
 * protocol must therefore begin with a frame that fits into one packet, and so cannot be spliced.
 */
public final class CheckedFrames {
  private enum OtherEnd {
    UNHEARD,
    CHECKED,
    PLAIN,
    BROKEN
  }

  private final Transcript transcript = new Transcript();
  private final int maxLength;
  private OtherEnd otherEnd = OtherEnd.UNHEARD;

  private CheckedFrames(int maxBytes) {
    maxLength = maxBytes + TRAILER_BYTES;
  }

  /** For one channel. It goes above TLS. */
  public static ChannelHandler ofAtMost(int maxBytes) {
    CheckedFrames frames = new CheckedFrames(maxBytes);
    return new CombinedChannelDuplexHandler<>(frames.new Verifier(), frames.new Signer());
  }

  private final class Signer extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ByteBuf frame = (ByteBuf) message;
      if (otherEnd == OtherEnd.PLAIN || !frame.isReadable()) {
        context.write(frame, promise);
        return;
      }
      int start = frame.readerIndex();
      int length = frame.getInt(start);
      checkArgument(length == frame.readableBytes() - Integer.BYTES, "not one whole frame");
      ByteBuffer trailer = transcript.sign(frame.nioBuffers(start + Integer.BYTES, length));
      frame.setInt(start, length + TRAILER_BYTES);
      if (frame.maxFastWritableBytes() >= TRAILER_BYTES) {
        context.write(frame.writeBytes(trailer), promise);
      } else {
        context.write(frame);
        context.write(Unpooled.wrappedBuffer(trailer), promise);
      }
    }
  }

  private final class Verifier extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      try {
        if (otherEnd == OtherEnd.UNHEARD && canJudge(in)) {
          boolean signed = hasValidLength(in) && transcript.isNext(payload(in), trailer(in));
          otherEnd = signed ? OtherEnd.CHECKED : OtherEnd.PLAIN;
        }
        if (otherEnd == OtherEnd.PLAIN) {
          out.add(in.readRetainedSlice(in.readableBytes()));
        } else if (otherEnd == OtherEnd.CHECKED && canJudge(in)) {
          out.add(takeFrame(in));
        }
      } catch (IOException failure) {
        otherEnd = OtherEnd.BROKEN;
        context.fireExceptionCaught(failure);
        context.close();
      }
      if (otherEnd == OtherEnd.BROKEN) {
        in.skipBytes(in.readableBytes());
      }
    }

    private ByteBuf takeFrame(ByteBuf in) throws IOException {
      if (!hasValidLength(in)) {
        throw new IOException("it sent a frame of " + length(in) + " bytes");
      }
      transcript.verify(payload(in), trailer(in));
      int payloadBytes = length(in) - TRAILER_BYTES;
      ByteBuf frame = in.readRetainedSlice(Integer.BYTES + payloadBytes);
      in.skipBytes(TRAILER_BYTES);
      return frame.setInt(0, payloadBytes);
    }

    /** Whether the next frame is all here, or can never be. */
    private boolean canJudge(ByteBuf in) {
      return in.isReadable(Integer.BYTES)
          && (!hasValidLength(in) || in.isReadable(Integer.BYTES + length(in)));
    }

    private boolean hasValidLength(ByteBuf in) {
      return length(in) >= TRAILER_BYTES && length(in) <= maxLength;
    }
  }

  private static int length(ByteBuf in) {
    return in.getInt(in.readerIndex());
  }

  private static ByteBuffer payload(ByteBuf in) {
    return in.nioBuffer(in.readerIndex() + Integer.BYTES, length(in) - TRAILER_BYTES);
  }

  private static ByteBuffer trailer(ByteBuf in) {
    int end = in.readerIndex() + Integer.BYTES + length(in);
    return in.nioBuffer(end - TRAILER_BYTES, TRAILER_BYTES).slice();
  }
}
