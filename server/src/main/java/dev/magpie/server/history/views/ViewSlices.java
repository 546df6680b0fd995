package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.history.views.ViewFold.Gather;
import dev.magpie.server.history.views.ViewFold.Gathered;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Carries a large reply of the fold in slices, one at a time. So it arrives however slow the link
 * is, and receipts and objectives on the same connection wait for one slice at most.
 */
final class ViewSlices {
  private static final int SLICE_BYTES = 128 << 10;
  private static final long SLICE_TIMEOUT_MS = 10_000;

  /** Names the summaries of which a reply has only the start. They end with that checksum. */
  record Whole(int bytes, int checksum) {
    static Whole of(byte[] summaries) {
      int length = summaries.length;
      return new Whole(length, ByteBuffer.wrap(summaries).getInt(length - Integer.BYTES));
    }
  }

  @Peers.Named("views.slice")
  record AskSlice(Whole of, int offset) implements Peers.BulkyRequest<Slice> {}

  @SuppressWarnings("ArrayRecordComponent")
  record Slice(byte[] bytes) {}

  private ViewSlices() {}

  static Gathered startOf(Gathered reply, Context context) {
    byte[] all = reply.summaries();
    return all.length <= SLICE_BYTES || context.format() < Version.VIEW_LANES_SINCE
        ? reply
        : reply.with(sliceOf(all, 0), Whole.of(all));
  }

  /** From one of the replies that this node still has. */
  static Slice answer(AskSlice ask, Stream<Gathered> kept) {
    return kept.map(Gathered::summaries)
        .filter(all -> Whole.of(all).equals(ask.of))
        .findAny()
        .map(all -> new Slice(sliceOf(all, ask.offset)))
        .orElseThrow(() -> Refusal.unavailable("that fold is no longer kept"));
  }

  private static byte[] sliceOf(byte[] all, int offset) {
    return Arrays.copyOfRange(all, offset, Math.min(all.length, offset + SLICE_BYTES));
  }

  /** The whole reply. The time is for its start. */
  static CompletableFuture<Gathered> fetch(
      Peers peers, String address, Gather ask, long timeoutMs) {
    return peers
        .ask(address, ask, timeoutMs)
        .thenCompose(
            first -> {
              Whole whole = first.whole();
              if (whole == null) {
                return completedFuture(first);
              }
              byte[] all = Arrays.copyOf(first.summaries(), whole.bytes);
              return fill(peers, address, whole, all, first.summaries().length)
                  .thenApply(done -> first.with(all, null));
            });
  }

  private static CompletableFuture<Void> fill(
      Peers peers, String address, Whole whole, byte[] all, int offset) {
    if (offset == all.length) {
      return completedFuture(null);
    }
    return peers
        .ask(address, new AskSlice(whole, offset), SLICE_TIMEOUT_MS)
        .thenCompose(
            next -> {
              System.arraycopy(next.bytes, 0, all, offset, next.bytes.length);
              return fill(peers, address, whole, all, offset + next.bytes.length);
            });
  }
}
