package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceResponse;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OTLP over gRPC, by a bare client of HTTP/2. {@code OpenTelemetryIT} has the real SDKs. */
class GrpcTest extends ServedApi {
  private static final String EXPORT =
      "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
  private static final byte[] ONE_SPAN = exportOf("acct");

  private final EventLoopGroup clientLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel client =
      new Bootstrap()
          .group(clientLoop)
          .channel(NioSocketChannel.class)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  channel.pipeline().addLast(Http2FrameCodecBuilder.forClient().build());
                  channel
                      .pipeline()
                      .addLast(new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                }
              })
          .connect(server.address())
          .syncUninterruptibly()
          .channel();

  @AfterEach
  void stopClient() {
    clientLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aCompressedExportIsSavedAndToldOfItsRejectedSpans() throws Exception {
    Call call = new Call(EXPORT).end(framed(1, TracesTest.gzip(exportOf("acct", ""))));

    assertThat(call.status.get()).isZero();
    byte[] message = Arrays.copyOfRange(call.body, 5, call.body.length);
    assertThat(ExportTraceServiceResponse.parseFrom(message).getPartialSuccess().getRejectedSpans())
        .isEqualTo(1);
    assertThat(backend.received).singleElement().matches(batch -> batch.size() == 1);
  }

  @ParameterizedTest
  @CsvSource({"429, 14", "503, 14", "403, 7", "413, 8"})
  void aRefusalBecomesTheStatusThatOtlpTreatsAlike(int http, int grpc) throws Exception {
    backend.saver = batch -> failedFuture(new Refusal(http, null, "café: 100%"));

    Call call = new Call(EXPORT).end(framed(0, ONE_SPAN));

    assertThat(call.status.get()).isEqualTo(grpc);
    assertThat(call.headers).containsEntry("grpc-message", "caf%C3%A9: 100%25");
  }

  @Test
  void aBadCallSavesNothingAndLeavesItsConnectionUsable() throws Exception {
    byte[] whole = framed(0, ONE_SPAN);
    for (byte[] bad :
        List.of(
            new byte[0],
            Arrays.copyOf(whole, whole.length - 1),
            Arrays.copyOf(whole, whole.length + 5),
            framed(1, ONE_SPAN),
            framed(2, ONE_SPAN))) {
      assertThat(new Call(EXPORT).end(bad).status.get()).isEqualTo(3);
    }
    assertThat(new Call(EXPORT).end(new byte[Limits.MAX_BODY_BYTES + 1]).status.get()).isEqualTo(8);
    assertThat(new Call(EXPORT.replace("Trace", "Logs")).end(whole).status.get()).isEqualTo(12);
    assertThat(backend.received).isEmpty();

    assertThat(new Call(EXPORT).end(whole).status.get()).isZero();
  }

  @Test
  void aCallThatWaitsHoldsUpNoOtherButCancellingItMakesNoRoom() throws Exception {
    CompletableFuture<Receipt> groupThatIsDown = new CompletableFuture<>();
    backend.saver = batch -> groupThatIsDown;
    for (int i = 1; i <= 32; i++) {
      assertThat(new Call(EXPORT).end(framed(0, new byte[0])).status.get()).isZero();
      Call waiting = new Call(EXPORT).end(framed(0, ONE_SPAN));
      int sent = i;
      await(() -> backend.received.size() == sent);
      waiting.stream.close().sync();
    }

    assertThat(new Call(EXPORT).end(framed(0, ONE_SPAN)).status.get()).isEqualTo(14);
    groupThatIsDown.complete(new Receipt(1, List.of()));
  }

  @Test
  void aCallOverHttp1HasItsStatusInAHeader() throws Exception {
    var request =
        at(EXPORT)
            .header("Content-Type", "application/grpc")
            .POST(BodyPublishers.ofByteArray(framed(0, ONE_SPAN)));

    assertThat(send(request).headers().firstValue("grpc-status")).hasValue("0");
    assertThat(backend.received).hasSize(1);
  }

  @Test
  void aRequestOfHttp1MayComeAByteAtATime() throws Exception {
    Socket socket = connectAndSay("P");
    awaitQuietLoops();
    socket.getOutputStream().write("UT /nothing HTTP/1.0\r\n\r\n".getBytes(UTF_8));

    assertThat(readToEnd(socket)).startsWith("HTTP/1.1 404");
  }

  private final class Call extends SimpleChannelInboundHandler<Object> {
    final Map<String, String> headers = new ConcurrentHashMap<>();
    final CompletableFuture<Integer> status = new CompletableFuture<>();
    final Channel stream;
    volatile byte[] body = {};

    Call(String path) {
      stream =
          new Http2StreamChannelBootstrap(client)
              .handler(this)
              .open()
              .syncUninterruptibly()
              .getNow();
      Http2Headers head = new DefaultHttp2Headers().method("POST").scheme("http").path(path);
      head.authority("localhost").set("content-type", "application/grpc");
      stream.write(new DefaultHttp2HeadersFrame(head.set("grpc-encoding", "gzip")));
    }

    Call end(byte[] data) {
      stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(data), true));
      return this;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2DataFrame data) {
        body = ByteBufUtil.getBytes(data.content());
      } else if (frame instanceof Http2HeadersFrame some) {
        some.headers().forEach(one -> headers.put("" + one.getKey(), "" + one.getValue()));
        if (some.isEndStream()) {
          status.complete(some.headers().getInt("grpc-status"));
        }
      }
    }
  }

  private static byte[] framed(int compressed, byte[] message) {
    ByteBuffer framed = ByteBuffer.allocate(5 + message.length);
    return framed.put((byte) compressed).putInt(message.length).put(message).array();
  }

  private static byte[] exportOf(String... merchants) {
    return TracesTest.export(
        Arrays.stream(merchants)
            .map(merchant -> TracesTest.resource("api-1", "eu", TracesTest.span(1, merchant)))
            .toArray(ResourceSpans[]::new));
  }
}
