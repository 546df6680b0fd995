package dev.magpie.client.servlet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.magpie.client.MagpieClient;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Replays the calls that Tomcat and Jetty make when a stream breaks. */
class MagpieFilterTest {
  private final List<AsyncListener> listeners = new ArrayList<>();
  private final Map<Object, Object> attributes = new HashMap<>();
  private final HttpServletRequest request = fake(HttpServletRequest.class);
  private final HttpServletResponse response = fake(HttpServletResponse.class);
  private final AsyncEvent event = new AsyncEvent(fake(AsyncContext.class), request, response);
  private final MagpieClient client;
  private final MagpieFilter filter;
  private DispatcherType dispatch = DispatcherType.REQUEST;
  private boolean asyncStarted = true;

  MagpieFilterTest() throws Exception {
    try (ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      client = MagpieClient.builder("api-17", "http://127.0.0.1:" + port.getLocalPort()).build();
      // From now on it counts each event as dropped.
      client.close();
    }
    filter = new MagpieFilter(client, "eu", any -> "acct");
    filter.doFilter(request, response, (in, out) -> {});
  }

  @Test
  void anErrorIsRecordedWithoutACompletion() throws Exception {
    listeners.get(0).onError(event);

    assertRecordedOnce();
  }

  @Test
  void anAsynchronousDispatchThatThrowsIsRecordedWithoutACompletion() throws Exception {
    dispatch = DispatcherType.ASYNC;
    FilterChain broken =
        (in, out) -> {
          throw new IOException();
        };
    assertThatIOException().isThrownBy(() -> filter.doFilter(request, response, broken));

    assertRecordedOnce();
  }

  @Test
  void theLastAsynchronousDispatchIsRecordedWithoutACompletion() throws Exception {
    dispatch = DispatcherType.ASYNC;
    filter.doFilter(request, response, (in, out) -> {});
    assertThat(client.stats().dropped()).isZero();

    asyncStarted = false;
    filter.doFilter(request, response, (in, out) -> {});

    assertRecordedOnce();
  }

  private void assertRecordedOnce() throws IOException {
    assertThat(client.stats().dropped()).isOne();
    listeners.get(0).onComplete(event);
    assertThat(client.stats().dropped()).isOne();
  }

  private <T> T fake(Class<T> type) {
    InvocationHandler container =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "getDispatcherType" -> dispatch;
              case "isAsyncStarted" -> asyncStarted;
              case "getAsyncContext" -> event.getAsyncContext();
              case "addListener" -> listeners.add((AsyncListener) arguments[0]);
              case "setAttribute" -> attributes.put(arguments[0], arguments[1]);
              case "getAttribute" -> attributes.get(arguments[0]);
              case "getStatus" -> 200;
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, container));
  }
}
