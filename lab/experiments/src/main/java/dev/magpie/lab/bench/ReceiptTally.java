package dev.magpie.lab.bench;

import dev.magpie.client.BatchListener;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts each acknowledged event exactly, in the window that its receipt gives it. A window's tally
 * is handed over once and then forgotten, so memory does not grow with a run's length.
 */
final class ReceiptTally implements BatchListener, AutoCloseable {
  static final String THREAD_NAME = "magpie-tally";

  private static final int QUEUED_BATCHES = 1 << 17;
  // The workers poll, since waking one for each batch would be charged to the clients' threads.
  private static final int POLL_MS = 5;

  private record Saved(SentBatch batch, Receipt receipt) {}

  private final Layout layout;
  private final List<Worker> workers = new ArrayList<>();
  // Sent, and neither tallied nor known to be unsaved.
  private final Set<SentBatch> open = ConcurrentHashMap.newKeySet();
  // These may hold events for which no receipt came.
  private final Set<Long> doubtfulWindows = ConcurrentHashMap.newKeySet();
  private final Map<Long, Set<Integer>> openShards = new ConcurrentHashMap<>();
  private final LongAdder misplaced = new LongAdder();

  ReceiptTally(Layout layout, int threads) {
    this.layout = layout;
    for (int i = 0; i < threads; i++) {
      workers.add(new Worker(i));
    }
    workers.forEach(worker -> worker.thread.start());
  }

  @Override
  public void sending(SentBatch batch) {
    open.add(batch);
  }

  @Override
  public void settled(SentBatch batch, Outcome outcome) {
    if (outcome instanceof Outcome.Saved saved) {
      Worker worker = workers.get(Math.floorMod(batch.id().source().hashCode(), workers.size()));
      worker.offer(new Saved(batch, saved.receipt()));
      return;
    }
    if (outcome instanceof Outcome.Unknown || outcome instanceof Outcome.PartlySaved) {
      long newest = layout.windowOf(System.currentTimeMillis());
      for (long window = layout.windowOf(batch.earliestMs()); window <= newest; window++) {
        doubtfulWindows.add(window);
      }
    }
    open.remove(batch);
  }

  /** The shards that a partial result lacks may still take events into its window. */
  void leaveOpen(long window, List<Integer> shards) {
    openShards.put(window, Set.copyOf(shards));
  }

  /**
   * The truth about a window whose result has arrived, or empty if receipts cannot tell it. A batch
   * that is sent from now on cannot be in that result, so only the open ones are waited for.
   */
  Optional<ExactTally> take(long window, long timeoutMs) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    List<SentBatch> awaited = new ArrayList<>(open);
    while (!awaited.isEmpty() && System.nanoTime() < deadline) {
      Thread.sleep(POLL_MS);
      awaited.removeIf(batch -> !open.contains(batch));
    }
    if (!awaited.isEmpty()) {
      doubtfulWindows.add(window);
    }
    ExactTally truth =
        workers.stream()
            .map(worker -> worker.take(window))
            .reduce(ExactTally::addAll)
            .orElseThrow();
    return doubtfulWindows.contains(window) ? Optional.empty() : Optional.of(truth);
  }

  /** Roughly, the memory of the windows that have not been taken. */
  long heldBytes() {
    return workers.stream().mapToLong(Worker::heldBytes).sum();
  }

  /** Events that a receipt put into a window whose result had already arrived without them. */
  long misplaced() {
    return misplaced.sum();
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.thread.interrupt());
  }

  private final class Worker {
    final Thread thread;
    private final BlockingQueue<Saved> queue = new ArrayBlockingQueue<>(QUEUED_BATCHES);
    private final Map<Long, ExactTally> tallies = new HashMap<>();
    private long takenUpTo = Long.MIN_VALUE;

    Worker(int number) {
      thread = new Thread(this::run, THREAD_NAME + "-" + number);
      thread.setDaemon(true);
    }

    /** A full queue holds the clients up, which shows in their latency; the heap stays bounded. */
    void offer(Saved saved) {
      try {
        while (!queue.offer(saved, POLL_MS, TimeUnit.MILLISECONDS)) {
          if (!thread.isAlive()) {
            return;
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    synchronized long heldBytes() {
      return tallies.values().stream().mapToLong(ExactTally::heapBytes).sum();
    }

    synchronized ExactTally take(long window) {
      takenUpTo = window;
      ExactTally tally = tallies.remove(window);
      return tally == null ? new ExactTally() : tally;
    }

    private void run() {
      List<Saved> drained = new ArrayList<>();
      try {
        while (true) {
          Thread.sleep(POLL_MS);
          queue.drainTo(drained);
          for (Saved saved : drained) {
            count(saved.batch.decodeBare(), saved.receipt);
            open.remove(saved.batch);
          }
          drained.clear();
        }
      } catch (InterruptedException closed) {
        Thread.currentThread().interrupt();
      }
    }

    private synchronized void count(Batch batch, Receipt receipt) {
      long own = layout.windowOf(batch.earliestMs());
      if (receipt.redated().isEmpty()
          && own > takenUpTo
          && own == layout.windowOf(batch.latestMs())) {
        tallies.computeIfAbsent(own, first -> new ExactTally()).add(batch);
        return;
      }
      Receipt.@Nullable Redated[] redated = new Receipt.Redated[batch.size()];
      receipt.redated().forEach(event -> redated[event.index()] = event);
      ExactTally tally = null;
      long tallyWindow = 0;
      for (Batch.Cursor event = batch.cursor(); event.next(); ) {
        Receipt.Redated moved = redated[event.index()];
        long window = moved == null ? layout.windowOf(event.timeMs()) : moved.window();
        if (window <= takenUpTo) {
          int shard = layout.shardOf(batch.id().source(), event.merchant());
          boolean wasOpen = openShards.getOrDefault(window, Set.of()).contains(shard);
          misplaced.add(wasOpen || doubtfulWindows.contains(window) ? 0 : 1);
          continue;
        }
        if (tally == null || window != tallyWindow) {
          tally = tallies.computeIfAbsent(window, first -> new ExactTally());
          tallyWindow = window;
        }
        tally.add(batch, event, moved != null);
      }
    }
  }
}
