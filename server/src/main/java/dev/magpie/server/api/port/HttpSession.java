package dev.magpie.server.api.port;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Problems;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import dev.magpie.server.api.http.StreamedBody;
import dev.magpie.server.api.routes.AwaitedBody;
import dev.magpie.server.api.routes.Grpc;
import dev.magpie.server.api.routes.JsonClaims;
import dev.magpie.server.api.routes.Traces;
import dev.magpie.server.engine.net.Pacing;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.security.Grant;
import dev.magpie.server.security.Scope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Speaks HTTP/1.1 on one connection. It takes up a request when the one before is answered. */
final class HttpSession extends ChannelInboundHandlerAdapter implements HeldBytes.Holder {
  private static final HttpRequest NO_REQUEST =
      new DefaultHttpRequest(HTTP_1_1, HttpMethod.GET, "/");

  private static final AsciiString CACHE_CONTROL = AsciiString.cached("Cache-Control");
  private static final AsciiString TYPE_OPTIONS = AsciiString.cached("X-Content-Type-Options");
  private static final AsciiString NO_SNIFFING = AsciiString.cached("nosniff");

  private final Connection connection;
  private final Channel channel;
  private final SocketAddress caller;
  private final Router router;
  private final RequestBuffer body;
  private final UnaryOperator<StreamedBody> inSlices;
  private final CreditGate gate;
  private final long creditPatienceMs;
  private final Runnable wakeLoop = Pacing.waker();
  private final RequestDecoder decoder = new RequestDecoder();
  private final Queue<HttpObject> pipelined = new ArrayDeque<>(2);

  private HttpRequest head = NO_REQUEST;
  private @Nullable Request parsedHead;
  private int bodyLimit;
  private boolean hasEvents;
  // Whether the body may yet ask for credit by its beginning, and so wait in its socket.
  private boolean mayAskEarly;
  private boolean carriesEvents;
  private boolean idle = true;
  private boolean answering;
  private boolean lastRequest;

  // The body that is being streamed, and whether it waits for the reader to catch up.
  private @Nullable StreamedBody streaming;
  private boolean awaitingReader;
  // How much more a stream has promised to send, if it has named its length.
  private long promisedBytes;

  HttpSession(
      Connection connection,
      Router router,
      RequestBuffer body,
      UnaryOperator<StreamedBody> inSlices,
      Function<Consumer<@Nullable Refusal>, CreditGate> newGate,
      long creditPatienceMs) {
    this.gate = newGate.apply(this::resume);
    this.creditPatienceMs = creditPatienceMs;
    this.inSlices = inSlices;
    this.connection = connection;
    this.channel = connection.channel();
    this.caller = channel.remoteAddress();
    this.router = router;
    this.body = body;
  }

  int readSize() {
    return gate.readSize(mayAskEarly);
  }

  /** A body that has its credit is taken in as few pieces as it comes in. */
  int sliceBytes() {
    return Math.max(Connection.SLICE_BYTES, gate.hasCredit() ? bodyLimit - body.size() : 0);
  }

  RequestDecoder decoder() {
    return decoder;
  }

  @Override
  public int heldBytes() {
    // Beside those that wait, there is the head that is being answered, and the decoder's own.
    int bytes = (pipelined.size() + 1) * decoder.largestHeadBytes() + decoder.heldBytes();
    for (HttpObject part : pipelined) {
      bytes += part instanceof HttpContent piece ? HeldBytes.of(piece.content()) : 0;
    }
    return bytes;
  }

