package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.server.FreePorts;
import dev.magpie.server.api.port.ApiServer;
import dev.magpie.server.api.port.StartGate;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.security.ApiSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A listener on a real port, and the means to call it politely or not. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ServedApi {
  static final long LONG_MS = 600_000;
  static final Limits ROOMY = new Limits(1000, 64, 64 << 20, LONG_MS, LONG_MS, LONG_MS);
  static final HttpClient HTTP = HttpClient.newHttpClient();

  final MemoryBackend backend = new MemoryBackend();
  final EventLoops loops = new EventLoops();
  private final List<Socket> sockets = new ArrayList<>();
  @Nullable ApiSecurity security;
  ApiServer server = start(loops, backend, ROOMY);

  ApiServer start(EventLoops loops, Backend backend, Limits limits) {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.freePort());
    try {
      StartGate gate = new StartGate();
      gate.open();
      return new ApiServer(loops, address, backend, security, limits, gate);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartWith(Limits limits) {
    server.close();
    server = start(loops, backend, limits);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    loops.close();
  }

  HttpRequest.Builder at(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + server.address().getPort() + path));
  }

  static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), BodyHandlers.ofString());
  }

  HttpResponse<String> get(String path) throws Exception {
    return send(at(path));
  }

  HttpResponse<String> call(String method, String path, String body) throws Exception {
    return send(at(path).method(method, BodyPublishers.ofString(body)));
  }

  /** Checks that the answer is a problem document with this status. */
  static JsonNode problem(int status, HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    JsonNode problem = Json.MAPPER.readTree(response.body());
    assertThat(problem.path("status").intValue()).isEqualTo(status);
    assertThat(problem.path("detail").asText()).isNotBlank();
    return problem;
  }

  Socket connect() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(64 << 10);
    socket.setTcpNoDelay(true);
    socket.connect(server.address());
    return socket;
  }

  Socket connectAndSay(String text) throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  static String readUntil(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(end, Math.max(0, text.length() - end.length())) < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the connection ended after: %s", text).isNotNegative();
      text.append((char) next);
    }
    return text.toString();
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  /** Waits for what the event loops are doing, and for the tasks that this leaves behind. */
  void awaitQuietLoops() {
    for (int round = 0; round < 3; round++) {
      loops.group().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    }
  }

  /** Sends one request after another, each on a new connection, until one of them is answered. */
  Socket floodUntilAnswered(Callable<Socket> request) throws Exception {
    List<Socket> flood = new ArrayList<>();
    while (true) {
      flood.add(request.call());
      awaitQuietLoops();
      for (Socket socket : flood) {
        if (socket.getInputStream().available() > 0) {
          return socket;
        }
      }
    }
  }

  /** The value at which a rising count comes to rest. */
  static int settled(IntSupplier count) throws InterruptedException {
    int before;
    do {
      before = count.getAsInt();
      Thread.sleep(300);
    } while (before == 0 || before != count.getAsInt());
    return before;
  }

  static String batchJson(long sequence, int events) {
    String event = "{\"time_ms\":5,\"merchant\":\"m\",\"region\":\"r\",\"latency_us\":7}";
    return "{\"source\":\"a\",\"session\":\"s\",\"sequence\":%d,\"events\":[%s]}"
        .formatted(sequence, (event + ",").repeat(events - 1) + event);
  }

  static String rawPost(String body) {
    return postHead(body.length()) + body;
  }

  static String postHead(int length) {
    return "POST /v1/events HTTP/1.1\r\nHost: x\r\nContent-Length: " + length + "\r\n\r\n";
  }

  static String rawGet(String path) {
    return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n";
  }
}
