package dev.magpie.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

  private record Accepted(long atMs, long events) {}

  final SpoolCounts counts;
  private final Settings settings;
  private final SpoolFolder folder;
  private final Outbox outbox;
  private final SpoolBacklog backlog;
  private final ScheduledThreadPoolExecutor thread;
  // The batches that are sent and not answered. Only one that is here gets a copy, under this lock.
  private final Set<SentBatch> inFlight = new LinkedHashSet<>();
  private volatile Runnable wake = () -> {};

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
    backlog = new SpoolBacklog(settings.source(), folder, counts);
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
    thread.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
  }

  void wakeSender() {
    wake.run();
  }

  /** The future fails if the work does, and never completes while the disk hangs. */
  private <T> CompletableFuture<T> submit(Callable<T> work) {
    CompletableFuture<T> done = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            backlog.takeEvicted();
            done.complete(work.call());
          } catch (Throwable failure) {
            warn(failure);
            done.completeExceptionally(failure);
          }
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
      recent.add(new Accepted(nowMs, outbox.accepted()));
      while (nowMs - recent.element().atMs >= UNANSWERED_MS) {
        overdueBelow = recent.remove().events;
      }
      if (nowMs >= writeAtMs && (firstWithoutCopy() < overdueBelow || outbox.isHalfFull())) {
        writeAtMs = nowMs + (copyAll() ? 0 : PAUSE_AFTER_FAILURE_MS);
        wakeSender();
      }
      outbox.evict(copy -> outbox.isHalfFull() || outbox.drafts() > MAX_DRAFTS);
      backlog.takeEvicted();
      if (nowMs >= watchAtMs) {
        watchAtMs = nowMs + WATCH_MS;
        folder.watch(backlog::adopt);
        if (counts.hasBacklog()) {
          wakeSender();
        }
      }
    } catch (Throwable failure) {
      warn(failure);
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
      copy = new DiskCopy(batch.size());
      batch.copy = copy;
    }
    try {
      SpoolFile file = new SpoolFile(Draft.of(batch).toFrame(batch.id()), batch.frame);
      write(copy, file, nameOf(batch, SpoolName.AS_STORED));
    } finally {
      copy.failed = copy.name == null;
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
      write(copy, backlog.fileOf(draft), null);
    } finally {
      copy.failed = copy.name == null;
    }
    return true;
  }

  private void write(DiskCopy copy, SpoolFile file, SpoolName.@Nullable Sent sent)
      throws IOException {
    byte[] bytes = file.toBytes();
    SpoolName name = SpoolName.fresh(copy.events, bytes.length).as(sent);
    folder.checkRoom(name);
    folder.prepare(name, SpoolFolder.NO_SPLIT, bytes);
    // A rename that reports an error may have happened, so the events are no longer memory's alone.
    copy.name = name;
    folder.publish(name, SpoolFolder.NO_SPLIT);
    counts.noteWritten(copy);
  }

  private static SpoolName.Sent nameOf(SentBatch batch, int form) {
    BatchId id = batch.id();
    long stampMs = Batch.headOf(batch.frame).stampMs();
    return new SpoolName.Sent(id.session(), id.sequence(), stampMs, form);
  }

  /** Once this has completed normally, the batch may be sent. */
  CompletableFuture<?> name(SentBatch batch) {
    DiskCopy copy = requireNonNull(batch.copy);
    return submit(
        () -> {
          if (!copy.failed) {
            SpoolName name = copy.name;
            if (name == null) {
              throw new IOException("a file is gone, or the disk is slow");
            }
            SpoolName named = name.as(nameOf(batch, SpoolName.formFor(batch.frame[0])));
            folder.rename(name, named);
            copy.name = named;
            folder.sync();
          }
          return null;
        });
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
  void settle(DiskCopy copy, List<Draft> parts) {
    // They have none if the batch's own write had failed by then.
    List<DiskCopy> copies = parts.stream().flatMap(part -> Stream.ofNullable(part.copy)).toList();
    var unused =
        submit(
            () -> {
              if (copy.name == null) {
                copies.forEach(part -> part.failed = true);
              } else {
                backlog.replace(copy.name, parts, copies);
                copies.stream().filter(part -> !part.failed).forEach(counts::noteWritten);
              }
              return null;
            });
  }

  /** See {@link SpoolBacklog#next}. */
  CompletableFuture<SpoolBacklog.@Nullable Next> nextOfBacklog(long stampMs, int form) {
    return submit(() -> backlog.next(stampMs, form));
  }

  void settleBacklog(SpoolBacklog.Next sent, Outcome outcome) {
    var unused =
        submit(
            () -> {
              backlog.settle(sent, outcome);
              return null;
            });
  }

  /** Writes whatever is unanswered, and ends the thread. */
  void close(Runnable whenClosed) {
    var unused =
        submit(
                () -> {
                  thread.shutdown();
                  copyAll();
                  folder.close();
                  return null;
                })
            .whenComplete((closed, failure) -> whenClosed.run());
  }
}
