package dev.magpie.server.engine.storage.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.engine.storage.fleet.BookieFrames.Operation;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One way to a bookie, with the calls that are under way on it. It is never mended: a new link
 * takes its place. Belongs to its event loop.
 */
abstract class BookieLink {
  static final int TIMEOUT_MS = 4000;
  private static final int TICK_MS = 500;

  static final class Call {
    final long id;
    final Request request;
    // What the reply must repeat beside the id.
    int checksum;
    private final long dueTick;
    private final Responder responder;

    private Call(long id, long dueTick, Request request, Responder responder) {
      this.id = id;
      this.dueTick = dueTick;
      this.request = request;
      this.responder = responder;
    }
  }

  final String address;
  final EventLoop loop;
  // By id, oldest first.
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private long lastId = Long.MIN_VALUE;
  // Time is counted in these, so that a pause of this process is not blamed on the bookie.
  private long ticks;
  private boolean ticking;
  private boolean broken;

  BookieLink(String address, EventLoop loop) {
    this.address = address;
    this.loop = loop;
  }

  /** Passes the request on, or says that it cannot. It retains the body if it needs that later. */
  abstract boolean transmit(Call call, ByteBuf body);

  final boolean isBroken() {
    return broken;
  }

  /** The responder hears exactly once, within a few seconds. */
  final void send(Request request, ByteBuf body, Responder responder) {
    // A counter would go back with a snapshot, and so would a random generator. The same question
    // could then get an answer from before it was asked.
    lastId = Math.max(lastId + 1, System.nanoTime());
    Call call = new Call(lastId, ticks + TIMEOUT_MS / TICK_MS, request, responder);
    calls.put(call.id, call);
    keepTicking();
    if (!transmit(call, body)) {
      fail(call);
    }
  }

  final void replied(Reply reply, ByteBuf body) {
    Call call = calls.get(reply.ticket().id());
    if (call == null || call.checksum != reply.ticket().checksum()) {
      // Its request has timed out, or was forgotten in a resume.
      return;
    }
    calls.remove(call.id);
    if (reply.outcome() == Reply.MISADDRESSED) {
      // Another node may have been given the IP address of the one that we mean.
      breakOff();
    }
    call.responder.reply(reply.outcome(), body);
  }

  /** Whatever is under way fails. */
  void breakOff() {
    broken = true;
    List.copyOf(calls.values()).forEach(this::fail);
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

  private void fail(Call call) {
    if (calls.remove(call.id) != null) {
      call.responder.reply(Reply.FAILED, Unpooled.EMPTY_BUFFER);
    }
  }
}
