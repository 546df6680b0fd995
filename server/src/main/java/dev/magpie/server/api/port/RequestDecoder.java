package dev.magpie.server.api.port;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/**
 * Bounds what a request's head costs before anyone has seen its token. Netty counts only bytes, but
 * a field of two bytes takes a hundred in memory.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final int MAX_FIELDS = 64;

  private int fields;

  RequestDecoder() {
    super(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES));
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fields = 0;
    return super.createMessage(initialLine);
  }

  /** Sees trailers too. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("a request has at most " + MAX_FIELDS + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }
}
