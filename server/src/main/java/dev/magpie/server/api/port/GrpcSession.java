package dev.magpie.server.api.port;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Problems;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import dev.magpie.server.api.http.StreamedBody;
import dev.magpie.server.api.routes.Grpc;
import dev.magpie.server.api.routes.Traces;
import dev.magpie.server.security.Grant;
import dev.magpie.server.security.Scope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Speaks HTTP/2 on one connection, and takes nothing over it but OTLP's gRPC call. */
final class GrpcSession extends Http2ConnectionHandler implements HeldBytes.Holder {
  /** No request of HTTP/1 begins as HTTP/2's preface does. */
  static final String START = "PRI ";

  private static final int READ_BYTES = 64 << 10;

  /** A Collector has ten calls under way by default. */
  private static final int MAX_CALLS = 32;

  private static final int WINDOW_BYTES = 1 << 20;
  private static final int MAX_HEADER_BYTES = 8 << 10;

  /** What a header takes on the heap beside its text, and a stream beside its headers. */
  private static final int OBJECT_BYTES = 128;

  private static final int STREAM_BYTES = 1024;

  private record Call(HttpRequest head, int headBytes, RequestBuffer body) {}

  private final Connection caller;
  private final SocketAddress address;
  private final Router router;
  private final Supplier<RequestBuffer> newBuffer;
  // Both by stream. A call stays in the second until its work ends, even if it is cancelled.
  private final Map<Integer, Call> arriving = new HashMap<>();
  private final Map<Integer, Call> saving = new HashMap<>();

  private GrpcSession(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Builder parts) {
    super(decoder, encoder, settings);
    caller = parts.caller;
    address = caller.channel().remoteAddress();
    router = parts.router;
    newBuffer = parts.newBuffer;
    Frames frames = new Frames();
    decoder.frameListener(frames);
    connection().addListener(frames);
    // The settings bind a caller only once it has acknowledged them.
    connection().remote().maxActiveStreams(MAX_CALLS);
  }

  /** Netty's builder adds its guards against floods of control frames and resets. */
  static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<GrpcSession, Builder> {
    private final Connection caller;
    private final Router router;
    private final Supplier<RequestBuffer> newBuffer;

    Builder(Connection caller, Router router, Supplier<RequestBuffer> newBuffer) {
      this.caller = caller;
      this.router = router;
      this.newBuffer = newBuffer;
    }

    GrpcSession session() {
      initialSettings(
          new Http2Settings()
              .maxConcurrentStreams(MAX_CALLS)
              .initialWindowSize(WINDOW_BYTES)
              .maxHeaderListSize(MAX_HEADER_BYTES));
      // The caller sets the size of the table in which our headers would be indexed.
      headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE);
      return gracefulShutdownTimeoutMillis(0).build();
    }

