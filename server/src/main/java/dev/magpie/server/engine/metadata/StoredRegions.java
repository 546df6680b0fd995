package dev.magpie.server.engine.metadata;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The regions, as one value. Changes that wait together share one read and one write, so that
 * thousands of sources that start at once, or keep sending a refused region, cost few votes.
 */
final class StoredRegions implements RegionRegistry {
  static final String PATH = "view/regions";

  private static final int MAX_WAITING = 10_000;
  private static final int MAX_CONFLICTS = 50;
  // ZooKeeper holds no value above 1 MB, and JSON may spell one byte of a name as six.
  private static final int MAX_BYTES = 1_000_000;

  /**
   * A result lists every region that was registered at some time in its window's life. So that
   * retiring and replacing them cannot make it as large as one likes, regions worth this much of a
   * result may be retired in that time: over five full lists of the longest names.
   */
  private static final int MAX_RETIRED_BYTES = 6_000_000;

  /** A region in a result, without its name. */
  private static final int RESULT_BYTES = 350;

  /** For so long, a batch that is saved in part may still be completed with a retired region. */
  private static final long LATELY_MS = 3_600_000;

  /**
   * What has been retired since then, by the wall clock. A wrong one only ends the period.
   *
   * @param lately when each of the last regions was retired: at most a full list of them
   */
  record Retired(long sinceMs, long bytes, Map<String, Long> lately) {
    static final Retired NONE = new Retired(0, 0, Map.of());
  }

  /**
   * The list as it is stored.
   *
   * @param limit null until an operator sets one, and till then the configured one holds
   * @param registrants for each region that was registered with a token, that token's name
   */
  record Regions(
      List<String> names,
      @Nullable Integer limit,
      boolean fixed,
      Map<String, String> registrants,
      Retired retired) {
    Regions {
      names = List.copyOf(new TreeSet<>(names));
      registrants = new TreeMap<>(registrants);
      registrants.keySet().retainAll(new HashSet<>(names));
    }

    Regions with(List<String> others) {
      return new Regions(others, limit, fixed, registrants, retired);
    }

    Regions with(Retired other) {
      return new Regions(names, limit, fixed, registrants, other);
    }
  }

  private record Change(UnaryOperator<Regions> edit, CompletableFuture<Listing> done) {}

  private final Store store;
  private final IntSupplier configuredLimit;
  private final LongSupplier windowLifeMs;
  private final HashFunction secretHash;
  private volatile Set<String> known = Set.of();
  private volatile Map<String, Long> retiredAtMs = Map.of();
  private volatile int knownVersion = Documents.ABSENT;
  private List<Change> waiting = new ArrayList<>();
  private boolean busy;

  /** {@code windowLifeMs} is the longest that a window takes events. */
  StoredRegions(Store store, IntSupplier configuredLimit, LongSupplier windowLifeMs, long hashKey) {
    this.secretHash = Hashing.sipHash24(hashKey, 0);
    this.windowLifeMs = windowLifeMs;
    this.store = store;
    this.configuredLimit = configuredLimit;
  }

  @Override
  public Set<String> names() {
    return Collections.unmodifiableSet(known);
  }

  @Override
  public boolean knowsAll(List<String> regions) {
    return known.containsAll(regions);
  }

  @Override
  public boolean knewAllLately(List<String> regions) {
    return regions.stream()
        .allMatch(name -> known.contains(name) || isLately(retiredAtMs.getOrDefault(name, 0L)));
  }

  @Override
  public long secretHashOf(String region) {
    return secretHash.hashUnencodedChars(region).asLong();
  }

  private static boolean isLately(long timeMs) {
    return Math.abs(System.currentTimeMillis() - timeMs) < LATELY_MS;
  }

  @Override
  public CompletableFuture<Void> register(List<String> regions, String token, int tokenLimit) {
    Set<String> listed = known;
    List<String> distinct = regions.stream().distinct().toList();
    String fresh =
        distinct.stream().filter(name -> !listed.contains(name)).findFirst().orElse(null);
    if (fresh == null) {
      return CompletableFuture.completedFuture(null);
    }
    // Changes wait for each other, so a sender must not decide how long one takes.
    if (distinct.size() > NodeConfig.MAX_REGION_LIMIT) {
      return CompletableFuture.failedFuture(
          Refusal.invalid(
                  "region", "'" + fresh + "' is new, and one of more than any cluster allows")
              .because(Reason.REGIONS_FULL));
    }
    return change(
            old -> {
              try {
                return adding(old, distinct, token, tokenLimit);
              } catch (Refusal refusal) {
                throw barring(refusal, old, distinct, token, tokenLimit);
              }
            })
        .thenAccept(listing -> {});
  }

