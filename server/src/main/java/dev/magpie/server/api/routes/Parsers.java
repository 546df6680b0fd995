package dev.magpie.server.api.routes;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.FairBudget;
import dev.magpie.server.api.FairBudget.Caller;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.runtime.HeapShares;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that inflate and parse senders' bodies. A small body can be dear, and its sender can
 * hang up and send another. So few may wait, none for long, and no reader waits behind them. A body
 * goes ahead of those whose callers had more waiting.
 */
final class Parsers {
  private record Job(long turn, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  /** Larger bodies are parsed here, since the event loops also carry the nodes' pings. */
  private static final int INLINE_BYTES = 64 << 10;

  private static final int PREVIEW_BYTES = 1024;

  private final ThreadPoolExecutor threads;
  private final FairBudget places;
  private final Pacer pacer;
  private final long patienceNanos;

  Parsers(Limits limits, Pacer pacer) {
    int count =
        Math.min(HeapShares.ofThisProcess().parsers(), Runtime.getRuntime().availableProcessors());
    int placeCount = count + Math.max(16, limits.connections() / 8);
    places = new FairBudget(placeCount, 7);
    this.pacer = pacer;
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            10,
            SECONDS,
            new PriorityBlockingQueue<>(16, Comparator.comparingLong(job -> ((Job) job).turn)),
            new DefaultThreadFactory("magpie-parse", true));
    // So that there is nothing to close.
    threads.allowCoreThreadTimeOut(true);
    patienceNanos = MILLISECONDS.toNanos(limits.patienceMs() / 12);
  }

  /** Parses a batch in JSON, at the pace at which the action answers its sender. */
  <T> CompletableFuture<T> withBatch(
      Request request, Function<Batch, CompletableFuture<T>> action) {
    Function<byte[], CompletableFuture<T>> work = content -> action.apply(BatchJson.parse(content));
    int bytes = request.body().length;
    if (!request.gzipped() && bytes <= INLINE_BYTES) {
      return paced(request, SourceFinder.find(request.body()), bytes, request.body(), work);
    }
    String source = SourceFinder.find(request.start(PREVIEW_BYTES));
    return source != null
        ? paced(request, source, request.gzipped() ? Pacer.FULL_BYTES : bytes, null, work)
        : pacedBySource(request, SourceFinder::find, work);
  }

  /**
   * Hands the content to the work on one of these threads. Its source is looked for first, which
   * must be cheap, and it waits for that source's turn. Those without one share theirs.
   */
  <T> CompletableFuture<T> pacedBySource(
      Request request,
      Function<byte[], @Nullable String> finder,
      Function<byte[], CompletableFuture<T>> work) {
    return run(
            request,
            () -> {
              byte[] content = request.content();
              return paced(request, finder.apply(content), content.length, content, work);
            })
        .thenCompose(Function.identity());
  }

  /**
   * @param atHand the content, if this thread may work on it. It is not kept while the body waits
   */
  private <T> CompletableFuture<T> paced(
      Request request,
      @Nullable String source,
      int bytes,
      byte @Nullable [] atHand,
      Function<byte[], CompletableFuture<T>> work) {
    Caller caller = Caller.of(request.grant().token(), request.caller());
    CompletableFuture<Pacer.Turn> begun =
        pacer.await(caller, requireNonNullElse(source, ""), bytes, request.body().length);
    if (atHand != null && begun.isDone()) {
      return begun.thenCompose(turn -> during(turn, () -> work.apply(atHand)));
    }
    // They have places of their own, or a flood of bodies whose source is still sought could keep
    // them all out.
    Caller paced = new Caller(caller.token(), caller.host() + " paced");
    return begun.thenCompose(
        turn ->
            during(
                turn,
                () ->
                    run(paced, () -> work.apply(contentOf(request, turn)))
                        .thenCompose(Function.identity())));
  }

  private static <T> CompletableFuture<T> during(
      Pacer.Turn turn, Supplier<CompletableFuture<T>> work) {
    return completedFuture(turn)
        .thenCompose(same -> work.get())
        .whenComplete((answer, failure) -> turn.answered(failure));
  }

  private static byte[] contentOf(Request request, Pacer.Turn turn) {
    byte[] content = request.content();
    turn.weigh(content.length);
    return content;
  }

  /** Throws a {@link Refusal}, or fails with one, if there is too much to parse. */
  <T> CompletableFuture<T> run(Request request, Supplier<T> parse) {
    return run(Caller.of(request.grant().token(), request.caller()), parse);
  }

  private <T> CompletableFuture<T> run(Caller caller, Supplier<T> parse) {
    if (!places.tryTake(caller, 0, 1)) {
      throw busy();
    }
    long queuedNanos = System.nanoTime();
    // Time is a part of the turn, so that no body is passed over for ever.
    long turn = queuedNanos + Math.min(16, places.turnOf(caller)) * (patienceNanos / 8);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            if (System.nanoTime() - queuedNanos > patienceNanos) {
              throw busy();
            }
            return parse.get();
          } finally {
            places.giveBack(caller, 1);
          }
        },
        work -> threads.execute(new Job(turn, work)));
  }

  private static Refusal busy() {
    return Refusal.overloaded("this node has too much to parse");
  }
}
