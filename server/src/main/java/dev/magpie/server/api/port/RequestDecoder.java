package dev.magpie.server.api.port;

import dev.magpie.server.api.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Bounds what a request's head costs before anyone has seen its token. Netty counts only bytes, but
 * a field of two bytes takes a hundred in memory.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final int MAX_FIELDS = 64;

  private static final int OBJECT_BYTES = 128;

  private static final int MAX_HEAD_BYTES = 2 * MAX_HEADER_BYTES + MAX_FIELDS * OBJECT_BYTES;

  private boolean midRequest;
  private int fields;
  private int headBytes;
  private int largestHeadBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(Limits.MAX_BODY_BYTES));
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fields = 0;
    headBytes = 0;
    midRequest = true;
    grow(4 * OBJECT_BYTES);
    return super.createMessage(initialLine);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int before = in.readerIndex();
    super.decode(context, in, out);
    int bodyBytes = 0;
    for (Object part : out) {
      midRequest &= !(part instanceof LastHttpContent);
      bodyBytes += part instanceof HttpContent body ? body.content().readableBytes() : 0;
    }
    // The lines between chunks count too, which only errs on the safe side.
    grow(Math.min(in.readerIndex() - before - bodyBytes, MAX_HEAD_BYTES - headBytes));
  }

  /** Sees trailers too. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    grow(OBJECT_BYTES);
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("a request has at most " + MAX_FIELDS + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }

  /** An upper bound on the heap that each head of this connection has taken. */
  int largestHeadBytes() {
    return largestHeadBytes;
  }

  /** The input that waits, and the head that has arrived in part. */
  int heldBytes() {
    return HeldBytes.of(internalBuffer()) + (midRequest ? largestHeadBytes : 0);
  }

  private void grow(int bytes) {
    headBytes += bytes;
    largestHeadBytes = Math.max(largestHeadBytes, headBytes);
  }
}
