package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.runtime.ResumeGuard;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Ticket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;

/** The way to one run of this node's own bookie, which needs no socket. */
final class LocalLink extends BookieLink {
  private final LocalBookie bookie;

  LocalLink(String address, EventLoop loop, LocalBookie bookie) {
    super(address, loop);
    this.bookie = bookie;
  }

  @Override
  boolean transmit(Call call, ByteBuf body) {
    ResumeGuard.haltIfResumed();
    Ticket ticket = new Ticket(call.id, call.checksum);
    bookie.handle(
        call.request, body.slice(), (outcome, answer) -> pass(new Reply(ticket, outcome), answer));
    return true;
  }

  private void pass(Reply reply, ByteBuf body) {
    body.retain();
    try {
      loop.execute(
          () -> {
            ResumeGuard.haltIfResumed();
            replied(reply, body);
            body.release();
          });
    } catch (RejectedExecutionException ended) {
      body.release();
    }
  }
}
