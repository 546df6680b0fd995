package dev.magpie.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Exports some groups side by side. They take turns by the file, so that they advance evenly. */
public final class Exporter {
  /** It is called from several threads. */
  public interface Listener {
    void listed(Manifest manifest);

    void failed(String what, Throwable failure);
  }

  /**
   * How far this run has come.
   *
   * @param latest the newest window that is known to be published
   * @param unheardMs how long ago the cluster last told that
   * @param next the first window that some group has yet to export
   * @param missingWindows each counts once for every group that lacks it
   */
  public record Progress(
      long latest,
      long unheardMs,
      long next,
      long files,
      long events,
      long bytes,
      long missingWindows) {
    public long windowsBehind() {
      return Math.max(0, latest + 1 - next);
    }

    /** It must assume that a cluster which it cannot reach goes on publishing. */
    public long lagMs(Layout layout) {
      return windowsBehind() * layout.windowMs() + unheardMs;
    }
  }

  /** As the last window, it has the export go on for ever, through every failure. */
  public static final long NO_END = Long.MAX_VALUE;

  /** A node serves only a few replays. */
  private static final int MAX_THREADS = 4;

  /** For a row group and a batch, whatever their labels. Windows and files lie on disk. */
  private static final long HEAP_BYTES_PER_THREAD = 120 << 20;

  private static final int TRIES = 5;
  private static final long PAUSE_MS = 1000;

  private final Archive.Origin origin;
  private final Source source;
  private final Listener listener;
  private final List<GroupExport> groups = new ArrayList<>();
  private final AtomicLong latest;
  private final AtomicLong files = new AtomicLong();
  private final AtomicLong events = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong missingWindows = new AtomicLong();
  private volatile long heardNanos = System.nanoTime();

  /** A file ends at each multiple of {@code everyMs}, at the latest. */
  public Exporter(
      Archive archive, Source source, List<Integer> groups, long everyMs, Listener listener)
      throws IOException, InterruptedException {
    origin = archive.origin();
    this.source = source;
    this.listener = listener;
    latest = new AtomicLong(source.latest());
    for (int group : groups) {
      this.groups.add(new GroupExport(archive, source, group, everyMs));
    }
  }

  public Progress progress() {
    long next = groups.stream().mapToLong(GroupExport::next).min().orElseThrow();
    return new Progress(
        latest.get(),
        NANOSECONDS.toMillis(System.nanoTime() - heardNanos),
        next,
        files.get(),
        events.get(),
        bytes.get(),
        missingWindows.get());
  }

  /**
   * Returns once every group is exported up to this window. If one keeps failing, the others still
   * finish first.
   */
  public void run(long last, Consumer<Progress> eachSecond)
      throws ExecutionException, InterruptedException {
    // A thread waits for its replay for much of the time.
    int count = Math.min(MAX_THREADS, 2 * Runtime.getRuntime().availableProcessors());
    long room = Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD);
    ScheduledExecutorService threads =
        Executors.newScheduledThreadPool((int) Math.min(count, room));
    // Apart, so that the lag grows even while every group waits for the store.
    ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor();
    CompletableFuture<Void> outcome = new CompletableFuture<>();
    try {
      watcher.scheduleWithFixedDelay(
          () -> watch(eachSecond, outcome), PAUSE_MS, PAUSE_MS, MILLISECONDS);
      List<Turns> all = groups.stream().map(it -> new Turns(it, last, threads, outcome)).toList();
      all.forEach(threads::execute);
      CompletableFuture.allOf(all.stream().map(it -> it.done).toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (none, failure) -> {
                if (failure == null) {
                  outcome.complete(null);
                } else {
                  outcome.completeExceptionally(failure);
                }
              });
      outcome.get();
    } finally {
      threads.shutdownNow();
      watcher.shutdownNow();
    }
  }

  private void watch(Consumer<Progress> eachSecond, CompletableFuture<Void> outcome) {
    try {
      eachSecond.accept(progress());
      latest.accumulateAndGet(source.latest(), Math::max);
      heardNanos = System.nanoTime();
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      listener.failed("the cluster", failure);
    } catch (InterruptedException | Error fatal) {
      outcome.completeExceptionally(fatal);
    }
  }

  private final class Turns implements Runnable {
    final CompletableFuture<Void> done = new CompletableFuture<>();
    private final GroupExport export;
    private final long last;
    private final ScheduledExecutorService threads;
    private final CompletableFuture<Void> outcome;
    private int failures;

    Turns(
        GroupExport export,
        long last,
        ScheduledExecutorService threads,
        CompletableFuture<Void> outcome) {
      this.export = export;
      this.last = last;
      this.threads = threads;
      this.outcome = outcome;
    }

    @Override
    public void run() {
      try {
        boolean advanced = step();
        if (export.next() > last) {
          done.complete(null);
        } else if (!done.isDone()) {
          threads.schedule(this, advanced ? 0 : PAUSE_MS, MILLISECONDS);
        }
      } catch (InterruptedException | RuntimeException | Error fatal) {
        outcome.completeExceptionally(fatal);
      }
    }

    private boolean step() throws InterruptedException {
      try {
        // A turn of its own, so that the lag is known before any group's first file is done.
        if (export.resume()) {
          return true;
        }
        Optional<Manifest> manifest = export.step(latest.get(), last);
        failures = 0;
        manifest.ifPresent(Exporter.this::count);
        return manifest.isPresent();
      } catch (IOException | RuntimeException | OutOfMemoryError failure) {
        listener.failed("group " + export.group(), failure);
        if (last != NO_END && ++failures == TRIES) {
          done.completeExceptionally(failure);
        }
        return false;
      }
    }
  }

  private void count(Manifest manifest) {
    files.incrementAndGet();
    events.addAndGet(manifest.contents().events());
    bytes.addAndGet(manifest.bytes());
    missingWindows.addAndGet(origin.missingWindowsIn(manifest.contents()));
    listener.listed(manifest);
  }
}
