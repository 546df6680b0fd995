package dev.magpie.server.shard.session;

import static dev.magpie.protocol.Fingerprint.BYTES;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The fingerprints of the batches that a group saved lately. There is one for every export, so they
 * are kept as bare sorted bytes, which a checkpoint only has to copy. Not thread-safe.
 */
public final class Fingerprints {
  /** An OpenTelemetry Collector gives an export up after five minutes, and the SDKs sooner. */
  public static final long REMEMBERED_MS = 6 * 60_000;

  /** A fingerprint in its run, and in a checkpoint. */
  private static final int BYTES_EACH = 2 * BYTES;

  /** What each takes on top of that until its run is closed. */
  private static final int UNSORTED_BYTES = 40 + 32;

  /** What a run takes for each token that has a part in it, beside that token's fingerprints. */
  private static final int SHARE_BYTES = 320;

  private static final int MAX_RUN = 1 << 15;

  /** Fingerprints that were added between the same two seals, end to end, and who pays. */
  private record Run(long seal, byte[] sorted, Map<Account, Long> charges) {
    boolean contains(byte[] fingerprint) {
      int low = 0;
      int high = sorted.length / BYTES;
      while (low < high) {
        int middle = (low + high) >>> 1;
        int at = middle * BYTES;
        int order = Arrays.compare(sorted, at, at + BYTES, fingerprint, 0, BYTES);
        if (order == 0) {
          return true;
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return false;
    }
  }

  private final long forgetAfterSeals;
  private final long maxRun;
  private final Deque<Run> runs = new ArrayDeque<>();
  private final NavigableSet<byte[]> newest = new TreeSet<>(Arrays::compare);
  private Map<Account, Long> newestCharges = new LinkedHashMap<>();
  private long seals;
  private long chargedBytes;

  Fingerprints(long windowMs, long budgetBytes) {
    // The open run is charged to nobody, so it must stay a small part of the budget.
    maxRun = Math.max(1, Math.min(MAX_RUN, budgetBytes / 32 / UNSORTED_BYTES));
    // The first seal may come at once, and be so late that the second does too.
    forgetAfterSeals = (REMEMBERED_MS + windowMs - 1) / windowMs + 2;
  }

  boolean contains(byte[] fingerprint) {
    return newest.contains(fingerprint) || runs.stream().anyMatch(run -> run.contains(fingerprint));
  }

  /** The sum of all accounts' {@link Account#exportBytes}, and the open run's own memory. */
  long bytes() {
    return chargedBytes + (long) UNSORTED_BYTES * newest.size();
  }

  /** Notes one that is not contained. */
  void add(byte[] fingerprint, Account account) {
    newest.add(fingerprint);
    int bytes = BYTES_EACH + (newestCharges.containsKey(account) ? 0 : SHARE_BYTES);
    newestCharges.merge(account, (long) bytes, Long::sum);
    charge(account, bytes);
    if (newest.size() == maxRun) {
      closeRun();
    }
  }

  /** To be called at each seal. */
  void age() {
    closeRun();
    seals++;
    while (!runs.isEmpty() && seals - runs.getFirst().seal >= forgetAfterSeals) {
      runs.removeFirst().charges.forEach((account, bytes) -> charge(account, -bytes));
    }
  }

  void writeTo(Checkpoint checkpoint) {
    closeRun();
    for (Run run : runs) {
      ByteSink out = checkpoint.begin(Checkpoint.Item.FINGERPRINTS);
      out.unsigned(seals - run.seal).sized(run.sorted).unsigned(run.charges.size());
      run.charges.forEach((account, bytes) -> out.text(account.token).unsigned(bytes));
    }
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    Run run = new Run(seals - in.unsigned(), in.sized(), new LinkedHashMap<>(2));
    for (int left = in.count(); left > 0; left--) {
      run.charges.put(accounts.apply(in.text()), in.unsigned());
    }
    run.charges.forEach(this::charge);
    runs.add(run);
  }

  private void charge(Account account, long bytes) {
    account.exportBytes += bytes;
    chargedBytes += bytes;
  }

  private void closeRun() {
    if (!newest.isEmpty()) {
      ByteSink sorted = new ByteSink(newest.size() * BYTES);
      newest.forEach(fingerprint -> sorted.raw(fingerprint, 0, BYTES));
      runs.add(new Run(seals, sorted.toBytes(), newestCharges));
      newest.clear();
      newestCharges = new LinkedHashMap<>(2);
    }
  }
}
