package dev.magpie.server.sim;

import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One process's requests to the bookies. Any may overtake another, and may take effect after its
 * sender has given up or died. A message that meets a cut is sent again for a while, as by TCP.
 */
final class BookieLinks implements Bookies {
  private static final long TIMEOUT_MS = 4000;
  private static final long TIMEOUT_CHECK_MS = 500;
  private static final Answer NO_ANSWER = new Answer(Knows.NO_ANSWER, null);

  private final Scheduler scheduler;
  private final Network network;
  private final Logs logs;
  private final Life life;
  private final LedgerIds ids;
  // Oldest first.
  private final Queue<Call<?>> calls = new ArrayDeque<>();

  BookieLinks(Scheduler scheduler, Network network, Logs logs, Life life, LedgerIds ids) {
    this.scheduler = scheduler;
    this.network = network;
    this.logs = logs;
    this.life = life;
    this.ids = ids;
    endOverdueCalls();
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry) {
    logs.checker.sending(life, entry);
    return call(node, true, Added.FAILED, (bookie, reply) -> bookie.add(entry, false, reply));
  }

  @Override
  public CompletableFuture<Added> restore(String node, LedgerEntry entry) {
    return call(node, true, Added.FAILED, (bookie, reply) -> bookie.add(entry, true, reply));
  }

  @Override
  public CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId) {
    return call(
        node,
        true,
        NO_ANSWER,
        (bookie, reply) -> reply.accept(bookie.fenceAndRead(ledger, entryId)));
  }

  @Override
  public CompletableFuture<Optional<List<LedgerEntry>>> tryRead(
      String node, long ledger, long from, long to) {
    return call(
        node,
        true,
        Optional.empty(),
        (bookie, reply) -> reply.accept(Optional.of(bookie.read(ledger, from, to))));
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return ask(node, SimulatedBookie::report);
  }

  @Override
  public CompletableFuture<Extent> extent(String node, String log, long ledger) {
    return ask(node, bookie -> bookie.extent(ledger));
  }

  private <T> CompletableFuture<T> ask(String node, Function<SimulatedBookie, T> question) {
    CompletableFuture<Optional<T>> outcome =
        call(
            node,
            false,
            Optional.empty(),
            (bookie, reply) -> reply.accept(Optional.of(question.apply(bookie))));
    return outcome.thenApply(answer -> answer.orElseThrow(() -> new Outage("no answer")));
  }

  @Override
  public void hangUp(String node) {}

  @Override
  public void close() {}

  private <T> CompletableFuture<T> call(
      String node, boolean heavy, T failure, BiConsumer<SimulatedBookie, Consumer<T>> handler) {
    Call<T> call = new Call<>(logs.nodeNamed(node), heavy, failure, handler);
    calls.add(call);
    call.send(life.host, call.to.host, call::arrive);
    return call.outcome;
  }

  private void endOverdueCalls() {
    while (!calls.isEmpty() && (calls.element().outcome.isDone() || calls.element().isOverdue())) {
      calls.remove().fail();
    }
    life.later(TIMEOUT_CHECK_MS, this::endOverdueCalls);
  }

  private final class Call<T> {
    final StorageMachine to;
    final CompletableFuture<T> outcome = new CompletableFuture<>();
    // It waits when the sender's logs are slow. A probe needs no disk, and does not.
    private final boolean heavy;
    private final T failure;
    private final BiConsumer<SimulatedBookie, Consumer<T>> handler;
    private final long run;
    private final long startMs = scheduler.nowMs();

    Call(
        StorageMachine to,
        boolean heavy,
        T failure,
        BiConsumer<SimulatedBookie, Consumer<T>> handler) {
      this.to = to;
      this.heavy = heavy;
      this.failure = failure;
      this.handler = handler;
      this.run = ids.runOf(to.host.id);
    }

    boolean isOverdue() {
      return scheduler.nowMs() - startMs >= TIMEOUT_MS;
    }

    void fail() {
      outcome.complete(failure);
    }

    void send(Host from, Host target, Runnable arrival) {
      Network.Link link = network.link(from, target);
      boolean remote = !from.equals(target);
      boolean poor = remote && link.poor.isOn();
      boolean cut = remote && (link.cut.isOn() || from.noLogs.isOn() || target.noLogs.isOn());
      if (cut || logs.down.isOn() || (poor && scheduler.chance(link.loss))) {
        sendAgain(from, target, arrival);
      } else if (logs.flakes()) {
        life.later(scheduler.between(0, 3), this::fail);
      } else {
        long slowMs = heavy && life.host.slowLogs.isOn() ? life.host.logDelayMs : 0;
        scheduler.after(scheduler.between(slowMs / 2, slowMs + (poor ? link.delayMs : 2)), arrival);
      }
    }

    private void sendAgain(Host from, Host target, Runnable arrival) {
      if (scheduler.chance(0.1)) {
        life.later(scheduler.upTo(1000), this::fail);
      } else if (!isOverdue()) {
        scheduler.after(scheduler.between(50, 400), () -> send(from, target, arrival));
      }
    }

    void arrive() {
      SimulatedBookie bookie = to.bookie();
      if (bookie != null) {
        bookie.life.now(() -> handle(bookie));
      } else if (to.host.life != null || scheduler.chance(0.5)) {
        // The connection is refused.
        reply(failure);
      } else {
        // A machine without power is silent.
        sendAgain(life.host, to.host, this::arrive);
      }
    }

    private void handle(SimulatedBookie bookie) {
      if (bookie.isRunning() && bookie.isAddressee(run)) {
        handler.accept(bookie, this::reply);
      } else {
        reply(failure);
      }
    }

    private void reply(T answer) {
      send(to.host, life.host, () -> life.now(() -> outcome.complete(answer)));
    }
  }
}