    @Override
    protected GrpcSession build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new GrpcSession(decoder, encoder, settings, this);
    }
  }

  private final class Frames extends Http2EventAdapter {
    /** The settings widen only the streams' windows, and not that of the connection. */
    @Override
    public void onSettingsAckRead(ChannelHandlerContext context) throws Http2Exception {
      Http2Stream whole = connection().connectionStream();
      int more = WINDOW_BYTES - decoder().flowController().initialWindowSize(whole);
      decoder().flowController().incrementWindowSize(whole, more);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int stream,
        Http2Headers headers,
        int parent,
        short weight,
        boolean exclusive,
        int padding,
        boolean last)
        throws Http2Exception {
      if (!arriving.containsKey(stream) && !connection().stream(stream).isHeadersSent()) {
        begin(context, stream, HttpConversionUtil.toHttpRequest(stream, headers, true));
      }
      take(context, stream, Unpooled.EMPTY_BUFFER, last);
    }

    /** The port's budget bounds what arrives, so flow control holds nothing back. */
    @Override
    public int onDataRead(
        ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
      int bytes = data.readableBytes() + padding;
      take(context, stream, data, last);
      return bytes;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      drop(stream.id());
    }
  }

  private void begin(ChannelHandlerContext context, int stream, HttpRequest head) {
    try {
      if (!Grpc.isCall(head.headers())) {
        throw new Refusal(Refusal.INVALID, null, "HTTP/2 is only for gRPC here; use HTTP/1.1");
      }
      Grpc.route(head);
      router.checkCluster(Request.of(head, StreamedBody.END, Grant.ANYONE, address));
      // Before any of the body is taken, so that strangers cannot use up the room for bodies.
      caller.gate().admit(head.headers(), Scope.INGEST);
      if (arriving.size() + saving.size() >= MAX_CALLS) {
        throw Refusal.overloaded("this connection has too many calls under way");
      }
      int headBytes = 0;
      for (Map.Entry<String, String> header : head.headers()) {
        headBytes += OBJECT_BYTES + 2 * (header.getKey().length() + header.getValue().length());
      }
      arriving.put(stream, new Call(head, headBytes, newBuffer.get()));
    } catch (Refusal refusal) {
      caller.tookRequest(!arriving.isEmpty());
      refuse(context, stream, head, refusal);
    }
  }

  private void take(ChannelHandlerContext context, int stream, ByteBuf data, boolean last) {
    Call call = arriving.get(stream);
    if (call == null) {
      return;
    }
    try {
      if (data.readableBytes() > Limits.MAX_BODY_BYTES - call.body.size()) {
        throw Request.tooLarge();
      }
      call.body.append(data, data.readableBytes(), Limits.MAX_BODY_BYTES);
      if (last) {
        // Again, since the token may be revoked by now, or a later call may have shown another.
        caller.gate().admit(call.head.headers(), Scope.INGEST);
        save(context, stream, call);
      }
    } catch (Refusal refusal) {
      drop(stream);
      refuse(context, stream, call.head, refusal);
    }
  }

  private void drop(int stream) {
    Call call = arriving.remove(stream);
    if (call != null) {
      call.body.clear();
    }
  }

  private void save(ChannelHandlerContext context, int stream, Call call) {
    Request request = Request.of(call.head, call.body.toBytes(), caller.gate().grant(), address);
    saving.put(stream, arriving.remove(stream));
    caller.tookRequest(!arriving.isEmpty());
    caller.beginWork();
    CompletableFuture.completedFuture(request)
        .thenCompose(router::answer)
        .whenCompleteAsync(
            (response, failure) -> {
              try {
                saving.remove(stream);
                call.body.clear();
                if (failure == null) {
                  send(context, stream, call.head, response);
                } else {
                  refuse(context, stream, call.head, failure);
                }
                flush(context);
                finishIfDone();
              } catch (RuntimeException unexpected) {
                Problems.hangUp(context.channel(), unexpected);
              } finally {
                caller.endWork();
              }
            },
            context.executor());
  }

  private void refuse(ChannelHandlerContext context, int stream, HttpRequest head, Throwable why) {
    Refusal refusal = Problems.refusalOf(why);
    caller.noteRefusal(refusal);
    caller.refusals().ofRequest(refusal.status());
    send(context, stream, head, Problems.responseTo(refusal));
  }

  /** An answer without a message has its status among its only headers. */
  private void send(ChannelHandlerContext context, int stream, HttpRequest head, Response answer) {
    if (connection().stream(stream) == null) {
      return;
    }
    Response response = Traces.forExporter(head, answer);
    Http2Headers headers = new DefaultHttp2Headers().status(Integer.toString(response.status()));
    response.headers().forEach((name, value) -> headers.set(name.toLowerCase(Locale.ROOT), value));
    Http2Headers last = headers;
    if (response.bytes().length > 0) {
      CharSequence status = headers.getAndRemove(Grpc.STATUS);
      last = new DefaultHttp2Headers();
      if (status != null) {
        last.set(Grpc.STATUS, status);
      }
      encoder().writeHeaders(context, stream, headers, 0, false, context.newPromise());
      ByteBuf message = Unpooled.wrappedBuffer(response.bytes());
      encoder().writeData(context, stream, message, 0, false, context.newPromise());
    }
    encoder().writeHeaders(context, stream, last, 0, true, context.newPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    super.channelRead(context, input);
    if (arriving.isEmpty()) {
      // Or a ping would pass for the beginning of a request, which must end soon.
      caller.progressed(false);
    }
    // Input that has waited for its turn is followed by no end of a read.
    flush(context);
  }

  /** Much is read only from a caller whose call has been let in. */
  int readSize() {
    return arriving.isEmpty() ? Connection.SLICE_BYTES : READ_BYTES;
  }

  @Override
  public int heldBytes() {
    int bytes = HeldBytes.of(internalBuffer()) + STREAM_BYTES * connection().numActiveStreams();
    for (Call call : arriving.values()) {
      bytes += call.headBytes + call.body.heldBytes();
    }
    for (Call call : saving.values()) {
      bytes += call.headBytes + call.body.heldBytes();
    }
    return bytes;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Connection.Shutdown.REVOKED) {
      context.channel().close();
    } else if (event == Connection.Shutdown.BEGUN) {
      int lastStream = connection().remote().lastStreamCreated();
      long code = Http2Error.NO_ERROR.code();
      goAway(context, lastStream, code, Unpooled.EMPTY_BUFFER, context.newPromise());
      flush(context);
      finishIfDone();
    }
  }

  private void finishIfDone() {
    if (connection().goAwaySent() && arriving.isEmpty() && saving.isEmpty()) {
      caller.finish();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Problems.hangUp(context.channel(), cause);
  }
}
