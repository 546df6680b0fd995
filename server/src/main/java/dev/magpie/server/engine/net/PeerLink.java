package dev.magpie.server.engine.net;

import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Refused;
import dev.magpie.server.contracts.runtime.TickSchedule;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The asking end of one connection, from dialling until it breaks. It is never mended: a new link
 * takes its place. Its state belongs to its event loop, apart from what is marked as concurrent.
 */
final class PeerLink extends SimpleChannelInboundHandler<ByteBuf> {
  // Silence is counted in ticks, not on a clock, so that a pause of this node condemns no other.
  private static final long TICK_MS = 250;
  private static final int SILENT_TICKS_TO_PROBE = 2;
  private static final int SILENT_TICKS_TO_BREAK = 8;
  private static final int IDLE_TICKS_TO_CLOSE = 240;

  // TCP would repeat its first packet after a second, and then ever more rarely.
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private static final String ECONNREFUSED = "error(-111)";

  private record Call<R>(Class<R> type, CompletableFuture<R> reply) {
    void complete(ByteBuf body) throws IOException {
      reply.complete(PeerFrames.readBody(body, type));
    }
  }

  private final String address;
  private final EventLoop loop;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private final FrameBudget.Share room;
  private final FrameBudget arriving;
  private final CompletableFuture<NoAnswer> broken = new CompletableFuture<>();
  private final CompletableFuture<Void> misnamed = new CompletableFuture<>();
  // By the id of their calls, in order. They wait here until the socket has room.
  private final Map<Long, ByteBuf> unsent = new LinkedHashMap<>();
  private @Nullable Channel channel;
  private boolean connected;
  // Stays true when a call times out, or short timeouts would hide a dead connection for ever.
  private boolean owedBytes;
  private int silentTicks;

  PeerLink(String address, EventLoop loop, FrameBudget.Share room, FrameBudget arriving) {
    this.room = room;
    this.arriving = arriving;
    this.address = address;
    this.loop = loop;
  }

  EventLoop loop() {
    return loop;
  }

  /** Completes, with what its calls failed with, when the link is of no more use. */
  CompletableFuture<NoAnswer> broken() {
    return broken;
  }

  /** Completes if the node that answers is known by another address than the one dialled. */
  CompletableFuture<Void> misnamed() {
    return misnamed;
  }

  /** Call on the loop. */
  void dial(InetSocketAddress remote, @Nullable InetSocketAddress local) {
    if (remote.isUnresolved()) {
      breakOff("unknown host");
    }
    if (broken.isDone()) {
      return;
    }
    EventLoops.dialer(loop, this::setUp)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        // Closing then discards unsent bytes, which would arrive long after anyone wants them.
        .option(ChannelOption.SO_LINGER, 0)
        .connect(remote, local)
        .addListener(this::dialled);
  }

  private void setUp(Channel fresh) {
    channel = fresh;
    fresh.pipeline().addLast(PeerFrames.codec(arriving)).addLast(this);
  }

  private void dialled(Future<?> attempt) {
    if (!attempt.isSuccess()) {
      Throwable cause = attempt.cause();
      breakOff(new NoAnswer(address, String.valueOf(cause.getMessage()), isRefusal(cause)));
      return;
    }
    if (broken.isDone() || channel == null) {
      breakOff("closed");
      return;
    }
    connected = true;
    // CheckedFrames needs a small first frame.
    channel.writeAndFlush(PeerFrames.heartbeat());
    writeWhileWritable();
    TickSchedule.atNext(loop, TICK_MS, dueMs -> tick());
  }

  /**
   * Whether a dial failed because nobody listens. The system's words for that are in the user's
   * language. The JDK's transport tells it by the exception's type, and Netty's own by a number.
   */
  static boolean isRefusal(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof ConnectException
        && !(failure instanceof ConnectTimeoutException)
        && (!message.contains("error(") || message.contains(ECONNREFUSED));
  }

