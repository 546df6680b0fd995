package dev.magpie.server.shard.session;

import static dev.magpie.protocol.Fingerprint.BYTES;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The fingerprints of the batches that a group saved lately. There is one for every export, so they
 * are kept as bare sorted bytes, which a checkpoint only has to copy. Those that are forgotten
 * leave a bound on their times. An export that is dated ahead waits outside the runs until its time
 * has come, since it would otherwise move that bound into the future. Not thread-safe.
 */
public final class Fingerprints {
  /** An OpenTelemetry Collector gives an export up after five minutes, and the SDKs sooner. */
  public static final long REMEMBERED_MS = 6 * 60_000;

  /** A fingerprint in its run, and in a checkpoint. */
  private static final int BYTES_EACH = 2 * BYTES;

  /** What each takes on top of that until its run is closed. */
  private static final int UNSORTED_BYTES = 40 + 32 + 40 + 48;

  /** What a run takes for each token that has a part in it, beside that token's fingerprints. */
  private static final int SHARE_BYTES = 320;

  /** A source's newest time in a closed run, and in a checkpoint. */
  private static final int SOURCE_BYTES = 16 + 18;

  /** The map's entry with its key and value, and the item in a checkpoint without its token. */
  private static final int EARLY_BYTES = 40 + 32 + 32 + 32;

  /** The map's entry with its key and value, and the item in a checkpoint, without their names. */
  private static final int LIVE_BYTES = 40 + 47 + 24 + 16;

  private static final int MAX_RUN = 1 << 15;

  /** A source that has exported lately: in which window it last did, and who pays for this. */
  private record Live(long window, Account account) {}

  private record Early(long source, long madeMs, Account account) {}

  /**
   * Fingerprints that were added between the same two seals, end to end, and who pays. {@code
   * times} holds pairs of a source's hash and its newest time.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Run(long seal, byte[] sorted, long[] times, Map<Account, Long> charges) {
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
  private final Map<Long, Long> newestTimes = new TreeMap<>();
  private final Map<byte[], Early> early = new TreeMap<>(Arrays::compare);
  private final Map<String, Live> live = new TreeMap<>();
  private final long maxEarly;
  private final ForgottenTimes forgotten;
  private Map<Account, Long> newestCharges = new LinkedHashMap<>();
  private long seals;
  private long chargedBytes;

  Fingerprints(long windowMs, long budgetBytes) {
    // The open run is charged to nobody, so it must stay a small part of the budget.
    maxRun = Math.max(1, Math.min(MAX_RUN, budgetBytes / 32 / UNSORTED_BYTES));
    maxEarly = budgetBytes / 16 / EARLY_BYTES;
    forgotten = new ForgottenTimes(budgetBytes / 32);
    // The first seal may come at once, and be so late that the second does too.
    forgetAfterSeals = (REMEMBERED_MS + windowMs - 1) / windowMs + 2;
  }

  boolean contains(byte[] fingerprint) {
    return newest.contains(fingerprint)
        || early.containsKey(fingerprint)
        || runs.stream().anyMatch(run -> run.contains(fingerprint));
  }

  /** The source's exports that are no longer contained were made before this time. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  long forgottenBytes() {
    return forgotten.bytes();
  }

  boolean hasRoomForEarly(Account account) {
    // Each may also have made its source live, which takes about twice as much again.
    long taken = early.size() + 2L * Math.min(early.size(), live.size());
    return account.mayTakeAnother(account.earlyExports, maxEarly - taken);
  }

  /** The sum of all accounts' {@link Account#exportBytes}, and the open run's own memory. */
  long bytes() {
    return chargedBytes + (long) UNSORTED_BYTES * newest.size();
  }

  /** Notes one that is not contained. */
  void add(byte[] fingerprint, long source, long madeMs, Account account) {
    newest.add(fingerprint);
    int bytes = BYTES_EACH + (newestCharges.containsKey(account) ? 0 : SHARE_BYTES);
    bytes += newestTimes.containsKey(source) ? 0 : SOURCE_BYTES;
    newestTimes.merge(source, madeMs, Math::max);
    newestCharges.merge(account, (long) bytes, Long::sum);
    charge(account, bytes);
    if (newest.size() == maxRun) {
      closeRun();
    }
  }

