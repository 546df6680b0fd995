package dev.magpie.server.storage.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.net.EventLoops;
import dev.magpie.server.runtime.ResumeGuard;
import dev.magpie.server.storage.fleet.BookieFrames.Operation;
import dev.magpie.server.storage.fleet.BookieFrames.Reply;
import dev.magpie.server.storage.fleet.BookieFrames.Request;
import dev.magpie.server.storage.fleet.BookieFrames.Ticket;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a bookie, from dialling until it breaks. It is never mended: a new link takes
 * its place. Belongs to its event loop.
 */
final class BookieLink extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(BookieLink.class);
  private static final int TIMEOUT_MS = 4000;
  private static final int TICK_MS = 500;
  private static final int CONNECT_TIMEOUT_MS = 1000;
  // Appends fail at once above this mark, which bounds what a paused bookie costs in memory.
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(24 << 20, 32 << 20);

  private static final class Call {
    final long id;
    final long dueTick;
    final Request request;
    final Responder responder;
    // Until it is sent.
    @Nullable LedgerEntry entry;
    @Nullable Ticket ticket;

    Call(long id, long dueTick, Request request, @Nullable LedgerEntry entry, Responder responder) {
      this.id = id;
      this.dueTick = dueTick;
      this.request = request;
      this.entry = entry;
      this.responder = responder;
    }
  }

  private final String address;
  private final EventLoop loop;
  // By id, oldest first.
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private long lastId = Long.MIN_VALUE;
  // Time is counted in these, so that a pause of this process is not blamed on the bookie.
  private long ticks;
  private boolean ticking;
  private @Nullable Channel channel;
  private boolean connected;
  private boolean broken;

  BookieLink(String address, EventLoop loop) {
    this.address = address;
    this.loop = loop;
  }

  boolean leadsTo(String wanted) {
    return !broken && address.equals(wanted);
  }

  void dial(InetSocketAddress remote) {
    if (broken || remote.isUnresolved()) {
      breakOff();
      return;
    }
    Bootstrap dialer =
        EventLoops.dialer(loop, this::setUp)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT);
    if (Epoll.isAvailable()) {
      // After a partition, a new connection works sooner than the old one's next retransmission.
      dialer.option(EpollChannelOption.TCP_USER_TIMEOUT, TIMEOUT_MS);
    }
    dialer.connect(remote).addListener(attempt -> dialled(attempt.isSuccess()));
  }

  private void setUp(Channel fresh) {
    channel = fresh;
    fresh
        .pipeline()
        .addLast(new FlushConsolidationHandler(256, true), BookieFrames.splitter(), this);
  }

  private void dialled(boolean success) {
    if (!success || broken) {
      breakOff();
      return;
    }
    connected = true;
    List.copyOf(calls.values()).forEach(this::write);
  }

  /** The responder hears exactly once, within a few seconds. */
  void send(Request request, @Nullable LedgerEntry entry, Responder responder) {
    // A counter would go back with a snapshot, and so would a random generator. The same question
    // could then get an answer from before it was asked.
    lastId = Math.max(lastId + 1, System.nanoTime());
    Call call = new Call(lastId, ticks + TIMEOUT_MS / TICK_MS, request, entry, responder);
    calls.put(call.id, call);
    keepTicking();
    if (connected) {
      write(call);
    }
  }

  private void write(Call call) {
    LedgerEntry entry = call.entry;
    call.entry = null;
    if (broken || channel == null || (entry != null && !channel.isWritable())) {
      fail(call);
      return;
    }
    ResumeGuard.haltIfResumed();
    int bodyBytes = entry == null ? 0 : entry.size();
    ByteBuf frame = channel.alloc().directBuffer(BookieFrames.HEADER_BYTES + bodyBytes);
    call.ticket = call.request.writeTo(frame, call.id, bodyBytes);
    channel.writeAndFlush(entry == null ? frame : entry.writeTo(frame), channel.voidPromise());
  }

  private void keepTicking() {
    if (!ticking && !calls.isEmpty()) {
      ticking = true;
      loop.schedule(this::tick, TICK_MS, MILLISECONDS);
    }
  }

  /**
   * A bookie answers a probe at once, so one that is overdue ends the link. After heavy loss the
   * bookie's end can put off sending for minutes. It still acknowledges what we send, so the
   * socket's own timeout never ends it.
   */
  private void tick() {
    ticking = false;
    ticks++;
    List<Call> overdue = calls.values().stream().takeWhile(call -> call.dueTick <= ticks).toList();
    if (overdue.stream().anyMatch(call -> call.request.operation() == Operation.PROBE)) {
      breakOff();
    }
    overdue.forEach(this::fail);
    keepTicking();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    Reply reply = Reply.readFrom(frame);
    Call call = calls.get(reply.ticket().id());
    if (call == null || !reply.ticket().equals(call.ticket)) {
      // Its request has timed out, or was forgotten in a resume.
      return;
    }
    calls.remove(call.id);
    if (reply.outcome() == Reply.MISADDRESSED) {
      // Another node may have been given the IP address of the one that we mean.
      breakOff();
    }
    call.responder.reply(reply.outcome(), frame);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    breakOff();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("The connection to the storage at {} has failed", address, cause);
    breakOff();
  }

  /** Whatever is under way fails. */
  void breakOff() {
    broken = true;
    if (channel != null) {
      channel.close();
    }
    List.copyOf(calls.values()).forEach(this::fail);
  }

  private void fail(Call call) {
    if (calls.remove(call.id) != null) {
      call.responder.reply(Reply.FAILED, Unpooled.EMPTY_BUFFER);
    }
  }
}
