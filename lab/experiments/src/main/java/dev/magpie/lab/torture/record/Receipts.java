package dev.magpie.lab.torture.record;

import dev.magpie.client.BatchListener;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import dev.magpie.lab.load.AckTimes;
import dev.magpie.lab.load.Timings;
import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Writes down how each batch ended. Acknowledged ones are summed into cells. Thread-safe. */
public final class Receipts implements BatchListener {
  /** Sources with names that begin like this test the rules, and stay out of the figures. */
  static final String ODD_SOURCE = "odd-";

  /** For this part of a window, while the last one closes, the processors are the clients'. */
  private static final int QUIET_ONE_IN = 20;

  private record Place(long window, int group) {}

  private static final class Share {
    long events;
    long fingerprint;
  }

  private final Layout layout;
  private final Duration batchInterval;
  private final Notebook notebook;
  private final TreeMap<Long, CellSums> unwritten = new TreeMap<>();
  private final MissedEvents missed = new MissedEvents();
  private final Histogram lastSecond = Timings.histogram();
  private final Histogram wholeRun = Timings.histogram();
  private final BlockingQueue<Runnable> sums = new LinkedBlockingQueue<>();
  private final AtomicLong unsummed = new AtomicLong();
  private volatile boolean aside;
  private long redated;
  private long lastReceiptMs;
  private long silenceMs;
  private volatile boolean abandoning;

  public Receipts(Layout layout, Duration batchInterval, Notebook notebook) {
    this.batchInterval = batchInterval;
    this.layout = layout;
    this.notebook = notebook;
  }

  /**
   * Moves the hashing of the clients' events to threads of its own. It costs more than sending
   * them, and would hold up the last batches of a window, which no real client's listener does.
   */
  void sumAside() {
    aside = true;
    for (int i = 0; i <= Runtime.getRuntime().availableProcessors() / 4; i++) {
      notebook.start("sums", Promise.NONE_LOST, this::keepSumming);
    }
  }

  private void keepSumming() throws InterruptedException {
    while (true) {
      Runnable sum = sums.take();
      long intoWindowMs = Math.floorMod(notebook.nowMs(), layout.windowMs());
      long quietMs = layout.windowMs() / QUIET_ONE_IN - intoWindowMs;
      if (quietMs > 0) {
        Thread.sleep(quietMs);
      }
      sum.run();
      unsummed.decrementAndGet();
    }
  }

  boolean areSummed() {
    return unsummed.get() == 0;
  }

  @Override
  public void settled(SentBatch batch, Outcome outcome) {
    if (outcome instanceof Outcome.Saved saved) {
      Runnable sum = () -> acknowledged(batch.decodeBare(), saved.receipt());
      if (aside) {
        unsummed.incrementAndGet();
        sums.add(sum);
      } else {
        sum.run();
      }
      if (!batch.id().source().startsWith(ODD_SOURCE)) {
        time(batch, saved.receipt());
      }
    } else if (outcome instanceof Outcome.Unknown || outcome instanceof Outcome.PartlySaved) {
      unanswered(batch.decodeBare(), abandoning);
    } else {
      notebook.write(new Fact.Refused(notebook.nowMs(), batch.id()));
    }
  }

  public void acknowledged(Batch batch, Receipt receipt) {
    Map<Integer, Long> moved = new HashMap<>();
    receipt.redated().forEach(event -> moved.put(event.index(), event.window()));
    if (receipt.saved() != batch.size()
        || moved.size() != receipt.redated().size()
        || moved.keySet().stream().anyMatch(index -> index < 0 || index >= batch.size())) {
      notebook.broken(Promise.SAME_RECEIPT, receipt + " does not fit " + batch.id());
    }
    Map<Place, Share> shares = new HashMap<>();
    boolean timely = !batch.id().source().startsWith(ODD_SOURCE);
    int rowStart = layout.rowStartOf(batch.id().source());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      Long movedTo = moved.isEmpty() ? null : moved.get(event.index());
      if (movedTo != null && timely) {
        missed.add(layout.windowOf(event.timeMs()));
      }
      int column = layout.columnOf(batch.bytes(), event.merchantOffset(), event.merchantLength());
      Place place =
          new Place(
              movedTo == null ? layout.windowOf(event.timeMs()) : movedTo,
              layout.groupOf(rowStart + column));
      Share share = shares.computeIfAbsent(place, first -> new Share());
      share.events++;
      share.fingerprint += CellSums.hashOf(batch, event);
    }
    synchronized (this) {
      shares.forEach(
          (place, share) ->
              unwritten
                  .computeIfAbsent(place.window, first -> new CellSums())
                  .add(batch.id(), place.group, null, share.events, share.fingerprint));
    }
  }

  public void unanswered(Batch batch, boolean abandoned) {
    String bytes = Base64.getEncoder().encodeToString(batch.bytes());
    notebook.write(new Fact.Unanswered(notebook.nowMs(), bytes, abandoned));
  }

  /** Writes the cells of the windows before this one. */
  public void writeBefore(long window) {
    Map<Long, CellSums> due;
    synchronized (this) {
      due = new TreeMap<>(unwritten.headMap(window));
      unwritten.headMap(window).clear();
    }
    missed.take(notebook.nowMs()).forEach(notebook::write);
    due.forEach(
        (each, cells) ->
            notebook.write(new Fact.Acknowledged(notebook.nowMs(), each, cells.finish())));
  }

  /** From now on, a batch without an answer is one on which the recorder gave up. */
  void abandonRest() {
    abandoning = true;
  }

  synchronized Fact.Second takeSecond() {
    Fact.Second second =
        new Fact.Second(
            notebook.nowMs(),
            lastSecond.getTotalCount(),
            redated,
            Timings.of(lastSecond),
            silenceMs);
    wholeRun.add(lastSecond);
    lastSecond.reset();
    redated = 0;
    silenceMs = 0;
    return second;
  }

  public synchronized String ackTimes() {
    ByteBuffer buffer = ByteBuffer.allocate(wholeRun.getNeededByteBufferCapacity());
    int length = wholeRun.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private synchronized void time(SentBatch batch, Receipt receipt) {
    long nowMs = notebook.nowMs();
    lastSecond.recordValueWithCount(AckTimes.sinceDueMs(batch, batchInterval, nowMs), batch.size());
    redated += receipt.redated().size();
    silenceMs = lastReceiptMs == 0 ? 0 : Math.max(silenceMs, nowMs - lastReceiptMs);
    lastReceiptMs = nowMs;
  }
}
