package dev.magpie.server.group.window;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.server.contracts.runtime.FairShare;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * Gives each sender a {@link FairShare} of the memory of a group's open windows. Not thread-safe.
 *
 * <p>A batch's charge says little about its sender: ordinary events really add a fiftieth of it,
 * and hostile ones all. So what senders hold is estimated from a sample of their events. No bound
 * depends on the estimate, only who is refused first.
 *
 * <p>Memory comes back only at a seal, and a flood would always be the first to take it. So each
 * token is also kept half as much again as it had in the last window up to an equal part, or a
 * whole equal part if it was refused.
 */
public final class WindowShares {
  /** A source's entry in two shares, with the longest name. */
  private static final int SOURCE_BYTES = 440;

  /** Each may cost a search of a table that has left the cache. */
  private static final int EVENTS_OF_A_LOOK = 16;

  /** A look at a small batch stands for an event for each so many bytes of the allowance. */
  private static final int BYTES_PER_SAMPLED_EVENT = 64 << 10;

  private final LongSupplier allowance;
  private final SplittableRandom dice = new SplittableRandom(0);
  // Invariant: the sum of those in byWindow.
  private final FairShare open = newShare();
  private final NavigableMap<Long, FairShare> byWindow = new TreeMap<>();
  private final Set<String> refused = new HashSet<>();
  private final Map<String, Long> keptFor = new HashMap<>();
  private int entries;
  // The estimates leave out what a window needs in any case, which is borne in proportion. This is
  // what they were last multiplied by since the seal.
  private double scale = 1;

  public WindowShares(LongSupplier allowance) {
    this.allowance = allowance;
  }

  /** A token that is alone leaves an eighth of the allowance, and a source about a third. */
  private static FairShare newShare() {
    return new FairShare(7, 3);
  }

  /** {@code sealedBytes} is about to be free, and counts towards what is kept for other tokens. */
  public boolean allows(Batch batch, long bytes, long free, long openBytes, long sealedBytes) {
    String token = batch.retryInfo().token();
    scale = (double) openBytes / Math.max(1, open.total());
    // A token that is new makes the equal parts smaller.
    int tokens = keptFor.size() + (keptFor.containsKey(token) ? 0 : 1);
    long kept = 0;
    for (Map.Entry<String, Long> other : keptFor.entrySet()) {
      if (!other.getKey().equals(token)) {
        long due = other.getValue() * keptFor.size() / tokens;
        kept += Math.max(0, due - (long) (scale * open.heldBy(other.getKey())));
      }
    }
    return open.allows(token, batch.id().source(), bytes, free - Math.max(0, kept - sealedBytes));
  }

  /** Notes a batch that is about to be recorded. */
  public void expect(Batch batch, WindowRecorder recorder, int newRegions) {
    recorder.showTo(this);
    add(batch, recorder.window(), (long) WindowCharge.REGION_BYTES * newRegions);
  }

  /** Looks at some events of some batches, given what each event would add to the window. */
  void sample(BatchView batch, long window, IntUnaryOperator likelyBytes) {
    int size = batch.events.size();
    long batchStep = 1 + allowance.getAsLong() / BYTES_PER_SAMPLED_EVENT / size;
    if (dice.nextLong(batchStep) == 0) {
      int step = Math.max(EVENTS_OF_A_LOOK, size / EVENTS_OF_A_LOOK);
      long bytes = 0;
      for (int event = dice.nextInt(step); event < size; event += step) {
        bytes += batch.counts(event) ? likelyBytes.applyAsInt(event) : 0;
      }
      add(batch.logged.head(), window, batchStep * step * bytes);
    }
  }

  private void add(BatchHead batch, long window, long bytes) {
    if (bytes > 0) {
      String token = batch.retryInfo().token();
      FairShare inWindow = byWindow.computeIfAbsent(window, first -> newShare());
      entries -= inWindow.sourceCount();
      inWindow.add(token, batch.id().source(), bytes);
      entries += inWindow.sourceCount();
      open.add(token, batch.id().source(), bytes);
    }
  }

  public void noteRefusal(Batch batch) {
    refused.add(batch.retryInfo().token());
  }

  public void sealBelow(long window) {
    long allowance = this.allowance.getAsLong();
    FairShare last = newShare();
    while (!byWindow.isEmpty() && byWindow.firstKey() < window) {
      last = byWindow.pollFirstEntry().getValue();
      open.removeAll(last);
      entries -= last.sourceCount();
    }
    Set<String> tokens = new HashSet<>(refused);
    last.tokens().forEach(tokens::add);
    keptFor.clear();
    for (String token : tokens) {
      long wanted =
          refused.contains(token) ? allowance : (long) (scale * last.heldBy(token) * 3 / 2);
      keptFor.put(token, Math.min(wanted, allowance / tokens.size()));
    }
    refused.clear();
    scale = 1;
  }

  public long heapBytes() {
    return (long) SOURCE_BYTES * entries;
  }
}
