package dev.magpie.server.api.port;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.StreamedBody;
import dev.magpie.server.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Hands on a body's large pieces in slices. Whatever is written to a connection is copied for that
 * one reader, whereas the piece itself is shared by all who read it. Thread-safe.
 */
final class SlicedBody implements StreamedBody {
  static final int LARGE_BYTES = 256 << 10;

  private static final int SLICE_BYTES = 64 << 10;

  /** Smaller parts are the lines around the results, which are not worth counting. */
  private static final int COUNTED_BYTES = 256;

  private final StreamedBody body;
  private final LargeAnswers room;
  private final long patienceMs;
  // What is left of the large piece, how much of its first part has gone, and what it has of the
  // room.
  private final Queue<byte[]> unsent = new ArrayDeque<>();
  private int offset;
  private List<byte[]> held = List.of();
  private long heldSinceNanos;
  private boolean closed;

  /** A reader has {@code patienceMs} for each large piece. */
  SlicedBody(StreamedBody body, LargeAnswers room, long patienceMs) {
    this.body = body;
    this.room = room;
    this.patienceMs = patienceMs;
  }

  /** A body of one piece. */
  static StreamedBody of(byte[] bytes) {
    Queue<byte[]> left = new ArrayDeque<>(List.of(bytes));
    return new StreamedBody() {
      @Override
      public CompletableFuture<List<byte[]>> next() {
        return completedFuture(left.isEmpty() ? List.of() : List.of(left.remove()));
      }

      @Override
      public byte[] brokenOff(Refusal why) {
        return END;
      }
    };
  }

  @Override
  public synchronized CompletableFuture<List<byte[]>> next() {
    if (unsent.isEmpty()) {
      return body.next().thenApply(this::begin);
    }
    if (Futures.millisSince(heldSinceNanos) > patienceMs) {
      throw Refusal.overloaded("the reader is too slow");
    }
    return completedFuture(slice());
  }

  private synchronized List<byte[]> begin(List<byte[]> piece) {
    if (closed || piece.stream().mapToLong(part -> part.length).sum() <= LARGE_BYTES) {
      return piece;
    }
    List<byte[]> counted = piece.stream().filter(part -> part.length > COUNTED_BYTES).toList();
    if (!room.tryHold(counted)) {
      throw Refusal.overloaded("too many large answers wait for their readers");
    }
    held = counted;
    heldSinceNanos = System.nanoTime();
    unsent.addAll(piece);
    return slice();
  }

  private List<byte[]> slice() {
    byte[] part = unsent.element();
    byte[] slice = Arrays.copyOfRange(part, offset, Math.min(part.length, offset + SLICE_BYTES));
    offset += slice.length;
    if (offset == part.length) {
      offset = 0;
      unsent.remove();
    }
    if (unsent.isEmpty()) {
      letGo();
    }
    return List.of(slice);
  }

  private void letGo() {
    unsent.clear();
    room.release(held);
    held = List.of();
  }

  @Override
  public CompletableFuture<OptionalLong> lengthWithoutChunks() {
    return body.lengthWithoutChunks();
  }

  /** The body's mark belongs between two pieces. Half a piece needs none. */
  @Override
  public synchronized byte[] brokenOff(Refusal why) {
    return unsent.isEmpty() ? body.brokenOff(why) : END;
  }

  @Override
  public boolean endless() {
    return body.endless();
  }

  @Override
  public synchronized void close() {
    closed = true;
    letGo();
    body.close();
  }
}
