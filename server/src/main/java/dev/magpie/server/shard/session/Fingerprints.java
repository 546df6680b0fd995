package dev.magpie.server.shard.session;

import static dev.magpie.protocol.Fingerprint.BYTES;
import static java.util.stream.Collectors.toCollection;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.shard.session.Account.Exporter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The fingerprints of the spans that a group saved lately. There is one for every span, so they are
 * kept as bare sorted bytes, which a checkpoint only has to copy. Those that are forgotten leave a
 * bound on their times. A span that is dated ahead waits outside the runs until its time has come,
 * since it would otherwise move that bound into the future. Not thread-safe.
 */
public final class Fingerprints {
  /** An OpenTelemetry Collector gives an export up after five minutes, and the SDKs sooner. */
  public static final long REMEMBERED_MS = 6 * 60_000;

  /** A span that is dated less far ahead is well in the past when it is forgotten. */
  private static final long EARLY_MS = 60_000;

  /**
   * A span that is dated less far ahead stays little longer than any other, and so is held to no
   * other limits.
   */
  static final long DISTANT_MS = 15 * 60_000;

  /** A fingerprint in its run, and in a checkpoint. */
  private static final int BYTES_EACH = 2 * BYTES;

  /** What each takes on top of that until its run is closed. */
  private static final int UNSORTED_BYTES = 40 + 32 + 40 + 48;

  /** A closed run without its fingerprints and shares. It is charged to nobody. */
  private static final int RUN_BYTES = 40 + 24 + 48 + 16;

  /** A share in a closed run, and in a checkpoint without its token. */
  private static final int SHARE_BYTES = 32 + 4 + 24;

  /** An exporter, and its entry in its account's map. */
  private static final int EXPORTER_BYTES = 40 + 56 + 11 + 24;

  /** The map's entry, key, value and array, and the item in a checkpoint without its token. */
  private static final int EARLY_BYTES = 40 + 32 + 32 + 24 + 32;

  /**
   * What a minute of one source's distant spans counts for, beside its fingerprints. That is far
   * more than it takes, so that a few spans which stay for a day cannot hold much memory.
   */
  private static final int DISTANT_WEIGHT = 2048;

  /** The map's entry with its key and value, and the item in a checkpoint, without their names. */
  private static final int LIVE_BYTES = 40 + 47 + 24 + 16;

  /** An account with its name and its maps, which its first exporter pays for. */
  private static final int ACCOUNT_BYTES = 640;

  private static final int MAX_RUN = 1 << 15;
  private static final long MINUTE_MS = 60_000;

  /** A source that has exported lately: in which window it last did, and who pays for this. */
  private record Live(long window, Account account) {}

  /** One exporter's part in a run. */
  private record Share(Exporter exporter, long newestMs, int spans) {
    Share plus(Share other) {
      return new Share(exporter, Math.max(newestMs, other.newestMs), spans + other.spans);
    }

    long bytes() {
      return SHARE_BYTES + exporter.account.token.length() + (long) BYTES_EACH * spans;
    }
  }

  /** Fingerprints that were added between the same two seals, and who pays for them. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Run(long seal, byte[] sorted, long newestMs, List<Share> shares) {
    Run(long seal, byte[] sorted, Collection<Share> shares) {
      this(
          seal,
          sorted,
          shares.stream().mapToLong(Share::newestMs).max().orElseThrow(),
          List.copyOf(shares));
    }
  }

  /**
   * Spans are distant if they came so long before their time that they count against a room of
   * their own.
   */
  private record EarlyKey(long source, long minute, String token, boolean distant) {
    static final Comparator<EarlyKey> ORDER =
        Comparator.comparingLong(EarlyKey::source)
            .thenComparingLong(EarlyKey::minute)
            .thenComparing(EarlyKey::token)
            .thenComparing(EarlyKey::distant);

    static EarlyKey of(long source, long timeMs, Account account, boolean distant) {
      return new EarlyKey(source, timeMs / MINUTE_MS, account.token, distant);
    }
  }