  /** Names the new regions in the refusal, if not even one more may be registered. */
  private Refusal barring(
      Refusal refusal, Regions listed, List<String> regions, String token, int tokenLimit) {
    if (!listed.fixed()
        && listed.names().size() < limitOf(listed)
        && Collections.frequency(listed.registrants().values(), token) < tokenLimit) {
      return refusal;
    }
    Set<String> names = new HashSet<>(listed.names());
    return refusal.barring(regions.stream().filter(name -> !names.contains(name)).toList());
  }

  @Override
  public CompletableFuture<Listing> list() {
    return change(old -> old);
  }

  @Override
  public CompletableFuture<Listing> retire(String region) {
    return change(
        old -> {
          if (!old.names().contains(region)) {
            throw new Refusal(Refusal.NOT_FOUND, "region", "no region '" + region + "'");
          }
          List<String> rest = old.names().stream().filter(name -> !name.equals(region)).toList();
          return trimmed(retiring(old, old.with(rest)));
        });
  }

  @Override
  public CompletableFuture<Listing> replace(
      @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed) {
    return change(
        old -> {
          List<String> names = regions == null ? old.names() : regions;
          names.forEach(name -> Names.check("regions", name));
          Regions next =
              new Regions(
                  names,
                  limit == null ? old.limit() : limit,
                  fixed == null ? old.fixed() : fixed,
                  old.registrants(),
                  old.retired());
          int least = Math.max(1, next.names().size());
          if (limitOf(next) < least || limitOf(next) > NodeConfig.MAX_REGION_LIMIT) {
            throw Refusal.invalid(
                "limit", "must lie between " + least + " and " + NodeConfig.MAX_REGION_LIMIT);
          }
          return fitting(retiring(old, next));
        });
  }

  void heard(Document stored) {
    if (stored.version() < knownVersion) {
      store.checkStillHas(PATH, knownVersion);
    }
    note(stored);
  }

  /** A store that has gone back in time may have other regions under the same version. */
  private synchronized void note(Document stored) {
    if (stored.version() >= knownVersion) {
      knownVersion = stored.version();
      Regions regions = parse(stored);
      retiredAtMs = regions.retired().lately();
      // Set.copyOf would search one by one among names that share a hash code.
      known = new HashSet<>(regions.names());
    }
  }

  private Regions adding(Regions old, List<String> regions, String token, int tokenLimit) {
    Set<String> listed = new HashSet<>(old.names());
    List<String> fresh = regions.stream().filter(listed::add).toList();
    if (fresh.isEmpty()) {
      return old;
    }
    String culprit = "'" + fresh.get(0) + "' ";
    if (old.fixed()) {
      throw Refusal.invalid("region", culprit + "is not on the cluster's fixed list")
          .because(Reason.REGIONS_FULL);
    }
    if (listed.size() > limitOf(old)) {
      throw Refusal.invalid(
              "region", culprit + "is new, and the cluster allows " + limitOf(old) + " regions")
          .because(Reason.REGIONS_FULL);
    }
    Map<String, String> registrants = new HashMap<>(old.registrants());
    if (!token.equals(RetryInfo.NO_TOKEN)) {
      fresh.forEach(name -> registrants.put(name, token));
      if (Collections.frequency(registrants.values(), token) > tokenLimit) {
        throw Refusal.invalid(
                "region",
                culprit
                    + "is new, and token '"
                    + token
                    + "' may register "
                    + tokenLimit
                    + " regions")
            .because(Reason.TOKEN_LIMIT);
      }
    }
    return fitting(
        new Regions(List.copyOf(listed), old.limit(), old.fixed(), registrants, old.retired()));
  }

