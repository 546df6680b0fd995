package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void theNewestCallerGoesFirstAndOneThatHasGoneIsLeftOut() {
    EmbeddedChannel listener = new EmbeddedChannel();
    Handshakes handshakes = new Handshakes(listener.eventLoop());
    List<String> begun = new ArrayList<>();
    EmbeddedChannel gone = new EmbeddedChannel();
    handshakes.enqueue(new EmbeddedChannel(), () -> begun.add("oldest"));
    handshakes.enqueue(gone, () -> begun.add("gone"));
    handshakes.enqueue(new EmbeddedChannel(), () -> begun.add("newest"));
    gone.close();

    while (listener.runScheduledPendingTasks() >= 0) {}

    assertThat(begun).containsExactly("newest", "oldest");
  }

  @Test
  void aCrowdDoesNotKeepTheLoopFromOtherWork() throws InterruptedException {
    DefaultEventLoop loop = new DefaultEventLoop();
    Handshakes handshakes = new Handshakes(loop);
    CountDownLatch waiting = new CountDownLatch(200);
    List<Long> waitingAtOtherWork = new ArrayList<>();
    Runnable slow =
        () -> {
          if (waiting.getCount() == 200) {
            loop.execute(() -> waitingAtOtherWork.add(waiting.getCount()));
          }
          LockSupport.parkNanos(2_000_000);
          waiting.countDown();
        };
    loop.execute(
        () -> {
          for (int i = 0; i < 200; i++) {
            handshakes.enqueue(new EmbeddedChannel(), slow);
          }
        });

    assertThat(waiting.await(1, TimeUnit.MINUTES)).isTrue();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    assertThat(waitingAtOtherWork).singleElement().matches(callers -> callers > 0);
  }
}
