package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Changes;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowName;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Backend.Published;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.StreamedBody;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads of published results. None says "not yet" or "latest" from a view that may lag. */
final class ResultReads {
  /** How many results a slow reader may keep in memory. */
  static final int PAGE = 8;

  private static final int CATCH_UP_SECONDS = 5;

  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private record Read(long window, CompletableFuture<List<byte[]>> results) {}

  private final Backend backend;
  private final Executor workers;
  private final long keepAliveMs;
  private volatile @Nullable Read lastSingle;

  ResultReads(Backend backend, Executor workers, long keepAliveMs) {
    this.workers = workers;
    this.backend = backend;
    this.keepAliveMs = keepAliveMs;
  }

  CompletableFuture<Response> latest() {
    return backend
        .published()
        .thenCompose(
            published -> {
              if (published.latest() < published.first()) {
                throw notFound("no window has been published yet");
              }
              return single(published.latest());
            })
        .exceptionallyCompose(ResultReads::unavailableIfGone);
  }

  /** Those of the latest result, so every node gives the same. */
  CompletableFuture<Response> changes() {
    return backend
        .published()
        .thenCompose(
            published ->
                published.latest() < published.first()
                    ? completedFuture(Changes.BEFORE_FIRST_RESULT)
                    : page(published.latest(), published.latest())
                        .thenApplyAsync(page -> WindowResult.changesIn(page.get(0)), workers))
        .thenApply(Response::json)
        .exceptionallyCompose(ResultReads::unavailableIfGone);
  }

  /** A window stays lost for good, but the next one will be the latest. */
  private static CompletableFuture<Response> unavailableIfGone(Throwable failure) {
    return CompletableFuture.failedFuture(
        Loop.cause(failure) instanceof Refusal refusal && refusal.status() == Refusal.EXPIRED
            ? Refusal.unavailable(refusal.detail() + ", and no later one is published yet")
            : failure);
  }

  /** A time ago will name another window soon, so that answer must not be cached. */
  CompletableFuture<Response> window(WindowName name) {
    long window = new WindowParameters(backend).window(name);
    CompletableFuture<Response> result =
        backend.lookForRestored(window).thenCompose(first -> window(window, first));
    return name.form() == WindowName.Form.AGO ? result : result.thenApply(ResultReads::immutable);
  }

  private CompletableFuture<Response> window(long window, long first) {
    Published known = backend.known();
    if (known.first() <= window && window <= known.latest()) {
      return single(window);
    }
    return backend
        .published()
        .thenCompose(
            published -> {
              if (window > published.latest() || published.latest() < published.first()) {
                throw notFound("window " + window + " has not been published yet");
              }
              if (window < published.first()) {
                throw beforeOldest(window, first, published);
              }
              return single(window);
            });
  }

  private static Refusal beforeOldest(long window, long first, Published published) {
    return window < first
        ? notFound("window " + window + " lies before this cluster's first, " + first)
        : Refusal.gone(
            Gone.EXPIRED, "window " + window + " has expired; the oldest is " + published.first());
  }

  CompletableFuture<Response> range(Request request) {
    WindowParameters.Range range = new WindowParameters(backend).openRange(request);
    return backend.lookForRestored(range.from()).thenCompose(looked -> range(range));
  }

  private CompletableFuture<Response> range(WindowParameters.Range range) {
    Published known = backend.known();
    boolean covered = known.first() <= known.latest() && range.to() <= known.latest();
    return (covered ? completedFuture(known) : backend.published())
        .thenApply(
            published ->
                Response.streamed(
                    "application/x-ndjson",
                    new Lines(
                        Math.max(range.from(), published.first()),
                        Math.min(range.to(), published.latest()))));
  }

  CompletableFuture<Response> stream(Request request) {
    // A browser that reconnects repeats its first URL, so the header must win.
    String lastSeen = request.headers().get("Last-Event-ID", "");
    CompletableFuture<Long> start;
    if (!lastSeen.isEmpty()) {
      start = completedFuture(WindowName.clamp(Request.number("Last-Event-ID", lastSeen)) + 1);
    } else if (request.parameter("from") != null) {
      WindowName from = WindowParameters.required(request, "from");
      start = completedFuture(new WindowParameters(backend).window(from));
    } else {
      start = backend.published().thenApply(Published::latest);
    }
    return start
        .thenCompose(window -> backend.lookForRestored(window).thenApply(looked -> window))
        .thenApply(
            window ->
                Response.streamed(
                        "text/event-stream", new EventStream(backend, this, window, keepAliveMs))
                    .with("X-Accel-Buffering", "no")
                    .with("Date", HTTP_DATE.format(Instant.now())))
        .thenApply(this::withTime);
  }

  /** Lets a reader tell that results are overdue without trusting any one clock. */
  private Response withTime(Response stream) {
    OptionalLong timeMs = backend.confirmedTimeMs();
    return timeMs.isEmpty() ? stream : stream.with(Headers.TIME, Long.toString(timeMs.getAsLong()));
  }

