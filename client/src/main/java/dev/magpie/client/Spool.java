package dev.magpie.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.client.DiskCopy.State;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The thread that copies a client's unanswered events to disk, one file for each batch, and does
 * all other work on those files in the order in which it was asked. So neither the disk nor a name
 * server can hold the other up.
 *
 * <p>Invariant: while a file says that its events are new, no try can have saved them. They are
 * sent only after the file has been renamed to their batch, and that is synced. A file is new again
 * only once that batch is withdrawn, or if it was never sent.
 *
 * <p>A file is a copy of what is in memory, so a short outage passes as without a spool. Only when
 * memory lets go does it join the {@link SpoolBacklog}.
 */
final class Spool {
  private static final long TICK_MS = 250;
  private static final long WATCH_MS = 1_000;

  /** With a tick, this is the two seconds after which an event without a receipt is written. */
  private static final long UNANSWERED_MS = 1_750;

  private static final long PAUSE_AFTER_FAILURE_MS = 2_000;

  /** Each takes heap beside its events. So many last eight minutes, longer than windows wait. */
  private static final int MAX_DRAFTS = 256;

  /** A piece of work that has taken so long may never end. */
  private static final long STUCK_MS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  private record Accepted(long atMs, long events) {}

  private interface Work {
    void run() throws IOException;
  }

  final SpoolCounts counts;
  private final Settings settings;
  private final SpoolFolder folder;
  private final Outbox outbox;
  private final SpoolBacklog backlog;
  private final SpoolLeftovers leftovers;
  private final ScheduledThreadPoolExecutor thread;
  // The batches that are sent and not answered. Only one that is here gets a copy, under this lock.
  private final Set<SentBatch> inFlight = new LinkedHashSet<>();
  private final NavigableSet<Long> numbersOnDisk = new ConcurrentSkipListSet<>();
  private volatile Runnable wake = () -> {};
  private volatile long flowsUntilMs;
  private volatile long stuckAtMs = NEVER;
  private volatile boolean mayAdoptMore = true;

  // These belong to the thread.
  private final Deque<Accepted> recent = new ArrayDeque<>();
  private long overdueBelow;
  private long writeAtMs;
  private long watchAtMs;