  /** The encoder for this session's answers. */
  HttpResponseEncoder encoder() {
    return new HttpResponseEncoder() {
      @Override
      protected boolean isContentAlwaysEmpty(HttpResponse response) {
        return head.method().equals(HttpMethod.HEAD) || super.isContentAlwaysEmpty(response);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pipelined.add((HttpObject) message);
    takeRequests();
  }

  private void takeRequests() {
    while (!answering && !gate.isWaiting() && !pipelined.isEmpty() && channel.isWritable()) {
      HttpObject part = pipelined.remove();
      try {
        take(part);
      } catch (Refusal refusal) {
        if (hasEvents) {
          int bytes =
              (int)
                  Math.min(
                      HttpUtil.getContentLength(head, (long) body.size()), Limits.MAX_BODY_BYTES);
          gate.noteUnread(connection.gate().tokenName(), bytes, refusal);
        }
        refuseUnread(refusal);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    connection.hold(answering || gate.isWaiting() || !pipelined.isEmpty());
  }

  /** The rest of the request is unread, so no other can follow it. */
  private void refuseUnread(Refusal refusal) {
    gate.cancel();
    lastRequest = true;
    answer(() -> CompletableFuture.failedFuture(refusal));
  }

  private void resume(@Nullable Refusal refusal) {
    if (refusal != null) {
      refuseUnread(refusal);
    }
    takeRequests();
  }

  private void take(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      throw new Refusal(
          Refusal.INVALID, null, "not valid HTTP: " + part.decoderResult().cause().getMessage());
    }
    if (part instanceof HttpRequest request) {
      begin(request);
    }
    if (part instanceof HttpContent content) {
      ByteBuf bytes = content.content();
      if (bytes.readableBytes() > bodyLimit - body.size()) {
        throw Request.tooLarge();
      }
      int count = bytes.readableBytes();
      // A body that may have to wait takes no more room than it must.
      body.append(bytes, count, mayAskEarly ? body.size() + count : bodyLimit);
      if (mayAskEarly && body.size() >= CreditGate.HEAD_BYTES && body.size() < bodyLimit) {
        askEarly();
      }
    }
    if (part instanceof LastHttpContent) {
      connection.gate().checkNotRevoked();
      connection.tookRequest(false);
      Credit credit = gate.take();
      answer(() -> handle(credit));
    }
  }

  /** A body that does not show its source yet asks once it has arrived, as small ones do. */
  private void askEarly() {
    mayAskEarly = false;
    Claim claim = JsonClaims.ofStart(requestSoFar(), bodyLimit);
    if (claim != null) {
      gate.ask(claim, bodyLimit, creditPatienceMs);
    }
  }

  private Request requestSoFar() {
    return Objects.requireNonNull(parsedHead).with(body.toBytes(), connection.gate().grant());
  }

  private CompletableFuture<Response> handle(@Nullable Credit credit) {
    if (credit == null) {
      return router.answer(requestSoFar());
    }
    Request request = requestSoFar().with(credit);
    // The credit pays for the body. Kept until its answer, it would be copied by the collector.
    body.dropBytes();
    // It may be refused before anyone has used the credit.
    return CompletableFuture.completedFuture(credit)
        .thenCompose(same -> router.answer(request))
        .whenComplete((response, failure) -> credit.cancel());
  }

  private void begin(HttpRequest request) {
    head = request;
    idle = false;
    lastRequest |= !HttpUtil.isKeepAlive(request);
    Grpc.route(request);
    // Before any of the body is taken, so that strangers cannot use up the room for bodies.
    Request bare = Request.of(request, StreamedBody.END, Grant.ANYONE, caller);
    parsedHead = bare;
    router.checkCluster(bare);
    Scope scope = router.scopeFor(bare);
    hasEvents = scope == Scope.INGEST && request.method().equals(HttpMethod.POST);
    if (scope != null) {
      connection.gate().admit(request.headers(), scope);
    }
    long length = HttpUtil.getContentLength(request, (long) Limits.MAX_BODY_BYTES);
    if (length > Limits.MAX_BODY_BYTES) {
      throw Request.tooLarge();
    }
    bodyLimit = scope == null ? 0 : (int) length;
    carriesEvents = scope == Scope.INGEST;
    mayAskEarly =
        carriesEvents && HttpUtil.isContentLengthSet(request) && !bare.path().equals(Traces.PATH);
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void answer(Supplier<CompletableFuture<Response>> handler) {
    answering = true;
    await(
        handler,
        (response, failure) -> {
          body.clear();
          if (failure != null) {
            refuse(failure);
          } else if (response.stream() != null) {
            openStream(response, response.stream(), OptionalLong.empty());
          } else if (response.bytes().length > SlicedBody.LARGE_BYTES) {
            openStream(
                response,
                AwaitedBody.of(response.bytes()),
                OptionalLong.of(response.bytes().length));
          } else {
            sendWhole(response);
          }
        });
  }

  private void refuse(Throwable failure) {
    Refusal refusal = Problems.refusalOf(failure);
    connection.noteRefusal(refusal);
    sendWhole(Problems.responseTo(refusal));
  }

  private void sendWhole(Response answer) {
    if (answer.status() >= Refusal.INVALID) {
      connection.refusals().ofRequest(answer.status());
    }
    Response response = Traces.forExporter(head, answer);
    HttpResponse whole =
        new DefaultFullHttpResponse(
            HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.bytes()));
    HttpUtil.setContentLength(whole, response.bytes().length);
    channel.writeAndFlush(withHeaders(whole, response));
    answered();
  }

  private void openStream(Response response, StreamedBody source, OptionalLong length) {
    StreamedBody stream = inSlices.apply(source);
    streaming = stream;
    if (!channel.isActive()) {
      closeStream();
    } else if (length.isPresent() || hasChunks()) {
      beginStream(response, stream, length);
    } else {
      await(
          stream::lengthWithoutChunks,
          (measured, failure) -> {
            if (failure != null) {
              refuse(failure);
            } else if (channel.isActive()) {
              beginStream(response, stream, measured);
            }
          });
    }
  }

  private boolean hasChunks() {
    return head.protocolVersion().equals(HTTP_1_1);
  }

  private void beginStream(Response response, StreamedBody stream, OptionalLong length) {
    await(
        stream::next,
        (first, failure) -> {
          if (failure != null) {
            refuse(failure);
            return;
          }
          HttpResponse start =
              new DefaultHttpResponse(HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
          promisedBytes = length.orElse(Long.MAX_VALUE);
          if (length.isPresent()) {
            HttpUtil.setContentLength(start, promisedBytes);
          } else if (hasChunks()) {
            HttpUtil.setTransferEncodingChunked(start, true);
          } else {
            // With neither, closing ends the body.
            lastRequest = true;
          }
          channel.write(withHeaders(start, response));
          sendPiece(head.method().equals(HttpMethod.HEAD) ? List.of() : first);
        });
  }

  private void sendPiece(List<byte[]> piece) {
    connection.progressed(false);
    if (piece.isEmpty()) {
      channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
      answered();
      return;
    }
    ByteBuf bytes = Unpooled.wrappedBuffer(piece.toArray(byte[][]::new));
    promisedBytes -= bytes.readableBytes();
    channel.writeAndFlush(new DefaultHttpContent(bytes));
    awaitingReader = true;
    continueStream();
  }

  private void continueStream() {
    StreamedBody stream = streaming;
    if (stream == null || !awaitingReader || !channel.isWritable()) {
      return;
    }
    awaitingReader = false;
    await(
        stream::next,
        (piece, failure) -> {
          if (!channel.isActive()) {
            return;
          }
          if (failure == null) {
            sendPiece(piece);
          } else {
            // The last chunk or the last byte never comes, so every HTTP client reports an error.
            byte[] mark = stream.brokenOff(Problems.refusalOf(failure));
            int fitting = (int) Math.min(mark.length, Math.max(0, promisedBytes - 1));
            channel.write(new DefaultHttpContent(Unpooled.wrappedBuffer(mark, 0, fitting)));
            lastRequest = true;
            answered();
          }
        });
  }

  private HttpResponse withHeaders(HttpResponse start, Response response) {
    start.headers().add(CACHE_CONTROL, HttpHeaderValues.NO_STORE).add(TYPE_OPTIONS, NO_SNIFFING);
    response.headers().forEach(start.headers()::set);
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    if (router.mayRead(origin)) {
      start
          .headers()
          .set("Access-Control-Allow-Origin", origin)
          .set(
              "Access-Control-Expose-Headers",
              String.join(", ", "Date", Headers.TIME, Headers.ARRIVED))
          .add("Vary", "Origin");
    }
    if (response.status() == Refusal.UNAUTHORIZED) {
      start.headers().set("WWW-Authenticate", "Bearer realm=\"Magpie\"");
    }
    if (lastRequest || !head.protocolVersion().isKeepAliveDefault()) {
      start.headers().set("Connection", lastRequest ? "close" : "keep-alive");
    }
    return start;
  }

  private void answered() {
    closeStream();
    head = NO_REQUEST;
    parsedHead = null;
    hasEvents = false;
    if (lastRequest) {
      connection.finish();
    } else {
      answering = false;
      idle = true;
      takeRequests();
    }
  }

  private void closeStream() {
    if (streaming != null) {
      streaming.close();
      streaming = null;
    }
  }

  /** Goes on in a task of its own, so that a fast reader neither recurses nor keeps the loop. */
  private <T> void await(
      Supplier<CompletableFuture<T>> step, BiConsumer<T, @Nullable Throwable> then) {
    CompletableFuture<T> future;
    try {
      future = step.get();
    } catch (RuntimeException failure) {
      future = CompletableFuture.failedFuture(failure);
    }
    connection.beginWork();
    future.whenCompleteAsync(
        (value, failure) -> {
          try {
            then.accept(value, failure);
          } catch (RuntimeException unexpected) {
            Problems.hangUp(channel, unexpected);
          } finally {
            connection.endWork();
          }
        },
        carriesEvents ? channel.eventLoop() : this::runAtOnce);
  }

  private void runAtOnce(Runnable task) {
    channel.eventLoop().execute(task);
    wakeLoop.run();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.executor().execute(this::continueStream);
    context.executor().execute(this::takeRequests);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Connection.Shutdown) {
      lastRequest = true;
      if (event == Connection.Shutdown.REVOKED
          || idle
          || (streaming != null && streaming.endless())) {
        channel.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    gate.cancel();
    if (answering) {
      // A worker may still hold the body, which stays charged until it is answered.
      body.dropBytes();
    } else {
      body.clear();
    }
    // From now on the session counts only as an idle connection.
    head = NO_REQUEST;
    parsedHead = null;
    closeStream();
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Problems.hangUp(channel, cause);
  }
}