  /** The spans of one exporter that are dated in one minute which has yet to come. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Early(Exporter exporter, long newestMs, boolean distant, byte[] sorted) {}

  private final long forgetAfterSeals;
  private final long maxRun;
  private final Deque<Run> runs = new ArrayDeque<>();
  private final NavigableSet<byte[]> newest = SortedFingerprints.newSet();
  private final Map<Exporter, Share> newestShares = new LinkedHashMap<>();
  private final NavigableMap<EarlyKey, Early> early = new TreeMap<>(EarlyKey.ORDER);
  private final Map<String, Live> live = new TreeMap<>();
  private final long distantRoom;
  private final ForgottenTimes forgotten;
  private long distantWeight;
  private long seals;
  private long chargedBytes;

  Fingerprints(long windowMs, long budgetBytes) {
    // The open run is charged to nobody, so it must stay a small part of the budget.
    maxRun = Math.max(1, Math.min(MAX_RUN, budgetBytes / 32 / UNSORTED_BYTES));
    distantRoom = budgetBytes / 4;
    forgotten = new ForgottenTimes(budgetBytes / 32);
    // The first seal may come at once, and be so late that the second does too.
    forgetAfterSeals = (REMEMBERED_MS + windowMs - 1) / windowMs + 2;
  }

  /** A fingerprint covers its span's source and time, which here only narrow the search. */
  boolean contains(long source, long timeMs, byte[] fingerprint) {
    for (Run run : runs) {
      if (run.newestMs >= timeMs && SortedFingerprints.contains(run.sorted, fingerprint)) {
        return true;
      }
    }
    long minute = timeMs / MINUTE_MS;
    return newest.contains(fingerprint)
        || (!early.isEmpty()
            && early
                .subMap(
                    new EarlyKey(source, minute, "", false),
                    new EarlyKey(source, minute + 1, "", false))
                .values()
                .stream()
                .anyMatch(spans -> SortedFingerprints.contains(spans.sorted, fingerprint)));
  }

  /** The source's spans that are no longer contained are dated before this time. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  long forgottenBytes() {
    return forgotten.bytes();
  }

  /** Whether distant spans of these times may all wait for their time to come. */
  boolean hasRoomForDistant(Batch batch, Account account, long source, List<Long> timesMs) {
    long newMinutes =
        timesMs.stream()
            .map(timeMs -> EarlyKey.of(source, timeMs, account, true))
            .distinct()
            .filter(key -> !early.containsKey(key))
            .count();
    long weight = DISTANT_WEIGHT * newMinutes + (long) BYTES_EACH * timesMs.size();
    Exporter exporter = account.exporters.get(source);
    return new ScarceRoom(distantRoom, distantWeight)
        .admits(
            batch, weight, account.distantWeight, exporter == null ? 0 : exporter.distantWeight);
  }

  /** The sum of all accounts' {@link Account#exportBytes}, and the runs' own memory. */
  long bytes() {
    return chargedBytes + (long) RUN_BYTES * runs.size() + (long) UNSORTED_BYTES * newest.size();
  }

  /** Notes spans of which none is contained. */
  void add(SpanIds spans, long source, Account account, long presentMs) {
    Map<EarlyKey, List<Integer>> waiting = new LinkedHashMap<>();
    for (int i = 0; i < spans.size(); i++) {
      long timeMs = spans.timeMs(i);
      if (timeMs > presentMs + EARLY_MS) {
        EarlyKey key = EarlyKey.of(source, timeMs, account, timeMs > presentMs + DISTANT_MS);
        waiting.computeIfAbsent(key, first -> new ArrayList<>()).add(i);
      } else {
        add(spans.fingerprint(i), exporterOf(account, source), timeMs);
      }
    }
    waiting.forEach(
        (key, indexes) ->
            addEarly(
                exporterOf(account, source),
                indexes.stream().mapToLong(spans::timeMs).max().orElseThrow(),
                key.distant,
                indexes.stream().map(spans::fingerprint)));
  }

  private void add(byte[] fingerprint, Exporter exporter, long timeMs) {
    newest.add(fingerprint);
    Share one = new Share(exporter, timeMs, 1);
    charge(exporter, newestShares.containsKey(exporter) ? BYTES_EACH : one.bytes());
    newestShares.merge(exporter, one, Share::plus);
    if (newest.size() == maxRun) {
      closeRun();
    }
  }