  /** Notes one that is not contained, and whose time has not come. */
  void addEarly(byte[] fingerprint, long source, long madeMs, Account account) {
    early.put(fingerprint, new Early(source, madeMs, account));
    account.earlyExports++;
    charge(account, EARLY_BYTES + account.token.length());
  }

  /** Notes that the source has exported in this window of the cluster's time. */
  void noteLive(String source, long window, Account account) {
    Live earlier = live.put(source, new Live(window, account));
    if (earlier != null) {
      charge(earlier.account, -liveBytes(source, earlier.account));
    }
    charge(account, liveBytes(source, account));
  }

  Stream<String> liveSources() {
    return live.keySet().stream();
  }

  /** The sources that last exported before this window are no longer live. */
  void dropLiveBelow(long window) {
    live.forEach(
        (source, heard) -> {
          if (heard.window < window) {
            charge(heard.account, -liveBytes(source, heard.account));
          }
        });
    live.values().removeIf(heard -> heard.window < window);
  }

  /** A letter takes at most two bytes on the heap, and three in a checkpoint. */
  private static long liveBytes(String source, Account account) {
    return LIVE_BYTES + 5L * source.length() + account.token.length();
  }

  /** To be called at each seal, with the time before which all windows are sealed. */
  void age(long sealedMs) {
    for (Iterator<Map.Entry<byte[], Early>> all = early.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<byte[], Early> named = all.next();
      Early export = named.getValue();
      if (export.madeMs < sealedMs) {
        add(named.getKey(), export.source, export.madeMs, export.account);
        charge(export.account, -EARLY_BYTES - export.account.token.length());
        export.account.earlyExports--;
        all.remove();
      }
    }
    closeRun();
    seals++;
    while (!runs.isEmpty() && seals - runs.getFirst().seal >= forgetAfterSeals) {
      Run run = runs.removeFirst();
      run.charges.forEach((account, bytes) -> charge(account, -bytes));
      for (int i = 0; i < run.times.length; i += 2) {
        forgotten.add(run.times[i], run.times[i + 1]);
      }
    }
  }

  void writeTo(Checkpoint checkpoint) {
    closeRun();
    forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_EXPORTS));
    early.forEach(
        (fingerprint, export) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.EARLY_EXPORT).sized(fingerprint);
          out.signed(export.source).signed(export.madeMs).text(export.account.token);
        });
    live.forEach(
        (source, heard) ->
            checkpoint
                .begin(Checkpoint.Item.LIVE_EXPORTER)
                .text(source)
                .signed(heard.window)
                .text(heard.account.token));
    for (Run run : runs) {
      ByteSink out = checkpoint.begin(Checkpoint.Item.FINGERPRINTS);
      out.unsigned(seals - run.seal).sized(run.sorted).unsigned(run.times.length);
      Arrays.stream(run.times).forEach(out::signed);
      out.unsigned(run.charges.size());
      run.charges.forEach((account, bytes) -> out.text(account.token).unsigned(bytes));
    }
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    Run run =
        new Run(seals - in.unsigned(), in.sized(), new long[in.count()], new LinkedHashMap<>(2));
    Arrays.setAll(run.times, i -> in.signed());
    for (int left = in.count(); left > 0; left--) {
      run.charges.put(accounts.apply(in.text()), in.unsigned());
    }
    run.charges.forEach(this::charge);
    runs.add(run);
  }

  void loadEarly(ByteSource in, Function<String, Account> accounts) {
    addEarly(in.sized(), in.signed(), in.signed(), accounts.apply(in.text()));
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  private void charge(Account account, long bytes) {
    account.exportBytes += bytes;
    chargedBytes += bytes;
  }

  private void closeRun() {
    if (!newest.isEmpty()) {
      ByteSink sorted = new ByteSink(newest.size() * BYTES);
      newest.forEach(fingerprint -> sorted.raw(fingerprint, 0, BYTES));
      long[] times =
          newestTimes.entrySet().stream()
              .flatMapToLong(time -> LongStream.of(time.getKey(), time.getValue()))
              .toArray();
      runs.add(new Run(seals, sorted.toBytes(), times, newestCharges));
      newestTimes.clear();
      newest.clear();
      newestCharges = new LinkedHashMap<>(2);
    }
  }
}