  /** Some results from {@code from} on, which must be published. */
  CompletableFuture<List<byte[]>> page(long from, long to) {
    if (from <= backend.known().latest()) {
      return readKnown(from, to);
    }
    CompletableFuture<Void> caughtUp = backend.whenPublished(from);
    return caughtUp
        .copy()
        .orTimeout(CATCH_UP_SECONDS, SECONDS)
        .whenComplete((done, failure) -> caughtUp.cancel(false))
        .thenCompose(done -> readKnown(from, to));
  }

  private CompletableFuture<List<byte[]>> readKnown(long from, long to) {
    if (from < to) {
      return backend.results(from, Math.min(to, from + PAGE - 1));
    }
    // All live readers want the same result at the same moment, and share one read.
    Read read = lastSingle;
    if (read == null || read.window != from || read.results.isCompletedExceptionally()) {
      read = new Read(from, backend.results(from, from));
      lastSingle = read;
    }
    return read.results;
  }

  private CompletableFuture<Response> single(long window) {
    OptionalLong arrivalMs = backend.arrivalMs(window);
    return page(window, window)
        .thenApply(page -> Response.of(200, Response.JSON, page.get(0)))
        .thenApply(
            response ->
                arrivalMs.isEmpty()
                    ? response
                    : response.with(Headers.ARRIVED, Long.toString(arrivalMs.getAsLong())));
  }

  private static Response immutable(Response response) {
    return response.with("Cache-Control", "private, max-age=3600, immutable");
  }

  private static Refusal notFound(String detail) {
    return new Refusal(Refusal.NOT_FOUND, null, detail);
  }

  private final class Lines implements StreamedBody {
    private static final byte[] NEWLINE = {'\n'};

    private final long last;
    private long next;
    private boolean begun;
    // Kept from the measuring, since it may expire before it is sent.
    private @Nullable List<byte[]> firstPage;
    private volatile boolean closed;

    Lines(long first, long last) {
      this.next = first;
      this.last = last;
    }

    @Override
    public CompletableFuture<List<byte[]>> next() {
      return (firstPage == null ? nextPage() : completedFuture(firstPage))
          .thenApply(
              page -> {
                begun = true;
                firstPage = null;
                next += page.size();
                return page.stream().flatMap(json -> Stream.of(json, NEWLINE)).toList();
              });
    }

    /** Until a result was sent, the range is cut further if its beginning has expired meanwhile. */
    private CompletableFuture<List<byte[]>> nextPage() {
      if (next > last) {
        return completedFuture(List.of());
      }
      return completedFuture(next)
          .thenCompose(from -> page(from, last))
          .exceptionallyCompose(
              failure -> {
                long oldest = backend.known().first();
                if (begun || oldest <= next) {
                  return CompletableFuture.failedFuture(failure);
                }
                next = oldest;
                return nextPage();
              });
    }

    /** Results never change, so they can be read once to measure them and again to send them. */
    @Override
    public CompletableFuture<OptionalLong> lengthWithoutChunks() {
      return nextPage()
          .thenCompose(
              page -> {
                firstPage = page;
                CompletableFuture<OptionalLong> length = new CompletableFuture<>();
                measure(next + page.size(), bytesOf(page), length);
                return length;
              });
    }

    private static long bytesOf(List<byte[]> page) {
      return page.stream().mapToLong(json -> json.length + NEWLINE.length).sum();
    }

    private void measure(long from, long bytesBefore, CompletableFuture<OptionalLong> length) {
      if (closed) {
        length.completeExceptionally(Refusal.unavailable("the reader has left"));
      } else if (from > last) {
        length.complete(OptionalLong.of(bytesBefore));
      } else {
        Futures.passFailure(
            completedFuture(from)
                .thenCompose(first -> page(first, last))
                .thenAcceptAsync(
                    page -> measure(from + page.size(), bytesBefore + bytesOf(page), length),
                    workers)
                .exceptionallyCompose(
                    failure -> measureAnewIfExpired(from, failure).thenAccept(length::complete)),
            length);
      }
    }

    /** Nothing has been sent yet, so the range can still be cut further. */
    private CompletableFuture<OptionalLong> measureAnewIfExpired(long window, Throwable failure) {
      long oldest = backend.known().first();
      if (oldest <= window) {
        return CompletableFuture.failedFuture(failure);
      }
      next = oldest;
      return lengthWithoutChunks();
    }

    @Override
    public void close() {
      closed = true;
    }

    @Override
    public byte[] brokenOff(Refusal why) {
      return ("BROKEN OFF at window " + next + ": " + why.detail()).getBytes(UTF_8);
    }

    @Override
    public byte[] brokenOffInPiece(Refusal why) {
      return ("\nBROKEN OFF: " + why.detail()).getBytes(UTF_8);
    }
  }
}
