package dev.magpie.lab.torture.record;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Senders that know only the HTTP API, and are as awkward as it allows. Several threads share a
 * session, so batches arrive out of order. They turn to another node at every try, repeat
 * acknowledged batches, give some up after one try, and send some that must be refused.
 */
final class HttpSenders {
  private static final int SESSIONS = 4;
  private static final int THREADS_PER_SESSION = 3;
  private static final int PAUSE_MS = 100;
  private static final int SILENCE_MS = 1_500;
  // Well within the 1,024 sequences for which receipts repeat.
  private static final int REPEATED_WITHIN = 500;
  // A repeat that comes within this time of a new batch is no sign of a lost answer.
  private static final int FLOWING_MS = 1_000;
  private static final int NO_ANSWER = 0;
  private static final int OK = 200;

  private record Body(
      String source, String session, long sequence, List<Map<String, Object>> events) {}

  private final Layout layout;
  private final List<URI> urls;
  private final Receipts receipts;
  private final Notebook notebook;
  private final Traffic traffic;
  private final SplittableRandom seeds;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean orderly;
  private volatile boolean stopping;
  private volatile boolean abandoning;

  HttpSenders(
      Layout layout,
      List<URI> urls,
      Receipts receipts,
      Notebook notebook,
      Traffic traffic,
      long seed) {
    this.traffic = traffic;
    this.seeds = new SplittableRandom(seed);
    this.layout = layout;
    this.urls = urls;
    this.receipts = receipts;
    this.notebook = notebook;
  }

  boolean hasStarted() {
    return !threads.isEmpty();
  }

  /**
   * They then only repeat batches, and neither misdate events nor leave a number out. Where no
   * other load outweighs them, either would leave the window unaffirmed, and rightly cut short.
   */
  void startOrderly() {
    orderly = true;
    start();
  }

  void start() {
    for (int i = 0; i < SESSIONS; i++) {
      Session session = new Session(Receipts.ODD_SOURCE + "http-" + i);
      for (int j = 0; j < THREADS_PER_SESSION; j++) {
        Sender sender = new Sender(session, traffic.generator(seeds.nextLong()), seeds.split());
        threads.add(notebook.start(session.source, Promise.SAME_RECEIPT, sender::run));
      }
    }
  }

  /** No new batch is begun. */
  void stop() {
    stopping = true;
  }

  boolean isDone() {
    return threads.stream().noneMatch(Thread::isAlive);
  }

