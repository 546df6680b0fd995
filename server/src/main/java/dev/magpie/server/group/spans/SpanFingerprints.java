package dev.magpie.server.group.spans;

import static dev.magpie.server.group.spans.FingerprintSet.BYTES_EACH;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Account.Exporter;
import dev.magpie.server.group.retry.ForgottenTimes;
import dev.magpie.server.group.retry.ScarceRoom;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The fingerprints of recent spans that {@link SpanIndex} cannot take. They are forgotten a
 * generation at a time, and then leave a bound on their times. A span that is dated ahead is kept
 * apart, and begins to age only when its time has come, since it would otherwise move that bound
 * into the future. Not thread-safe.
 */
public final class SpanFingerprints {
  /** An OpenTelemetry Collector gives an export up after five minutes, and the SDKs sooner. */
  public static final long REMEMBERED_MS = 6 * 60_000;

  /** Or one window, if that is longer. Few enough are remembered for a byte to tell them apart. */
  private static final long GENERATION_MS = 10_000;

  /** A span that is dated less far ahead is well in the past when it is forgotten. */
  static final long EARLY_MS = 60_000;

  /**
   * A span that is dated less far ahead stays little longer than any other, so the usual limits do.
   */
  static final long DISTANT_MS = 15 * 60_000;

  /** The time of a key that leaves no bound when it is forgotten. */
  static final long TIMELESS = -1;

  /** A generation without its shares. It is charged to nobody. */
  private static final int GENERATION_BYTES = 40 + 24 + 64 + 80 + 16;

  /** A share in its generation's map, and in a checkpoint without its token. */
  private static final int SHARE_BYTES = 40 + 11 + 32 + 24;

  /**
   * The map's entry, key and value, a set with one page, and the item in a checkpoint without its
   * token.
   */
  private static final int EARLY_BYTES = 40 + 40 + 40 + 168 + 34;

  /**
   * What a minute of one source's distant spans counts for, beside its fingerprints. That is far
   * more than it takes, so that a few spans which stay for a day cannot hold much memory.
   */
  private static final int DISTANT_WEIGHT = 2560;

  /** The map's entry with its key and value, and the item in a checkpoint, without their names. */
  private static final int LIVE_BYTES = 40 + 47 + 24 + 16;

  private static final long MINUTE_MS = 60_000;

  /** A source that has exported lately: in which window it last did, and who pays for this. */
  private record Live(long window, Account account) {}

  /** One exporter's part in a generation. */
  private record Share(long newestMs, int spans) {
    Share plus(Share other) {
      return new Share(Math.max(newestMs, other.newestMs), spans + other.spans);
    }

    long bytesFor(Exporter exporter, int bytesEach) {
      return SHARE_BYTES + exporter.account.token.length() + (long) bytesEach * spans;
    }
  }

  /**
   * Spans are distant if they came so long before their time that they have a room of their own.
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

  /**
   * The spans of one exporter that are dated in one minute, and came well before it. They never
   * join a generation, since a sender could then leave the work of a whole table to one seal.
   */
  private static final class Early {
    final Exporter exporter;
    final boolean distant;
    final FingerprintSet spans = new FingerprintSet();
    long newestMs;
    // Since the time of the newest has passed.
    long seals;

    Early(Exporter exporter, boolean distant) {
      this.exporter = exporter;
      this.distant = distant;
    }
  }

  private final long forgetAfterSeals;
  private final long sealsPerGeneration;
  // Each is tagged with the low byte of its generation's number.
  private final FingerprintSet saved;
  private final int bytesEach;
  private final NavigableMap<Long, Map<Exporter, Share>> generations = new TreeMap<>();
  private final NavigableMap<EarlyKey, Early> early = new TreeMap<>(EarlyKey.ORDER);
  private final Map<String, Live> live = new TreeMap<>();
  private final long distantRoom;
  private final ForgottenTimes forgotten;
  private final ExporterCharges charges = new ExporterCharges();
  private long distantWeight;
  private long seals;

  SpanFingerprints(long windowMs, long rememberedMs, long budgetBytes) {
    this(windowMs, rememberedMs, budgetBytes, FingerprintSet.KEY_BYTES);
  }

  SpanFingerprints(long windowMs, long rememberedMs, long budgetBytes, int keyBytes) {
    saved = new FingerprintSet(keyBytes);
    bytesEach = FingerprintSet.bytesEach(keyBytes);
    distantRoom = budgetBytes / 4;
    forgotten = new ForgottenTimes(budgetBytes / 32);
    forgetAfterSeals = sealsIn(rememberedMs, windowMs);
    sealsPerGeneration = sealsPerGeneration(windowMs);
  }