  private void addEarly(
      Exporter exporter, long newestMs, boolean distant, Stream<byte[]> fingerprints) {
    EarlyKey key = EarlyKey.of(exporter.source, newestMs, exporter.account, distant);
    Early before = early.getOrDefault(key, new Early(exporter, newestMs, distant, new byte[0]));
    byte[] sorted =
        SortedFingerprints.with(
            before.sorted, fingerprints.collect(toCollection(SortedFingerprints::newSet)));
    Early after = new Early(exporter, Math.max(before.newestMs, newestMs), distant, sorted);
    chargeEarly(after, 1);
    if (early.put(key, after) != null) {
      chargeEarly(before, -1);
    }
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
    for (Iterator<Early> all = early.values().iterator(); all.hasNext(); ) {
      Early spans = all.next();
      if (spans.newestMs < sealedMs) {
        SortedFingerprints.stream(spans.sorted)
            .forEach(fingerprint -> add(fingerprint, spans.exporter, spans.newestMs));
        chargeEarly(spans, -1);
        all.remove();
      }
    }
    closeRun();
    seals++;
    while (!runs.isEmpty() && seals - runs.getFirst().seal >= forgetAfterSeals) {
      for (Share share : runs.removeFirst().shares) {
        charge(share.exporter, -share.bytes());
        forgotten.add(share.exporter.source, share.newestMs);
      }
    }
  }

  void writeTo(Checkpoint checkpoint) {
    closeRun();
    forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_EXPORTS));
    for (Early spans : early.values()) {
      // In parts, since an item must fit an entry.
      for (int from = 0; from < spans.sorted.length; from += MAX_RUN * BYTES) {
        int to = Math.min(spans.sorted.length, from + MAX_RUN * BYTES);
        write(spans.exporter, checkpoint.begin(Checkpoint.Item.EARLY_SPANS))
            .unsigned(spans.newestMs)
            .unsigned(spans.distant ? 1 : 0)
            .sized(Arrays.copyOfRange(spans.sorted, from, to));
      }
    }
    live.forEach(
        (source, heard) ->
            checkpoint
                .begin(Checkpoint.Item.LIVE_EXPORTER)
                .text(source)
                .signed(heard.window)
                .text(heard.account.token));
    for (Run run : runs) {
      ByteSink out = checkpoint.begin(Checkpoint.Item.FINGERPRINTS);
      out.unsigned(seals - run.seal).sized(run.sorted).unsigned(run.shares.size());
      for (Share share : run.shares) {
        write(share.exporter, out).unsigned(share.newestMs).unsigned(share.spans);
      }
    }
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    long seal = seals - in.unsigned();
    byte[] sorted = in.sized();
    List<Share> shares = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      Share share = new Share(readExporter(in, accounts), in.unsigned(), (int) in.unsigned());
      charge(share.exporter, share.bytes());
      shares.add(share);
    }
    runs.add(new Run(seal, sorted, shares));
  }

  void loadEarly(ByteSource in, Function<String, Account> accounts) {
    addEarly(
        readExporter(in, accounts),
        in.unsigned(),
        in.unsigned() == 1,
        SortedFingerprints.stream(in.sized()));
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  private static ByteSink write(Exporter exporter, ByteSink out) {
    return out.text(exporter.account.token).signed(exporter.source);
  }

  private Exporter readExporter(ByteSource in, Function<String, Account> accounts) {
    return exporterOf(accounts.apply(in.text()), in.signed());
  }

  /** The caller must charge it for something. */
  private Exporter exporterOf(Account account, long source) {
    return account.exporters.computeIfAbsent(
        source,
        first -> {
          charge(account, overheadOfOneMore(account));
          return new Exporter(account, source);
        });
  }

  private static int overheadOfOneMore(Account account) {
    return EXPORTER_BYTES + (account.exporters.isEmpty() ? ACCOUNT_BYTES : 0);
  }

  /** Charges for the spans, or with -1 gives that back. */
  private void chargeEarly(Early spans, int sign) {
    Exporter exporter = spans.exporter;
    long bytes = (long) BYTES_EACH * (spans.sorted.length / BYTES);
    long weight = spans.distant ? sign * (DISTANT_WEIGHT + bytes) : 0;
    exporter.distantWeight += weight;
    exporter.account.distantWeight += weight;
    distantWeight += weight;
    charge(exporter, sign * (EARLY_BYTES + exporter.account.token.length() + bytes));
  }

  private void charge(Exporter exporter, long bytes) {
    exporter.bytes += bytes;
    charge(exporter.account, bytes);
    if (exporter.bytes == 0) {
      exporter.account.exporters.remove(exporter.source);
      charge(exporter.account, -overheadOfOneMore(exporter.account));
    }
  }

  private void charge(Account account, long bytes) {
    account.exportBytes += bytes;
    chargedBytes += bytes;
  }

  private void closeRun() {
    if (!newest.isEmpty()) {
      runs.add(new Run(seals, SortedFingerprints.of(newest), newestShares.values()));
      newest.clear();
      newestShares.clear();
    }
  }
}
