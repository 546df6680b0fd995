package dev.magpie.server.api.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.api.Limits;
import dev.magpie.server.api.Quota;
import dev.magpie.server.contracts.runtime.HeapShares;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeldBytesTest {
  private static final int LIMIT = 2 << 20;

  private final HeldBytes held = new HeldBytes(LIMIT);
  private final List<String> evicted = new ArrayList<>();

  @Test
  void onlyTheTokenThatHoldsTheMostLosesConnections() {
    held.set(callerWith("light"), 500_000);
    for (int i = 0; i < 1000; i++) {
      held.set(callerWith("flood"), 10_000);
    }

    assertThat(evicted).containsOnly("flood");
  }

  @Test
  void theInputOfAHeldCallerThatHasHungUpIsFreedAtOnceAndCostsNoOtherItsPlace() {
    held.set(callerWith(""), LIMIT / 2);
    EmbeddedChannel channel = new EmbeddedChannel();
    Connection connection = connectionOn(channel);
    channel.pipeline().addLast(connection);
    connection.hold(true);

    List<ByteBuf> reads =
        Stream.generate(() -> Unpooled.wrappedBuffer(new byte[64 << 10])).limit(12).toList();
    ChannelHandlerContext context = channel.pipeline().context(connection);
    reads.forEach(read -> connection.channelRead(context, read));

    assertThat(reads).allMatch(read -> read.refCnt() == 0);
    assertThat(evicted).isEmpty();
  }

  private Connection connectionOn(EmbeddedChannel channel) {
    Limits limits = Limits.of(HeapShares.ofThisProcess());
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Gate.Port port = new Gate.Port(new InetSocketAddress(0), null, limits);
    return new Connection(
        channel,
        ended,
        new Gate(channel, ended, port, new Handshakes(channel.eventLoop())),
        new Connection.Shared(
            limits,
            Quota.perToken(LIMIT),
            Quota.perToken(LIMIT),
            new RefusalCounts(),
            held,
            new Turns(channel.eventLoop()),
            new DirectWriter()));
  }

  private HeldBytes.Owner callerWith(String token) {
    return new HeldBytes.Owner() {
      @Override
      public String token() {
        return token;
      }

      @Override
      public void evict(boolean atWork) {
        evicted.add(token);
      }
    };
  }
}
