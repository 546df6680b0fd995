package dev.magpie.server.api.port;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.StreamedBody;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hands on a body's large pieces in slices. Whatever is written to a connection is copied for that
 * one reader, whereas the piece itself is shared by all who read it. Thread-safe.
 */
final class SlicedBody implements StreamedBody {
  static final int LARGE_BYTES = 256 << 10;

  private final StreamedBody body;
  private final LargeAnswers room;
  private final String token;
  private LargeAnswers.@Nullable Reading reading;
  private boolean refused;
  private boolean closed;

  SlicedBody(StreamedBody body, LargeAnswers room, String token) {
    this.token = token;
    this.body = body;
    this.room = room;
  }

  @Override
  public synchronized CompletableFuture<List<byte[]>> next() {
    return reading == null || reading.isDone()
        ? body.next().thenApply(this::begin)
        : completedFuture(List.of(reading.nextSlice()));
  }

  private synchronized List<byte[]> begin(List<byte[]> piece) {
    if (closed || piece.stream().mapToLong(part -> part.length).sum() <= LARGE_BYTES) {
      return piece;
    }
    try {
      reading = room.begin(token, piece);
    } catch (Refusal noRoom) {
      refused = true;
      throw noRoom;
    }
    return List.of(reading.nextSlice());
  }

  @Override
  public CompletableFuture<OptionalLong> lengthWithoutChunks() {
    return body.lengthWithoutChunks();
  }

  @Override
  public synchronized byte[] brokenOff(Refusal why) {
    boolean sentAll = !refused && (reading == null || reading.isDone());
    return sentAll ? body.brokenOff(why) : body.brokenOffInPiece(why);
  }

  @Override
  public boolean endless() {
    return body.endless();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (reading != null) {
      reading.end();
    }
    body.close();
  }
}