  static long sealsPerGeneration(long windowMs) {
    return Math.max(1, GENERATION_MS / windowMs);
  }

  /** The first seal may come at once, and be so late that the second does too. */
  static long sealsIn(long rememberedMs, long windowMs) {
    return (rememberedMs + windowMs - 1) / windowMs + 2;
  }

  /** A fingerprint covers its span's source and time, which here only tell where to look. */
  boolean contains(long source, long timeMs, byte[] fingerprint) {
    if (saved.contains(fingerprint)) {
      return true;
    }
    if (early.isEmpty()) {
      return false;
    }
    EarlyKey from = new EarlyKey(source, timeMs / MINUTE_MS, "", false);
    EarlyKey to = new EarlyKey(source, from.minute + 1, "", false);
    return early.subMap(from, to).values().stream()
        .anyMatch(minute -> minute.spans.contains(fingerprint));
  }

  /** Those in this range that are not dated ahead. */
  List<byte[]> between(byte[] from, byte[] to) {
    return saved.between(from, to);
  }

  /** Whether nothing was ever added. */
  boolean isEmpty() {
    return generations.isEmpty() && early.isEmpty() && live.isEmpty() && forgotten.isEmpty();
  }

  /** All spans that these sources ever saved are dated before this time. */
  long savedBelowMs(Set<String> sources) {
    Set<Long> hashes = sources.stream().map(ForgottenTimes::hashOf).collect(Collectors.toSet());
    LongAccumulator belowMs = new LongAccumulator(Math::max, 0);
    ObjLongConsumer<Exporter> note =
        (exporter, newestMs) ->
            belowMs.accumulate(hashes.contains(exporter.source) ? newestMs + 1 : 0);
    sources.forEach(source -> belowMs.accumulate(forgotten.boundOf(source)));
    early.values().forEach(minute -> note.accept(minute.exporter, minute.newestMs));
    for (Map<Exporter, Share> shares : generations.values()) {
      shares.forEach((exporter, share) -> note.accept(exporter, share.newestMs));
    }
    return belowMs.get();
  }

  /** The source's spans that are no longer contained are dated before this time. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  ForgottenTimes forgotten() {
    return forgotten;
  }

  long forgottenBytes() {
    return forgotten.bytes();
  }

  /** Whether the batch's distant spans, which have these times, may all wait for them to come. */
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

  /** The sum of all accounts' {@link Account#exportBytes}, and the generations' own memory. */
  long bytes() {
    return charges.bytes() + (long) GENERATION_BYTES * generations.size();
  }

  /** One that is contained already gets no younger. */
  void add(byte[] fingerprint, long timeMs, long source, Account account, long presentMs) {
    if (timeMs > presentMs + EARLY_MS) {
      Early minute =
          earlyOf(charges.exporterOf(account, source), timeMs, timeMs > presentMs + DISTANT_MS);
      if (minute.spans.add(fingerprint, (byte) 0)) {
        chargeEarly(minute, 0, 1);
      }
    } else if (saved.add(fingerprint, (byte) generation())) {
      addShare(charges.exporterOf(account, source), new Share(timeMs, 1));
    }
  }

  /** For a key that can stand for several spans, none of them dated ahead. */
  void addShared(byte[] key, long timeMs, long source, Account account) {
    int added = saved.add(key, (byte) generation()) ? 1 : 0;
    addShare(charges.exporterOf(account, source), new Share(timeMs, added));
  }

  /** The number of the one that is being filled. */
  long generation() {
    return seals / sealsPerGeneration;
  }

  boolean remembers(long generation) {
    return generations.containsKey(generation);
  }

  private void addShare(Exporter exporter, Share more) {
    Map<Exporter, Share> shares =
        generations.computeIfAbsent(generation(), first -> new LinkedHashMap<>());
    charges.charge(
        exporter,
        shares.containsKey(exporter)
            ? (long) bytesEach * more.spans
            : more.bytesFor(exporter, bytesEach));
    shares.merge(exporter, more, Share::plus);
  }

  /** Where a span of this time waits. */
  private Early earlyOf(Exporter exporter, long timeMs, boolean distant) {
    EarlyKey key = EarlyKey.of(exporter.source, timeMs, exporter.account, distant);
    Early minute = early.get(key);
    if (minute == null) {
      minute = new Early(exporter, distant);
      early.put(key, minute);
      chargeEarly(minute, 1, 0);
    }
    minute.newestMs = Math.max(minute.newestMs, timeMs);
    return minute;
  }