  void abandonRest() throws InterruptedException {
    abandoning = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static final class Session {
    final String source;
    final String name = UUID.randomUUID().toString();
    final AtomicLong sequences = new AtomicLong();
    // When it began the last batch that got a receipt, or its very first.
    final AtomicLong flowedMs = new AtomicLong();

    Session(String source) {
      this.source = source;
    }
  }

  private final class Sender {
    private final Session session;
    private final Traffic.Generator traffic;
    private final SplittableRandom random;
    private final List<Batch> acknowledged = new ArrayList<>();
    // That of its newest batch.
    private @Nullable Receipt lastReceipt;

    Sender(Session session, Traffic.Generator traffic, SplittableRandom random) {
      this.session = session;
      this.traffic = traffic;
      this.random = random;
    }

    void run() throws InterruptedException {
      while (!stopping) {
        long madeMs = notebook.nowMs();
        Batch batch = nextBatch();
        lastReceipt = null;
        switch (orderly ? -1 : random.nextInt(20)) {
          case 0 -> sendInvalid(batch);
          case 1, 2 -> sendImpatiently(batch);
          default -> sendUntilAnswered(batch);
        }
        noteEnd(batch, madeMs, lastReceipt);
        long tooOld = session.sequences.get() - REPEATED_WITHIN;
        acknowledged.removeIf(old -> old.id().sequence() < tooOld);
        if (!acknowledged.isEmpty()) {
          Batch again = acknowledged.get(random.nextInt(acknowledged.size()));
          post(again, bodyOf(again), SILENCE_MS, false);
        }
        Thread.sleep(random.nextInt(2 * PAUSE_MS));
      }
      if (!acknowledged.isEmpty()) {
        repeatUntilAnswered(acknowledged.get(acknowledged.size() - 1));
      }
    }

    private void noteEnd(Batch batch, long madeMs, @Nullable Receipt receipt) {
      Map<Long, Long> late = new TreeMap<>();
      List<Event> events = batch.events();
      for (Receipt.Redated moved :
          receipt == null ? List.<Receipt.Redated>of() : receipt.redated()) {
        if (layout.windowOf(events.get(moved.index()).timeMs()) < moved.window()) {
          late.merge(moved.window(), 1L, Long::sum);
        }
      }
      notebook.write(
          new Fact.Numbered(
              notebook.nowMs(),
              batch.id(),
              madeMs,
              batch.earliestMs(),
              batch.size(),
              receipt != null,
              late));
    }

    /** Or a short record of a slow cluster might hold no second receipt to compare. */
    private void repeatUntilAnswered(Batch batch) throws InterruptedException {
      while (!abandoning && !isFinal(post(batch, bodyOf(batch), SILENCE_MS, false))) {
        Thread.sleep(PAUSE_MS);
      }
    }

    /** Some batches straddle several windows, sealed ones and far future ones among them. */
    private Batch nextBatch() {
      long scatterMs = !orderly && random.nextInt(4) == 0 ? 3 * layout.windowMs() : 1;
      List<Event> events = new ArrayList<>();
      for (int i = random.nextInt(30); i >= 0; i--) {
        events.add(traffic.next().event(notebook.nowMs() + random.nextLong(-scatterMs, scatterMs)));
      }
      long sequence = session.sequences.getAndIncrement();
      return Batch.of(new BatchId(session.source, session.name, sequence), events);
    }

    private void sendUntilAnswered(Batch batch) throws InterruptedException {
      for (int tries = 1; !abandoning; tries++) {
        int status = post(batch, bodyOf(batch), SILENCE_MS, true);
        if (status == OK) {
          return;
        }
        if (isFinal(status)) {
          // A refusal speaks for one try only.
          if (tries == 1 && status != Refusal.TOO_OLD) {
            notebook.write(new Fact.Refused(notebook.nowMs(), batch.id()));
          } else {
            receipts.unanswered(batch, false);
          }
          return;
        }
        Thread.sleep(PAUSE_MS);
      }
      receipts.unanswered(batch, true);
    }

    private void sendImpatiently(Batch batch) {
      if (post(batch, bodyOf(batch), 1 + random.nextInt(20), true) != OK) {
        receipts.unanswered(batch, false);
      }
    }

    private void sendInvalid(Batch batch) {
      Body body = bodyOf(batch);
      body.events.get(body.events.size() - 1).put("latency_us", -1);
      if (post(batch, body, SILENCE_MS, false) == OK) {
        notebook.broken(Promise.NOTHING_ELSE, batch.id() + " is invalid, yet got a receipt");
      }
      notebook.write(new Fact.Refused(notebook.nowMs(), batch.id()));
    }

    private int post(Batch batch, Body body, int silenceMs, boolean awaited) {
      long beganMs = notebook.nowMs();
      session.flowedMs.compareAndSet(0, beganMs);
      long flowedMs = session.flowedMs.get();
      int status = exchange(batch, body, silenceMs, awaited);
      long nowMs = notebook.nowMs();
      if (Refusal.isRetryable(status) || nowMs - flowedMs > FLOWING_MS) {
        notebook.write(new Fact.HeldUp(nowMs));
      }
      if (status == OK && awaited) {
        session.flowedMs.accumulateAndGet(beganMs, Math::max);
      }
      return status;
    }

    private int exchange(Batch batch, Body body, int silenceMs, boolean awaited) {
      NodeApi node = new NodeApi(urls.get(random.nextInt(urls.size())), silenceMs);
      int status = OK;
      long hash = 0;
      try {
        Receipt receipt =
            Json.MAPPER.readValue(
                node.send("POST", "/v1/events", Json.toBytes(body)), Receipt.class);
        hash = CellSums.hashOf(Json.toBytes(receipt));
        if (awaited) {
          receipts.acknowledged(batch, receipt);
          acknowledged.add(batch);
          lastReceipt = receipt;
        }
      } catch (Refusal refusal) {
        status = refusal.status();
      } catch (IOException away) {
        return NO_ANSWER;
      }
      notebook.write(
          new Fact.Posted(notebook.nowMs(), batch.id(), Readers.nameOf(node), status, hash));
      return status;
    }
  }

  private static boolean isFinal(int status) {
    return status != NO_ANSWER && !Refusal.isRetryable(status);
  }

  private static Body bodyOf(Batch batch) {
    List<Map<String, Object>> events = new ArrayList<>();
    for (Event event : batch.events()) {
      events.add(
          new HashMap<>(
              Map.of(
                  "time_ms",
                  event.timeMs(),
                  "merchant",
                  event.merchant(),
                  "region",
                  event.region(),
                  "latency_us",
                  event.latencyUs(),
                  "failed",
                  event.failed())));
    }
    return new Body(batch.id().source(), batch.id().session(), batch.id().sequence(), events);
  }
}
