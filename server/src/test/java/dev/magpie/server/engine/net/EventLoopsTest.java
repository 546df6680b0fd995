package dev.magpie.server.engine.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  private static final int CALLERS = 100;

  @Test
  void callersThatWaitedForABusyLoopAreAcceptedInAFewRounds() throws Exception {
    Semaphore accepted = new Semaphore(0);
    AtomicInteger rounds = new AtomicInteger();
    CompletableFuture<Void> allAreWaiting = new CompletableFuture<>();
    try (EventLoops loops = EventLoops.forClients()) {
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      Channel listener = loops.listen(anyPort, caller -> accepted.release());
      listener
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelReadComplete(ChannelHandlerContext context) {
                  rounds.incrementAndGet();
                  allAreWaiting.join();
                }
              });
      try {
        for (int i = 0; i < CALLERS; i++) {
          try (Socket caller = new Socket()) {
            caller.connect(listener.localAddress());
          }
        }
      } finally {
        allAreWaiting.complete(null);
      }
      assertThat(accepted.tryAcquire(CALLERS, 1, TimeUnit.MINUTES)).isTrue();
    }
    assertThat(rounds.get()).isLessThan(CALLERS / 5);
  }
}
