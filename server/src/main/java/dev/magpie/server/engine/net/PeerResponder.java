package dev.magpie.server.engine.net;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Refused;
import dev.magpie.server.engine.net.NettyPeers.Service;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one connection. */
final class PeerResponder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerResponder.class);
  private static final long HEARTBEAT_NANOS = 200_000_000;

  private final String ownAddress;
  private final LongAdder requests;
  private final Map<String, Service<?, ?>> services;
  private final Supplier<@Nullable String> clusterId;
  private final FrameBudget.Share room;
  private volatile long lastSentNanos = System.nanoTime();
  private boolean greeted;
  private boolean warned;

  PeerResponder(
      String ownAddress,
      LongAdder requests,
      Map<String, Service<?, ?>> services,
      Supplier<@Nullable String> clusterId,
      FrameBudget.Share room) {
    this.room = room;
    this.ownAddress = ownAddress;
    this.clusterId = clusterId;
    this.requests = requests;
    this.services = services;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    byte kind = frame.readByte();
    if (kind == PeerFrames.HEARTBEAT) {
      return;
    }
    if (kind != PeerFrames.REQUEST) {
      throw new IOException("not a request");
    }
    requests.increment();
    Channel channel = context.channel();
    if (!greeted) {
      greeted = true;
      channel.writeAndFlush(PeerFrames.greeting(ownAddress));
    }
    long id = frame.readLong();
    String name = PeerFrames.readName(frame);
    String type = PeerFrames.typeIn(name);
    if (type == null) {
      refuse(
          channel,
          id,
          "runs Magpie %s, which speaks only %s"
              .formatted(Version.RELEASE.number(), Version.RELEASE.formats()));
      return;
    }
    String askersCluster = PeerFrames.readName(frame);
    String asker = PeerFrames.readName(frame);
    // The name only picks among the served types: it never loads a class.
    Service<?, ?> service = services.get(type);
    if (service == null) {
      send(channel, PeerFrames.FAILED, id, "it does not serve " + name);
      return;
    }
    // Only now, since a node learns its cluster before it begins to serve that cluster's requests.
    String ours = clusterId.get();
    if (ours != null
        && !askersCluster.equals(PeerFrames.ANY_CLUSTER)
        && !askersCluster.equals(ours)) {
      refuse(channel, id, "belongs to another cluster, " + ours);
      return;
    }
    if (!service.admits().test(asker)) {
      refuse(channel, id, "knows no member at " + asker);
      return;
    }
    Object request;
    try {
      request = PeerFrames.readBody(frame, service.type());
    } catch (IOException unreadable) {
      send(channel, PeerFrames.FAILED, id, "it cannot read " + name + ": " + unreadable);
      return;
    }
    service.handle(request).whenComplete((reply, failure) -> answer(channel, id, reply, failure));
  }

  private void refuse(Channel channel, long id, String reason) {
    if (!warned) {
      warned = true;
      LOG.warn("Refusing the node at {}, because this one {}", channel.remoteAddress(), reason);
    }
    send(channel, PeerFrames.FAILED, id, "it " + reason);
  }

  private void answer(
      Channel channel, long id, @Nullable Object reply, @Nullable Throwable failure) {
    if (failure == null) {
      send(channel, PeerFrames.REPLY, id, reply);
    } else if (Loop.cause(failure) instanceof Refusal refusal) {
      send(channel, PeerFrames.REFUSED, id, Refused.of(refusal));
    } else {
      send(channel, PeerFrames.FAILED, id, Loop.cause(failure).toString());
    }
  }

  private void send(Channel channel, byte kind, long id, @Nullable Object body) {
    String fault = "too much already waits to be sent from it";
    try {
      if (trySend(channel, kind, id, body)) {
        return;
      }
    } catch (IllegalArgumentException unsendable) {
      LOG.warn("A reply cannot be sent", unsendable);
      fault = unsendable.getMessage();
    }
    if (!trySend(channel, PeerFrames.FAILED, id, fault)) {
      // The asker is far behind with its reading. Closing fails its calls at once.
      channel.close();
    }
  }

  private boolean trySend(Channel channel, byte kind, long id, @Nullable Object body) {
    ByteBuf frame;
    try {
      frame = PeerFrames.answer(kind, id, body);
    } catch (OutOfMemoryError noRoom) {
      return false;
    }
    int bytes = frame.capacity();
    if (!room.tryTake(bytes)) {
      frame.release();
      return false;
    }
    lastSentNanos = System.nanoTime();
    channel.writeAndFlush(frame, channel.newPromise().addListener(sent -> room.giveBack(bytes)));
    return true;
  }

  /** Any bytes earn a sign of life, since the asker's probe may be stuck behind a large frame. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long now = System.nanoTime();
    if (now - lastSentNanos >= HEARTBEAT_NANOS && context.channel().isWritable()) {
      lastSentNanos = now;
      context.writeAndFlush(PeerFrames.heartbeat());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing {}", context.channel(), cause);
    context.close();
  }
}
