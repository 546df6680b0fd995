package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Response;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedAnswerTest {
  private final BlockingQueue<Runnable> work = new LinkedBlockingQueue<>();
  private final AtomicInteger made = new AtomicInteger();

  @Test
  void aCrowdSharesOneAnswerButNeverOneThatWasBegunBeforeItAsked() throws Exception {
    CompletableFuture<Response> slow = new CompletableFuture<>();
    SharedAnswer shared =
        new SharedAnswer(
            () -> made.incrementAndGet() == 1 ? slow : completedFuture(Response.json("second")),
            50,
            work::add);
    CompletableFuture<Response> early = shared.get();
    long beganNanos = System.nanoTime();
    work.take().run();

    List<CompletableFuture<Response>> crowd = Stream.generate(shared::get).limit(300).toList();
    work.take().run();
    assertThat(System.nanoTime() - beganNanos).isGreaterThanOrEqualTo(50_000_000);
    assertThat(made).hasValue(2);
    assertThat(crowd)
        .allSatisfy(each -> assertThat(each.join().bytes()).asString().contains("second"));
    assertThat(early).isNotDone();
  }

  @Test
  void aFailureIsNotKept() throws Exception {
    SharedAnswer shared =
        new SharedAnswer(
            () -> {
              if (made.incrementAndGet() == 1) {
                throw Refusal.unavailable("not now");
              }
              return completedFuture(Response.json("now"));
            },
            0,
            work::add);
    CompletableFuture<Response> first = shared.get();
    work.take().run();
    CompletableFuture<Response> second = shared.get();
    work.take().run();
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompleted();
  }
}
