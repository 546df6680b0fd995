package dev.magpie.server.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.FailoverController.Offer;
import dev.magpie.server.group.state.Snapshot;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries requests between nodes. Each message has its own delay, so any may overtake another. */
final class Network {
  /** One direction between two hosts. */
  static final class Link {
    final Spell cut;
    final Spell poor;
    double loss;
    long delayMs;
    long requests;
    final Multiset<String> requestsByKind = HashMultiset.create(0);

    Link(Scheduler scheduler) {
      cut = new Spell(scheduler);
      poor = new Spell(scheduler);
    }
  }

  /** A late reply is remembered for a while, and offers are repeated. */
  private static final long LATE_OFFER_MS = 8000;

  private final Scheduler scheduler;
  private final List<Host> hosts;
  private final List<List<Link>> links;

  Network(Scheduler scheduler, List<Host> hosts) {
    this.scheduler = scheduler;
    this.hosts = hosts;
    this.links =
        hosts.stream().map(from -> hosts.stream().map(to -> new Link(scheduler)).toList()).toList();
  }

  Link link(Host from, Host to) {
    return links.get(from.index).get(to.index);
  }

  Peers peersOf(Life life) {
    return new Peers() {
      @Override
      public int format() {
        return life.host.format;
      }

      @Override
      public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
        Host to = hosts.get(Integer.parseInt(address, 1, address.length(), 10));
        return new Call<>(life, to, request).start(timeoutMs);
      }

      @Override
      public <R, Q extends Request<R>> void serve(
          Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        life.handlers.put(type, request -> handler.apply(type.cast(request)));
      }
    };
  }

  private void send(Host from, Host to, Runnable arrival) {
    Link link = link(from, to);
    boolean poor = link.poor.isOn();
    if (!link.cut.isOn() && !(poor && scheduler.chance(link.loss))) {
      scheduler.after(scheduler.between(0, poor ? link.delayMs : 3), arrival);
    }
  }

  private void judgeLateness(Host owner) {
    scheduler.reach(Rare.LATE_OWNER);
    Stream<Spell> ownLinks =
        hosts.stream()
            .flatMap(other -> Stream.of(link(owner, other).poor, link(other, owner).poor));
    scheduler.check(
        owner.wasBusyWithin(LATE_OFFER_MS)
            || Stream.concat(
                    Stream.of(owner.paused, owner.slowCpu, owner.groupsHang, owner.socketsFull),
                    ownLinks)
                .anyMatch(fault -> fault.wasOnWithin(LATE_OFFER_MS)),
        Promise.NO_NEEDLESS_MOVE,
        () -> owner + " calls itself late");
  }

  private final class Call<R> {
    private final Life asker;
    private final Host to;
    private final Peers.Request<R> request;
    private final CompletableFuture<R> answer = new CompletableFuture<>();

    Call(Life asker, Host to, Peers.Request<R> request) {
      this.asker = asker;
      this.to = to;
      this.request = request;
    }

    CompletableFuture<R> start(long timeoutMs) {
      asker.later(timeoutMs, () -> fail("timed out"));
      if (request instanceof Offer offer && offer.late()) {
        judgeLateness(asker.host);
      }
      if (to.equals(asker.host)) {
        handle(asker);
      } else if (!asker.host.dropsRequests.test(request)) {
        link(asker.host, to).requests++;
        link(asker.host, to).requestsByKind.add(request.getClass().getNestHost().getSimpleName());
        send(asker.host, to, this::arrive);
      }
      return answer;
    }

    private void arrive() {
      Life server = to.life;
      if (server != null) {
        server.later(to.taskDelayMs(), () -> handle(server));
      } else if (scheduler.chance(0.5)) {
        reply(() -> answer.completeExceptionally(new NoAnswer(to.id, "its port is closed", true)));
      }
    }

    private void handle(Life server) {
      var handler = server.handlers.get(request.getClass());
      if (handler == null) {
        reply(() -> fail("not served"));
      } else {
        handler.apply(request).whenComplete((value, failure) -> reply(() -> end(value, failure)));
      }
    }

    private void reply(Runnable delivery) {
      if (to.equals(asker.host)) {
        delivery.run();
      } else {
        send(to, asker.host, () -> asker.later(0, delivery));
      }
    }

    private void end(@Nullable Object value, @Nullable Throwable failure) {
      if (value instanceof Snapshot) {
        scheduler.reach(Rare.SNAPSHOT_SENT);
      }
      if (failure == null) {
        answer.complete(request.replyType().cast(value));
      } else if (Loop.cause(failure) instanceof Refusal refusal) {
        answer.completeExceptionally(refusal);
      } else {
        Throwable cause = Loop.cause(failure);
        scheduler.check(
            cause instanceof Outage
                || cause instanceof LogException
                || cause instanceof CancellationException,
            Promise.NO_SURPRISE,
            () -> request + " failed with " + cause);
        fail("it failed");
      }
    }

    private void fail(String reason) {
      if (!answer.isDone()) {
        answer.completeExceptionally(new NoAnswer(to.id, reason));
      }
    }
  }
}
