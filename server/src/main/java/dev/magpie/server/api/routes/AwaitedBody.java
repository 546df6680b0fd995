package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.StreamedBody;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A body of one piece that is still being worked out. The work stops if its reader leaves. */
public final class AwaitedBody implements StreamedBody {
  private final CompletableFuture<byte[]> bytes;
  private final Runnable stop;
  private boolean given;

  AwaitedBody(CompletableFuture<byte[]> bytes, Runnable stop) {
    this.bytes = bytes;
    this.stop = stop;
  }

  /** One that is at hand. */
  public static StreamedBody of(byte[] bytes) {
    return new AwaitedBody(completedFuture(bytes), () -> {});
  }

  @Override
  public CompletableFuture<List<byte[]>> next() {
    if (given) {
      return completedFuture(List.of());
    }
    given = true;
    return bytes.thenApply(List::of);
  }

  @Override
  public CompletableFuture<OptionalLong> lengthWithoutChunks() {
    return bytes.thenApply(whole -> OptionalLong.of(whole.length));
  }

  @Override
  public byte[] brokenOff(Refusal why) {
    return END;
  }

  @Override
  public void close() {
    stop.run();
  }
}