  Spool(Settings settings, SpoolFolder folder, Outbox outbox, SpoolCounts counts) {
    this.settings = settings;
    this.folder = folder;
    this.outbox = outbox;
    this.counts = counts;
    backlog = new SpoolBacklog(settings.source(), folder, outbox, counts);
    leftovers = new SpoolLeftovers(settings.source(), folder, backlog::adopt);
    if (settings.clusterId() != null) {
      folder.learnCluster(settings.clusterId());
    }
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread daemon = new Thread(task, "magpie-spool");
              daemon.setDaemon(true);
              return daemon;
            });
  }

  /** The sender is woken after each piece of work. That must be safe from any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // A tick never throws.
  void start(Runnable wakeSender) {
    wake = wakeSender;
    submit(folder::check);
    thread.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
  }

  /** It must come before any batch is sent. */
  void learnCluster(String id) {
    if (folder.cluster() == null) {
      folder.learnCluster(id);
      submit(this::watch);
    }
  }

  /** While receipts flow, memory is the quickest way to the cluster. */
  void noteFlowsUntil(long timeMs) {
    flowsUntilMs = timeMs;
  }

  boolean isStuck() {
    return EventLoop.nowMs() >= stuckAtMs;
  }

  /** Whether it has yet to look for the files of ended clients, or needs the cluster's id to. */
  boolean mayAdoptMore() {
    return mayAdoptMore;
  }

  void wakeSender() {
    wake.run();
  }

  private void submit(Work work) {
    var unused = call(work);
  }

  private CompletableFuture<?> call(Work work) {
    return ask(
        () -> {
          work.run();
          return null;
        });
  }

  /** The future fails if the work does, and never completes while the disk hangs. */
  private <T> CompletableFuture<T> ask(Callable<T> work) {
    CompletableFuture<T> done = new CompletableFuture<>();
    Runnable task =
        () -> {
          stuckAtMs = EventLoop.nowMs() + STUCK_MS;
          try {
            backlog.takeEvicted();
            done.complete(work.call());
          } catch (Throwable failure) {
            warn(failure);
            done.completeExceptionally(failure);
          }
          stuckAtMs = NEVER;
          wakeSender();
        };
    try {
      thread.execute(task);
    } catch (RejectedExecutionException closed) {
      done.completeExceptionally(closed);
    }
    return done;
  }

  private void warn(Throwable failure) {
    Warnings.SPOOL.warn("{} cannot use its spool: {}", settings.source(), failure.toString());
  }

  private void tick() {
    try {
      long nowMs = EventLoop.nowMs();
      stuckAtMs = nowMs + STUCK_MS;
      recent.add(new Accepted(nowMs, outbox.accepted()));
      while (nowMs - recent.element().atMs >= UNANSWERED_MS) {
        overdueBelow = recent.remove().events;
      }
      boolean flows = nowMs < flowsUntilMs;
      if (nowMs >= writeAtMs
          && (firstWithoutCopy() < overdueBelow || outbox.isFullerThan(flows ? 6 : 4))) {
        writeAtMs = nowMs + (copyAll() ? 0 : PAUSE_AFTER_FAILURE_MS);
        wakeSender();
      }
      outbox.evict(copy -> outbox.isFullerThan(flows ? 7 : 4) || outbox.drafts() > MAX_DRAFTS);
      backlog.takeEvicted();
      if (nowMs >= watchAtMs) {
        watchAtMs = nowMs + WATCH_MS;
        watch();
      }
    } catch (Throwable failure) {
      warn(failure);
    }
    stuckAtMs = NEVER;
  }

  private void watch() throws IOException {
    boolean wasAwaited = mayAdoptMore;
    try {
      folder.tidy();
      leftovers.adopt();
    } finally {
      mayAdoptMore = leftovers.needCluster();
      if (wasAwaited || counts.hasBacklog()) {
        wakeSender();
      }
    }
  }

  private long firstWithoutCopy() {
    long position = outbox.firstWithoutCopy();
    synchronized (inFlight) {
      for (SentBatch batch : inFlight) {
        position = DiskCopy.exists(batch.copy) ? position : Math.min(position, batch.position);
      }
    }
    return position;
  }

  /** Gives a file to all that is unanswered now. False if the disk has failed or is full. */
  private boolean copyAll() throws IOException {
    long end = outbox.accepted();
    boolean wrote = false;
    try {
      // Until neither is left, since a draft may become a batch meanwhile.
      while (copyNextBatch(end) || copyNextDraft(end)) {
        wrote = true;
      }
      return true;
    } catch (IOException failure) {
      warn(failure);
      return false;
    } finally {
      if (wrote) {
        folder.sync();
      }
    }
  }

  private boolean copyNextBatch(long beforePosition) throws IOException {
    SentBatch batch;
    DiskCopy copy;
    synchronized (inFlight) {
      batch =
          inFlight.stream()
              .filter(sent -> sent.position < beforePosition && !DiskCopy.exists(sent.copy))
              .findFirst()
              .orElse(null);
      if (batch == null) {
        return false;
      }
      copy = new DiskCopy(batch.size(), batch.position, State.DRAFTED);
      batch.copy = copy;
    }
    try {
      SpoolFile file = new SpoolFile(Draft.of(batch).toFrame(batch.id()), batch.frame);
      copy.name =
          folder.write(
              copy.events, file.toBytes(), nameOf(batch, SpoolName.AS_STORED), copy::beginPlacing);
    } finally {
      noteName(copy, copy.name);
    }
    return true;
  }

  private boolean copyNextDraft(long beforePosition) throws IOException {
    Draft draft = outbox.beginCopy(beforePosition);
    if (draft == null) {
      return false;
    }
    DiskCopy copy = requireNonNull(draft.copy);
    try {
      byte[] bytes = SpoolFile.of(settings.source(), draft).toBytes();
      copy.name = folder.write(copy.events, bytes, null, copy::beginPlacing);
    } finally {
      noteName(copy, copy.name);
    }
    return true;
  }

  private void noteName(DiskCopy copy, @Nullable SpoolName name) {
    copy.name = name;
    copy.draft = name == null ? copy.draft : null;
    counts.note(copy, name == null ? State.NONE : State.WRITTEN);
  }

  /** Memory still has the events, and sends them unless another process may. */
  private void noteGone(DiskCopy copy) {
    copy.name = null;
    counts.note(copy, folder.isUndisturbed() ? State.NONE : State.TAKEN);
  }

  private static SpoolName.Sent nameOf(SentBatch batch, int form) {
    BatchId id = batch.id();
    long stampMs = Batch.headOf(batch.frame).stampMs();
    return new SpoolName.Sent(id.session(), id.sequence(), stampMs, form);
  }

  /** Once this has completed normally, the batch may be sent. */
  CompletableFuture<?> name(SentBatch batch) {
    DiskCopy copy = requireNonNull(batch.copy);
    return call(
        () -> {
          try {
            if (copy.name != null && counts.isInMemory(copy)) {
              copy.name =
                  folder.rename(copy.name, nameOf(batch, SpoolName.formFor(batch.frame[0])));
              folder.sync();
            }
          } catch (NoSuchFileException gone) {
            noteGone(copy);
          }
          if (copy.name == null && !copy.is(State.NONE)) {
            throw new IOException("another process may have one of its files");
          }
        });
  }

  /** For a batch that was left to its file, which may have been given its number. */
  void unname(long sequence) {
    // Evicted files are made new before any work.
    keepUnsettled(sequence, List.of(), () -> {});
  }

  /** Until the work is done, and for good if another process has the file. */
  private void keepUnsettled(long sequence, List<DiskCopy> successors, Work work) {
    numbersOnDisk.add(sequence);
    submit(
        () -> {
          work.run();
          if (successors.stream().noneMatch(copy -> copy.is(State.TAKEN))) {
            numbersOnDisk.remove(sequence);
          }
        });
  }

  /**
   * The lowest number of a finished batch that a file may still have, or the greatest long. The
   * cluster must be able to tell the next process its fate.
   */
  long firstNumberOnDisk() {
    Long first = numbersOnDisk.ceiling(0L);
    return first == null ? Long.MAX_VALUE : first;
  }

  /** For a session that has ended without calling those settled. */
  void forgetNumbers() {
    numbersOnDisk.clear();
  }

  void noteSent(SentBatch batch) {
    synchronized (inFlight) {
      inFlight.add(batch);
    }
  }

  /** From now on the batch keeps the copy that it has, or gets none. */
  void noteAnswered(SentBatch batch) {
    synchronized (inFlight) {
      inFlight.remove(batch);
    }
  }

  /** For a batch of the live session. Its file gives way to those of the parts that go again. */
  void settle(long sequence, DiskCopy whole, List<Draft> parts) {
    // They have none if the batch's own write had failed by then.
    List<DiskCopy> copies = parts.stream().flatMap(part -> Stream.ofNullable(part.copy)).toList();
    keepUnsettled(
        sequence,
        copies,
        () -> {
          try {
            List<@Nullable SpoolName> names =
                whole.name == null ? null : folder.settle(whole.name, parts);
            for (int i = 0; i < copies.size(); i++) {
              noteName(copies.get(i), names == null ? null : names.get(i));
            }
          } catch (NoSuchFileException gone) {
            copies.forEach(this::noteGone);
          }
        });
  }

  /** See {@link SpoolBacklog#next}. */
  CompletableFuture<SpoolBacklog.@Nullable Next> nextOfBacklog(long stampMs, int form) {
    return ask(() -> backlog.next(stampMs, form));
  }

  void settleBacklog(SpoolBacklog.Next sent, Outcome outcome) {
    submit(() -> backlog.settle(sent, outcome));
  }

  /** Writes whatever is unanswered, and ends the thread. */
  CompletableFuture<?> close() {
    return call(
        () -> {
          thread.shutdown();
          try {
            copyAll();
            folder.tidy();
          } finally {
            folder.release();
          }
        });
  }
}
