package dev.magpie.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The truth about one window: each merchant's count and every latency. Not thread-safe: give each
 * thread its own, and {@link #addAll} them at the end.
 */
public final class ExactTally {
  public record Count(String merchant, long count) {}

  private static final long BYTES_PER_MERCHANT = 80;

  private final NameCounts merchants = new NameCounts();
  private final Map<String, Latencies> regions = new HashMap<>();
  private final Set<String> sources = new HashSet<>();
  private final Map<String, Long> failed = new HashMap<>();
  private @Nullable Batch lastBatch;
  private long events;
  private long redatedEvents;
  private long sampledEvents;
  private @Nullable SuspectTally suspects;

  /** One that can also judge this result's suspects, if it is told the sources. */
  public static ExactTally judging(WindowResult result) {
    ExactTally tally = new ExactTally();
    tally.suspects = result.suspects().isEmpty() ? null : new SuspectTally(result);
    return tally;
  }

  /** Counts one event. {@code redated} says that this window is not the one of its own time. */
  public void add(
      byte[] merchant, int offset, int length, String region, long latencyUs, boolean redated) {
    merchants.add(merchant, offset, length, 1);
    latenciesOf(region).add(latencyUs);
    events++;
    redatedEvents += redated ? 1 : 0;
  }

  /** Counts the event on which a cursor of this batch stands. */
  public void add(Batch batch, Batch.Cursor event, boolean redated) {
    if (!batch.equals(lastBatch)) {
      lastBatch = batch;
      addSource(batch.id().source());
    }
    add(
        batch.bytes(),
        event.merchantOffset(),
        event.merchantLength(),
        event.region(),
        event.latencyUs(),
        redated);
    sampledEvents += (batch.flagsOf(event.index()) & EventFlags.SAMPLED) == 0 ? 0 : 1;
    if (suspects != null) {
      suspects.add(batch, event);
    }
    if (event.failed()) {
      addFailure(event.region());
    }
  }

  /**
   * Counts all of a batch's events in their own window, with one lookup for each name that it
   * lists.
   */
  public void add(Batch batch) {
    int[] names = batch.listedMerchants();
    int[] counts = new int[names.length];
    Latencies[] byRegion = new Latencies[batch.regions().size()];
    BitSet flagged = new BitSet();
    for (int i = 0; i < batch.numbers().flaggedCount(); i++) {
      flagged.set(batch.numbers().flagged(i) >>> Byte.SIZE);
    }
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (event.index() == 0 || suspects != null || flagged.get(event.index())) {
        add(batch, event, false);
        continue;
      }
      int region = event.regionIndex();
      if (byRegion[region] == null) {
        byRegion[region] = latenciesOf(event.region());
      }
      byRegion[region].add(event.latencyUs());
      counts[event.merchantIndex()]++;
      events++;
    }
    merchants.addAll(batch.bytes(), names, counts);
  }

  public void add(Event event, boolean redated) {
    byte[] merchant = event.merchant().getBytes(UTF_8);
    add(merchant, 0, merchant.length, event.region(), event.latencyUs(), redated);
    if (event.failed()) {
      addFailure(event.region());
    }
  }

  /** Counts an event with all that a result can claim of it. */
  public void add(String source, Event event, boolean redated, boolean sampled) {
    add(event, redated);
    addSource(source);
    sampledEvents += sampled ? 1 : 0;
    if (suspects != null) {
      suspects.add(source, event);
    }
  }

  /** Notes that one of the counted events failed. */
  public void addFailure(String region) {
    failed.merge(region, 1L, Long::sum);
  }

  /** Notes that some of the counted events came from this source. */
  public void addSource(String source) {
    sources.add(source);
  }

  /** Adds all of another tally, which stays as it is, and returns this one. */
  public ExactTally addAll(ExactTally other) {
    other.merchants.forEach(merchants::add);
    other.regions.forEach((region, latencies) -> latenciesOf(region).addAll(latencies));
    sources.addAll(other.sources);
    other.failed.forEach((region, count) -> failed.merge(region, count, Long::sum));
    events += other.events;
    redatedEvents += other.redatedEvents;
    sampledEvents += other.sampledEvents;
    if (other.suspects != null) {
      suspects = Objects.requireNonNullElseGet(suspects, SuspectTally::new).addAll(other.suspects);
    }
    return this;
  }

  /** Only a tally that is {@link #judging} the result, or is a sum of such, can find any. */
  List<String> wrongSuspectsIn(WindowResult result) {
    return suspects == null
        ? List.of()
        : suspects.violationsOf(result.suspects(), events, this::countOf);
  }

  public long events() {
    return events;
  }

  public long sampledEvents() {
    return sampledEvents;
  }

  public long failedEvents() {
    return failed.values().stream().mapToLong(count -> count).sum();
  }

  public long failedIn(String region) {
    return failed.getOrDefault(region, 0L);
  }

  public long redatedEvents() {
    return redatedEvents;
  }

  /** Zero if the events were counted without their sources. */
  public int sources() {
    return sources.size();
  }

  /** Roughly. */
  public long heapBytes() {
    return BYTES_PER_MERCHANT * merchants()
        + regions.values().stream().mapToLong(Latencies::heapBytes).sum();
  }

  public int merchants() {
    return merchants.size();
  }

  public long countOf(String merchant) {
    return merchants.countOf(merchant);
  }

  /** The {@code limit} largest, largest first. Ties at the end are cut anywhere. */
  public List<Count> top(int limit) {
    Comparator<Count> byCount = Comparator.comparingLong(Count::count);
    PriorityQueue<Count> largest = new PriorityQueue<>(byCount);
    merchants.forEach(
        (bytes, offset, length, count) -> {
          if (largest.size() < limit || count > largest.element().count()) {
            largest.add(new Count(new String(bytes, offset, length, UTF_8), count));
          }
          if (largest.size() > limit) {
            largest.remove();
          }
        });
    List<Count> top = new ArrayList<>(largest);
    top.sort(byCount.reversed());
    return top;
  }

  /** The regions that have events. */
  public Map<String, Latencies> regions() {
    return Collections.unmodifiableMap(regions);
  }

  private Latencies latenciesOf(String region) {
    return regions.computeIfAbsent(region, unused -> new Latencies());
  }
}
