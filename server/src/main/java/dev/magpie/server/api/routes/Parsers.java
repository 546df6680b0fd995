package dev.magpie.server.api.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.Quota;
import dev.magpie.server.api.Quota.Caller;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.Credits;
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
  /** Parses a body and saves it, after it has made the credit cover what it has parsed. */
  interface Work<T> {
    CompletableFuture<T> on(byte[] content, Credit credit);
  }

  private record Job(long turn, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  /** Larger bodies are parsed here, since the event loops also carry the nodes' pings. */
  private static final int INLINE_BYTES = 64 << 10;

  private final ThreadPoolExecutor threads;
  private final Quota places;
  private final Supplier<Credits> credits;
  private final long patienceMs;
  private final long patienceNanos;

  Parsers(Limits limits, Supplier<Credits> credits) {
    int count =
        Math.min(HeapShares.ofThisProcess().parsers(), Runtime.getRuntime().availableProcessors());
    int placeCount = count + Math.max(16, limits.connections() / 8);
    places = Quota.perHost(placeCount, 7);
    this.credits = credits;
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
    patienceMs = limits.creditPatienceMs();
    patienceNanos = MILLISECONDS.toNanos(patienceMs);
  }

  /** Hands on a batch in JSON once it has credit, which it keeps until the work has answered. */
  <T> CompletableFuture<T> withBatch(Request request, Work<T> work) {
    byte[] body = request.body();
    byte[] atHand = !request.gzipped() && body.length <= INLINE_BYTES ? body : null;
    if (request.credit() != null) {
      return whenGranted(request, request.credit(), atHand, work);
    }
    Claim claim =
        atHand != null
            ? JsonClaims.ofContent(request, atHand)
            : JsonClaims.ofStart(request, body.length);
    return claim != null
        ? whenGranted(request, ask(request, claim), atHand, work)
        : withContent(request, content -> JsonClaims.ofContent(request, content), work);
  }

  /**
   * Hands the content to the work on one of these threads, once it has credit. It is skimmed for
   * its claim first, which must be cheap.
   */
  <T> CompletableFuture<T> withContent(
      Request request, Function<byte[], Claim> skim, Work<T> work) {
    return runBeforeCredit(
            request,
            () -> {
              byte[] content = request.content();
              return whenGranted(request, ask(request, skim.apply(content)), content, work);
            })
        .thenCompose(Function.identity());
  }

  /** Throws a {@link Refusal} if the request's token is over its rate. */
  void checkRate(Request request) {
    try {
      request.grant().checkRate();
    } catch (Refusal refusal) {
      noteUnread(request, refusal);
      throw refusal;
    }
  }

  /** Like {@link #run}, for a request with events that has not asked for credit yet. */
  private <T> CompletableFuture<T> runBeforeCredit(Request request, Supplier<T> skim) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(same -> run(request, skim))
        .whenComplete(
            (value, failure) -> {
              if (failure != null) {
                noteUnread(request, failure);
              }
            });
  }

  private void noteUnread(Request request, Throwable failure) {
    credits.get().noteUnread(request.grant().token(), request.body().length, failure);
  }

  private Credit ask(Request request, Claim claim) {
    return credits.get().ask(claim, request.body().length, patienceMs);
  }

  /**
   * @param atHand the content, if this thread may work on it. It is not kept while the body waits
   */
  private <T> CompletableFuture<T> whenGranted(
      Request request, Credit credit, byte @Nullable [] atHand, Work<T> work) {
    CompletableFuture<T> answer;
    if (atHand != null && credit.granted().isDone()) {
      answer = credit.granted().thenCompose(same -> work.on(atHand, credit));
    } else {
      // They have places of their own, or a flood of bodies whose source is still sought could
      // keep them all out.
      Caller caller = Caller.of(request.grant().token(), request.caller());
      Caller credited = new Caller(caller.token(), caller.host() + " with credit");
      answer =
          credit
              .granted()
              .thenCompose(same -> run(credited, () -> work.on(contentOf(request, credit), credit)))
              .thenCompose(Function.identity());
    }
    return answer.whenComplete((value, failure) -> credit.answered(failure));
  }

  private static byte[] contentOf(Request request, Credit credit) {
    byte[] content = request.content();
    credit.resize(content.length);
    return content;
  }

  /** Throws a {@link Refusal}, or fails with one, if there is too much to parse. */
  <T> CompletableFuture<T> run(Request request, Supplier<T> parse) {
    return run(Caller.of(request.grant().token(), request.caller()), parse);
  }

  private <T> CompletableFuture<T> run(Caller caller, Supplier<T> parse) {
    if (!places.tryTake(caller, 1)) {
      throw busy();
    }
    // Time is a part of the turn, so that no body is passed over for ever.
    long turn = System.nanoTime() + Math.min(16, places.turnOf(caller)) * (patienceNanos / 8);
    CompletableFuture<Boolean> taken = new CompletableFuture<>();
    CompletableFuture<Boolean> inTime = new CompletableFuture<>();
    CompletableFuture<T> parsed =
        inTime.thenApply(
            mayParse -> {
              try {
                if (!mayParse) {
                  throw busy();
                }
                return parse.get();
              } finally {
                places.giveBack(caller, 1);
              }
            });
    // A thread or the timer takes the job, whichever is first. Only a thread may parse.
    Job job = new Job(turn, () -> inTime.complete(taken.complete(true)));
    threads.execute(job);
    taken
        .orTimeout(patienceMs, MILLISECONDS)
        .exceptionally(
            timeout -> {
              threads.remove(job);
              return inTime.complete(false);
            });
    return parsed;
  }

  private static Refusal busy() {
    return Refusal.overloaded("this node has too much to parse");
  }
}