  /** Call on any thread. */
  <R> void send(
      int format,
      @Nullable String clusterId,
      String asker,
      Peers.Request<R> request,
      CompletableFuture<R> reply) {
    if (broken.isDone()) {
      throw broken.join();
    }
    long id = lastId.incrementAndGet();
    ByteBuf frame = PeerFrames.request(id, format, clusterId, asker, request);
    if (!room.tryTake(frame.capacity())) {
      frame.release();
      throw new NoAnswer(address, "too much already waits to be sent");
    }
    calls.put(id, new Call<>(request.replyType(), reply));
    reply.whenComplete((value, failure) -> calls.remove(id));
    loop.execute(() -> enqueue(id, frame, reply));
  }

  /** A frame that waits ends with its call. Or each retry would queue behind its stale copies. */
  private void enqueue(long id, ByteBuf frame, CompletableFuture<?> reply) {
    if (broken.isDone()) {
      discard(frame);
      failCalls();
      return;
    }
    unsent.put(id, frame);
    writeWhileWritable();
    if (unsent.containsKey(id)) {
      reply.whenCompleteAsync((value, failure) -> discard(unsent.remove(id)), loop);
    }
  }

  private void discard(@Nullable ByteBuf frame) {
    if (frame != null) {
      room.giveBack(frame.capacity());
      frame.release();
    }
  }

  private void writeWhileWritable() {
    while (connected && channel != null && channel.isWritable() && !unsent.isEmpty()) {
      Iterator<ByteBuf> frames = unsent.values().iterator();
      ByteBuf frame = frames.next();
      frames.remove();
      if (!owedBytes) {
        owedBytes = true;
        silentTicks = 0;
      }
      int bytes = frame.capacity();
      channel.writeAndFlush(frame).addListener(sent -> room.giveBack(bytes));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // This may be called in the middle of a frame's write.
    loop.execute(this::writeWhileWritable);
  }

  private void tick() {
    if (broken.isDone() || channel == null) {
      return;
    }
    silentTicks++;
    if (owedBytes && silentTicks > SILENT_TICKS_TO_BREAK) {
      breakOff("the connection fell silent");
    } else if (silentTicks > IDLE_TICKS_TO_CLOSE) {
      breakOff("the connection was closed for lack of use");
    } else if (owedBytes && silentTicks >= SILENT_TICKS_TO_PROBE) {
      // Tells a slow handler from a dead node.
      channel.writeAndFlush(PeerFrames.heartbeat());
    }
    TickSchedule.atNext(loop, TICK_MS, dueMs -> tick());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    byte kind = frame.readByte();
    if (kind == PeerFrames.HEARTBEAT) {
      if (frame.isReadable() && !PeerFrames.readName(frame).equals(address)) {
        misnamed.complete(null);
      }
      return;
    }
    Call<?> call = calls.get(frame.readLong());
    if (call == null) {
      return;
    }
    try {
      switch (kind) {
        case PeerFrames.REPLY -> call.complete(frame);
        case PeerFrames.REFUSED -> throw PeerFrames.readBody(frame, Refused.class).toRefusal();
        default -> throw new NoAnswer(address, PeerFrames.readBody(frame, String.class));
      }
    } catch (IOException | RuntimeException failure) {
      call.reply.completeExceptionally(failure);
    }
  }

  /** Part of a large frame is a sign of life too. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    owedBytes = !calls.isEmpty();
    silentTicks = 0;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    breakOff("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    breakOff(String.valueOf(cause.getMessage()));
  }

  /** Call on the loop. */
  void breakOff(String reason) {
    breakOff(new NoAnswer(address, reason));
  }

  private void breakOff(NoAnswer failure) {
    broken.complete(failure);
    if (channel != null) {
      channel.close();
    }
    unsent.values().forEach(this::discard);
    unsent.clear();
    failCalls();
  }

  private void failCalls() {
    List.copyOf(calls.values()).forEach(call -> call.reply.completeExceptionally(broken.join()));
  }
}