  private Regions retiring(Regions old, Regions next) {
    Set<String> gone = new HashSet<>(old.names());
    next.names().forEach(gone::remove);
    if (gone.isEmpty()) {
      return next;
    }
    long nowMs = System.currentTimeMillis();
    Retired before =
        Math.abs(nowMs - old.retired().sinceMs()) < windowLifeMs.getAsLong()
            ? old.retired()
            : new Retired(nowMs, 0, Map.of());
    long bytes = before.bytes() + Json.toBytes(gone).length + (long) RESULT_BYTES * gone.size();
    if (bytes > MAX_RETIRED_BYTES) {
      throw Refusal.overloaded(
          "too many regions have just been retired; results must list them all");
    }
    Map<String, Long> lately = new TreeMap<>();
    gone.forEach(name -> lately.put(name, nowMs));
    old.retired().lately().entrySet().stream()
        .filter(earlier -> isLately(earlier.getValue()))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(Math.max(0, NodeConfig.MAX_REGION_LIMIT - gone.size()))
        .forEach(earlier -> lately.putIfAbsent(earlier.getKey(), earlier.getValue()));
    return next.with(new Retired(before.sinceMs(), bytes, lately));
  }

  private static Regions fitting(Regions regions) {
    Regions trimmed = trimmed(regions);
    if (Json.toBytes(trimmed).length > MAX_BYTES) {
      throw Refusal.invalid("region", "names would take more than a megabyte together");
    }
    return trimmed;
  }

  /** The names of retired regions give way to those that are in use. */
  private static Regions trimmed(Regions regions) {
    Retired retired = regions.retired();
    return retired.lately().isEmpty() || Json.toBytes(regions).length <= MAX_BYTES
        ? regions
        : regions.with(new Retired(retired.sinceMs(), retired.bytes(), Map.of()));
  }

  private CompletableFuture<Listing> change(UnaryOperator<Regions> edit) {
    Change change = new Change(edit, new CompletableFuture<>());
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING) {
        return CompletableFuture.failedFuture(Refusal.overloaded("too many new regions at once"));
      }
      waiting.add(change);
      if (busy) {
        return change.done();
      }
      busy = true;
    }
    startRound();
    return change.done();
  }

  private void startRound() {
    List<Change> round;
    synchronized (this) {
      round = waiting;
      waiting = new ArrayList<>();
      busy = !round.isEmpty();
    }
    if (round.isEmpty()) {
      return;
    }
    attempt(round, MAX_CONFLICTS)
        .whenComplete(
            (settled, failure) -> {
              if (failure != null) {
                Refusal unknown = Refusal.unavailable("the list of regions is out of reach");
                round.forEach(change -> change.done().completeExceptionally(unknown));
              }
              startRound();
            });
  }

  private CompletableFuture<Void> attempt(List<Change> round, int triesLeft) {
    return triesLeft == 0
        ? Store.outOfReach()
        : // Senders decide how long a round takes, so it must not run on ZooKeeper's event thread.
        store.readLatest(PATH).thenComposeAsync(stored -> apply(round, stored, triesLeft));
  }

  private CompletableFuture<Void> apply(List<Change> round, Document stored, int triesLeft) {
    if (stored.version() != knownVersion) {
      heard(stored);
    }
    Regions before = parse(stored);
    Regions after = before;
    // Nobody is answered before the write holds: a refusal too may rest on an earlier change.
    Map<Change, Refusal> refused = new HashMap<>();
    for (Change change : round) {
      try {
        after = change.edit().apply(after);
      } catch (Refusal refusal) {
        refused.put(change, refusal);
      }
    }
    Listing listing = new Listing(after.names(), limitOf(after), after.fixed());
    if (after.equals(before)) {
      return answer(round, refused, listing);
    }
    byte[] bytes = Json.toBytes(after);
    return store
        .write(PATH, bytes, stored.version())
        .thenCompose(
            written -> {
              if (!written) {
                return attempt(round, triesLeft - 1);
              }
              note(new Document(bytes, stored.version() + 1));
              return answer(round, refused, listing);
            });
  }

  private static CompletableFuture<Void> answer(
      List<Change> round, Map<Change, Refusal> refused, Listing listing) {
    refused.forEach((change, refusal) -> change.done().completeExceptionally(refusal));
    round.forEach(change -> change.done().complete(listing));
    return CompletableFuture.completedFuture(null);
  }

  private int limitOf(Regions regions) {
    Integer limit = regions.limit();
    return limit == null ? configuredLimit.getAsInt() : limit;
  }

  private static Regions parse(Document stored) {
    return stored.parse(Regions.class, new Regions(List.of(), null, false, Map.of(), Retired.NONE));
  }
}
