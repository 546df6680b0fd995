package dev.magpie.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.magpie.client.micrometer.MagpieMetrics;
import dev.magpie.client.servlet.MagpieFilter;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Reply;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;

/** The beans of docs/guide/clients.md, in a real application. */
@Tag("slow")
class SpringBootTest {
  private static final long DELAY_MS = 100;
  private static final BlockingQueue<Event> SAVED = new LinkedBlockingQueue<>();

  public static class LazyRow {
    public String getValue() {
      throw new IllegalStateException("the test says so");
    }
  }

  @EnableAutoConfiguration
  @RestController
  static class Shop {
    @Bean
    MagpieClient magpie(@Value("${magpie.url}") String url) {
      return MagpieClient.builder("api-17", url)
          .listener((batch, outcome) -> SAVED.addAll(batch.decode().events()))
          .build();
    }

    @Bean
    MagpieMetrics magpieMetrics(MagpieClient magpie) {
      return new MagpieMetrics(magpie);
    }

    @Bean
    FilterRegistrationBean<MagpieFilter> magpieFilter(MagpieClient magpie) {
      var filter = new FilterRegistrationBean<>(new MagpieFilter(magpie, "eu", Shop::merchantOf));
      filter.setOrder(Ordered.HIGHEST_PRECEDENCE);
      filter.setDispatcherTypes(DispatcherType.REQUEST, DispatcherType.ASYNC);
      return filter;
    }

    private static String merchantOf(HttpServletRequest request) {
      return (String)
          Objects.requireNonNullElse(request.getAttribute("merchant"), request.getQueryString());
    }

    @GetMapping("/{id:pl.*}")
    String plain(HttpServletRequest request) {
      request.setAttribute("merchant", "set by the handler");
      request.setAttribute(MagpieFilter.LABELS, Map.of("network", "visa"));
      request.setAttribute(MagpieFilter.AMOUNT, 12900);
      request.setAttribute(MagpieFilter.UNIT, "USD");
      return "ok";
    }

    @GetMapping("/throws")
    String fail() {
      throw new IllegalStateException("the test says so");
    }

    /** The first rows have been sent with the status 200 when the last one throws. */
    @GetMapping("/breaks")
    List<Object> breakOff(HttpServletRequest request) {
      request.setAttribute(MagpieFilter.AMOUNT, BigInteger.TEN);
      List<Object> rows = new ArrayList<>(Collections.nCopies(1000, "x".repeat(100)));
      rows.add(new LazyRow());
      return rows;
    }

    @GetMapping("/later")
    CompletableFuture<String> later() {
      return new CompletableFuture<String>().completeOnTimeout("ok", DELAY_MS, MILLISECONDS);
    }

    @GetMapping("/later-twice")
    Callable<CompletableFuture<String>> laterTwice() {
      return this::later;
    }

    @GetMapping("/later-throws")
    CompletableFuture<String> failLater() {
      return later().thenApply(unused -> fail());
    }

    @GetMapping("/later-times-out")
    DeferredResult<String> timeOut() {
      return new DeferredResult<>(2 * DELAY_MS);
    }
  }

  @Test
  void eachRequestIsRecordedOnceWhenItIsCompleteAndTheCountsAreMetrics() throws Exception {
    List<String> paths =
        List.of(
            "plain",
            "throws",
            "breaks",
            "later",
            "later-twice",
            "later-throws",
            "later-times-out",
            "");
    List<Event> events = new ArrayList<>();
    try (ServerSocket node = startNode();
        ConfigurableApplicationContext shop =
            SpringApplication.run(
                Shop.class,
                "--magpie.url=http://127.0.0.1:" + node.getLocalPort(),
                "--server.address=127.0.0.1",
                "--server.port=0",
                "--spring.main.banner-mode=off",
                "--logging.level.root=off")) {
      HttpClient http = HttpClient.newHttpClient();
      String url = "http://127.0.0.1:" + shop.getEnvironment().getProperty("local.server.port");
      for (String path : paths) {
        URI uri = URI.create(url + "/" + path + (path.isEmpty() ? "" : "?" + path));
        http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.discarding());
      }
      while (events.size() < paths.size()) {
        events.add(Objects.requireNonNull(SAVED.poll(1, MINUTES), events::toString));
      }

      shop.getBean(MagpieClient.class).record("", "eu", 1);
      MeterRegistry meters = shop.getBean(MeterRegistry.class);
      assertThat(meters.get("magpie.client.events").functionCounters())
          .extracting(counter -> counter.getId().getTag("outcome") + "=" + (long) counter.count())
          .containsExactlyInAnyOrder("saved=8", "invalid=1", "dropped=0", "refused=0", "unknown=0");
      assertThat(meters.get("magpie.client.pending").gauge().value()).isZero();
    }

    assertThat(SAVED).isEmpty();
    assertThat(events)
        .extracting(Event::merchant, Event::failed)
        .containsExactlyInAnyOrder(
            tuple("set by the handler", false),
            tuple("throws", true),
            tuple("breaks", true),
            tuple("later", false),
            tuple("later-twice", false),
            tuple("later-throws", true),
            tuple("later-times-out", true),
            tuple(MagpieFilter.NO_MERCHANT, false));
    assertThat(events)
        .extracting(event -> event.labels() + " " + event.amount() + event.unit())
        .containsExactlyInAnyOrder(
            "{endpoint=/{id:pl.*}, network=visa, status=200} 12900USD",
            "{endpoint=/throws, status=500} null",
            "{endpoint=/breaks, status=500} 10",
            "{endpoint=/later, status=200} null",
            "{endpoint=/later-twice, status=200} null",
            "{endpoint=/later-throws, status=500} null",
            "{endpoint=/later-times-out, status=503} null",
            "{endpoint=/**, status=404} null");
    assertThat(events)
        .filteredOn(event -> event.merchant().startsWith("later"))
        .allMatch(event -> event.latencyUs() >= DELAY_MS * 1000);
  }

  /** It greets, and gives each batch a receipt. */
  private static ServerSocket startNode() throws IOException {
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    new Thread(
            () -> {
              while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                  giveReceipts(socket);
                } catch (IOException ended) {
                  // The client connects again if it wants to.
                }
              }
            })
        .start();
    return listener;
  }

  private static void giveReceipts(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    in.skipNBytes(Frames.OPENING_BYTES);
    for (Reply reply = new Reply.Greeting(10_000, List.of(), 0, "ours", 0, Batch.CODED_FORM); ; ) {
      out.writeInt(reply.toBytes().length);
      out.write(reply.toBytes());
      byte[] frame = new byte[in.readInt()];
      in.readFully(frame);
      Batch batch = Batch.parse(frame);
      reply = new Reply.Saved(batch.id().sequence(), new Receipt(batch.size(), List.of()), null);
    }
  }
}
