package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Backend.Published;
import dev.magpie.server.api.http.StreamedBody;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One reader's server-sent events: one for every window from some window on, with the window as its
 * id. It holds the result, or says that the result is lost.
 */
final class EventStream implements StreamedBody {
  private static final byte[] OPENING = "retry: 1000\n\n".getBytes(UTF_8);
  private static final byte[] KEEP_ALIVE = ": waiting\n\n".getBytes(UTF_8);
  private static final byte[] EVENT_END = "\n\n".getBytes(UTF_8);

  private final Backend backend;
  private final ResultReads results;
  private final long keepAliveMs;
  private CompletableFuture<Void> waiting = new CompletableFuture<>();
  private long next;
  private boolean opened;
  private boolean sentAny;

  EventStream(Backend backend, ResultReads results, long first, long keepAliveMs) {
    this.backend = backend;
    this.results = results;
    this.next = first;
    this.keepAliveMs = keepAliveMs;
  }

  @Override
  public CompletableFuture<List<byte[]>> next() {
    Published known = backend.known();
    if (!opened) {
      opened = true;
      return completedFuture(List.of(OPENING));
    }
    if (canSend(known)) {
      return send(known);
    }
    CompletableFuture<Void> published = backend.whenPublished(Math.max(next, known.latest() + 1));
    waiting = published;
    return published
        .thenApply(done -> true)
        .completeOnTimeout(false, keepAliveMs, MILLISECONDS)
        .thenCompose(
            woken -> {
              published.cancel(false);
              Published now = backend.known();
              return canSend(now) ? send(now) : completedFuture(List.of(KEEP_ALIVE));
            });
  }

  private boolean canSend(Published known) {
    return Math.max(next, known.first()) <= known.latest();
  }

  private CompletableFuture<List<byte[]>> send(Published known) {
    if (next < known.first()) {
      if (sentAny) {
        throw Refusal.gone(Gone.EXPIRED, "window " + next + " has expired");
      }
      next = known.first();
    }
    sentAny = true;
    return completedFuture(next)
        .thenCompose(window -> results.page(window, known.latest()))
        .thenApply(this::encode)
        .exceptionally(this::passIfLost);
  }

  /** A window that is gone although it has not expired was given up, and will never be readable. */
  private List<byte[]> passIfLost(Throwable failure) {
    if (!(Loop.cause(failure) instanceof Refusal refusal)
        || refusal.status() != Refusal.EXPIRED
        || next < backend.known().first()) {
      throw new CompletionException(Loop.cause(failure));
    }
    long lost = next++;
    return List.of(
        ("event: lost\nid: " + lost + "\ndata: {\"lost_window\":" + lost + "}\n\n")
            .getBytes(UTF_8));
  }

  private List<byte[]> encode(List<byte[]> page) {
    List<byte[]> events = new ArrayList<>();
    for (byte[] json : page) {
      events.add(("id: " + next + "\ndata: ").getBytes(UTF_8));
      events.add(json);
      events.add(EVENT_END);
      next++;
    }
    // A comment, which lets the dashboard warn without asking for the status.
    String disagreement = backend.timeDisagreement();
    if (disagreement != null) {
      events.add((": time: " + disagreement + "\n\n").getBytes(UTF_8));
    }
    return events;
  }

  @Override
  public byte[] brokenOff(Refusal why) {
    return (": " + why.detail().replaceAll("\\R", " ") + "\n").getBytes(UTF_8);
  }

  /** It has no end, and a reader drops an event that is not whole. */
  @Override
  public CompletableFuture<OptionalLong> lengthWithoutChunks() {
    return completedFuture(OptionalLong.empty());
  }

  @Override
  public boolean endless() {
    return true;
  }

  @Override
  public void close() {
    waiting.cancel(false);
  }
}