  /** Notes that the source has exported in this window of the cluster's time. */
  void noteLive(String source, long window, Account account) {
    Live earlier = live.put(source, new Live(window, account));
    if (earlier != null) {
      charges.charge(earlier.account, -liveBytes(source, earlier.account));
    }
    charges.charge(account, liveBytes(source, account));
  }

  Stream<String> liveSources() {
    return live.keySet().stream();
  }

  /** The sources that last exported before this window are no longer live. */
  void dropLiveBelow(long window) {
    live.forEach(
        (source, heard) -> {
          if (heard.window < window) {
            charges.charge(heard.account, -liveBytes(source, heard.account));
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
      Early minute = all.next();
      minute.seals = minute.newestMs < sealedMs ? minute.seals + 1 : 0;
      if (minute.seals >= forgetAfterSeals) {
        forgotten.add(minute.exporter.source, minute.newestMs);
        chargeEarly(minute, -1, -minute.spans.size());
        all.remove();
      }
    }
    seals++;
    // A generation is as old as its last seal.
    long oldestKept = Math.floorDiv(seals - forgetAfterSeals + 1, sealsPerGeneration);
    Map<Long, Map<Exporter, Share>> expired = generations.headMap(oldestKept);
    expired.forEach(this::forget);
    expired.clear();
  }

  private void forget(long generation, Map<Exporter, Share> shares) {
    saved.removeAll((byte) generation);
    shares.forEach(
        (exporter, share) -> {
          charges.charge(exporter, -share.bytesFor(exporter, bytesEach));
          if (share.newestMs != TIMELESS) {
            forgotten.add(exporter.source, share.newestMs);
          }
        });
  }

  void writeTo(Checkpoint checkpoint) {
    forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_EXPORTS));
    for (Early minute : early.values()) {
      for (byte[] page : minute.spans.pages()) {
        ByteSink out =
            ExporterCharges.write(minute.exporter, checkpoint.begin(Checkpoint.Item.EARLY_SPANS));
        out.unsigned(minute.newestMs).unsigned(minute.distant ? 1 : 0);
        out.unsigned(minute.seals).sized(page);
      }
    }
    live.forEach(
        (source, heard) ->
            checkpoint
                .begin(Checkpoint.Item.LIVE_EXPORTER)
                .text(source)
                .signed(heard.window)
                .text(heard.account.token));
    saved.pages().forEach(page -> checkpoint.begin(Checkpoint.Item.FINGERPRINTS).sized(page));
    generations.forEach(
        (generation, shares) -> {
          checkpoint.begin(Checkpoint.Item.GENERATION).unsigned(seals).unsigned(generation);
          shares.forEach(
              (exporter, share) ->
                  ExporterCharges.write(
                          exporter, checkpoint.begin(Checkpoint.Item.SHARE_OF_GENERATION))
                      .unsigned(share.newestMs)
                      .unsigned(share.spans));
        });
  }

  void loadPage(ByteSource in) {
    saved.load(in.sized());
  }

  void loadGeneration(ByteSource in) {
    seals = in.unsigned();
    generations.put(in.unsigned(), new LinkedHashMap<>());
  }

  /** It belongs to the generation that was loaded last. */
  void loadShare(ByteSource in, Function<String, Account> accounts) {
    Exporter exporter = charges.read(in, accounts);
    Share share = new Share(in.unsigned(), (int) in.unsigned());
    generations.lastEntry().getValue().put(exporter, share);
    charges.charge(exporter, share.bytesFor(exporter, bytesEach));
  }

  void loadEarly(ByteSource in, Function<String, Account> accounts) {
    Early minute = earlyOf(charges.read(in, accounts), in.unsigned(), in.unsigned() == 1);
    minute.seals = in.unsigned();
    int before = minute.spans.size();
    minute.spans.load(in.sized());
    chargeEarly(minute, 0, minute.spans.size() - before);
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  /** Charges for so many more minutes and spans, or gives that back. */
  private void chargeEarly(Early minute, int minutes, long spans) {
    Exporter exporter = minute.exporter;
    long weight = minute.distant ? (long) DISTANT_WEIGHT * minutes + BYTES_EACH * spans : 0;
    exporter.distantWeight += weight;
    exporter.account.distantWeight += weight;
    distantWeight += weight;
    charges.charge(
        exporter,
        (long) (EARLY_BYTES + exporter.account.token.length()) * minutes + BYTES_EACH * spans);
  }
}
