package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Judges the logs by what the disks have really synced and what the manifests really say.
 *
 * <p>An entry is <em>committed</em> when its writer is told that it is durable, or a manifest
 * closes a segment behind it. From then on the {@link Model} knows of it, and every manifest must
 * place it in a ledger in which members on two machines, or three of four, have synced those very
 * bytes. A disk that goes bad afterwards does not undo that; repair must, and {@link #isRepaired}
 * tells whether it has.
 */
final class LogChecker {
  /** An entry of a ledger, and the hosts that have synced it at any time. */
  private record Stored(byte[] payload, List<Host> hosts) {}

  private record Ledger(String log, Life writer, Map<Long, Stored> entries) {}

  /** One copy of an entry. */
  record Place(Host host, long ledger, long entryId) {}

  private static final class Log {
    final List<byte[]> committed = new ArrayList<>();
    Manifest manifest = new Manifest(0, List.of(), 0, 0);
    long mayTrimBefore;
  }

  /** Runs when an entry has been synced on a second host, with the log's name and its writer. */
  BiConsumer<String, Life> onSecondCopy = (log, writer) -> {};

  private final int quorum;
  private final boolean allThree;
  private final Scheduler scheduler;
  private final Model model;
  private final Map<String, Host> hosts = new HashMap<>();

  record DeclaredLane(long fromWindow) {}

  private final Manifests manifests;
  private final SortedMap<String, Log> logs = new TreeMap<>();
  private final SortedMap<Long, Ledger> ledgers = new TreeMap<>();

  LogChecker(
      Scheduler scheduler,
      Model model,
      List<Host> hosts,
      SimulatedDocuments documents,
      StoragePlan plan) {
    this.quorum = plan.copies() == 4 ? 3 : 2;
    this.allThree = plan.allThree();
    this.scheduler = scheduler;
    this.model = model;
    hosts.forEach(host -> this.hosts.put(host.id, host));
    this.manifests = new Manifests(documents.truth());
    documents.onWrite =
        name -> {
          if (name.startsWith("logs/")) {
            manifestChanged(name.substring("logs/".length()));
          } else if (name.equals("declared-views")) {
            byte[] lane = documents.truth().read(name).join().bytes();
            model.declaredViewsFrom = Json.read(lane, DeclaredLane.class).fromWindow();
          } else if (name.equals("view-arrears")) {
            noteLateViews(documents.truth().read(name).join().bytes());
          }
        };
  }

  private void noteLateViews(byte[] arrears) {
    for (JsonNode run : Json.read(arrears, JsonNode.class).get("paid")) {
      long from = run.get("from").asLong();
      for (long window = from; window <= run.get("to").asLong(); window++) {
        model.lateViews.put(run.get("first_index").asLong() + window - from, window);
      }
    }
  }

  Manifest manifestOf(String log) {
    return log(log).manifest;
  }

  long committedIn(String log) {
    return log(log).committed.size();
  }

  /** A ledger's first entry names its log. */
  void sending(Life writer, LedgerEntry entry) {
    if (entry.id() == 0) {
      ledgers.computeIfAbsent(
          entry.ledger(),
          id -> new Ledger(new String(entry.payload(), UTF_8), writer, new HashMap<>()));
    }
  }

  void synced(Host host, LedgerEntry entry) {
    Ledger ledger = ledger(entry.ledger());
    Stored stored =
        ledger
            .entries()
            .computeIfAbsent(entry.id(), id -> new Stored(entry.payload(), new ArrayList<>()));
    check(
        Arrays.equals(stored.payload(), entry.payload()),
        () -> "ledger " + entry.ledger() + " has two entries " + entry.id());
    if (!stored.hosts().contains(host)) {
      stored.hosts().add(host);
      if (stored.hosts().size() == 2 && entry.id() > 0) {
        onSecondCopy.accept(ledger.log(), ledger.writer());
      }
    }
  }

  void acknowledged(String name, long index, byte[] entry) {
    Log log = log(name);
    if (index < log.committed.size()) {
      checkUnchanged(name, index, entry);
    } else {
      check(index == log.committed.size(), () -> name + " has a gap before " + index);
      commit(name, log.manifest, entry);
      Segment open = Objects.requireNonNull(log.manifest.open());
      check(
          !allThree || holdersOf(open.ledger(), open.entryOf(index)).size() == 3,
          () -> "entry " + index + " of " + name + " is acknowledged without all three copies");
    }
  }

  void checkUnchanged(String name, long index, byte[] entry) {
    List<byte[]> committed = log(name).committed;
    check(
        index < committed.size() && Arrays.equals(committed.get((int) index), entry),
        () -> "entry " + index + " of " + name + " has changed");
  }

  /** The model judges the request, though the store removes only whole segments. */
  void trimming(String name, long before) {
    Log log = log(name);
    if (before > log.mayTrimBefore) {
      model.trimmed(name, log.mayTrimBefore, before);
      log.mayTrimBefore = before;
    }
  }

  void deleting(Host host, long id) {
    scheduler.reach(Rare.LEDGER_DELETED);
    check(
        isGarbage(id),
        () -> host + " deletes ledger " + id + ", which a manifest lists or may list");
  }

  boolean isListed(String node) {
    return logs.values().stream().anyMatch(log -> log.manifest.segmentsOn(node) > 0);
  }

  /** Where the members of the logs' segments have synced committed entries at some time. */
  List<Place> copiesMade() {
    return places(true).stream()
        .filter(place -> holdersOf(place.ledger(), place.entryId()).contains(place.host()))
        .toList();
  }

  /** Where the entries of closed segments should be. */
  List<Place> copiesDue() {
    return places(false);
  }

  /** Whether the copy is intact, or no longer wanted. */
  boolean isRepaired(Place place, SimulatedDisk disk) {
    if (disk.hasIntact(place.ledger(), place.entryId())) {
      return true;
    }
    Manifest manifest = manifestOf(ledger(place.ledger()).log());
    for (int i = 0; i < manifest.segments().size(); i++) {
      Segment segment = manifest.segments().get(i);
      if (segment.ledger() == place.ledger()) {
        return !segment.members().contains(place.host().id)
            || segment.indexOf(place.entryId()) >= manifest.endOf(i);
      }
    }
    return true;
  }

  private List<Place> places(boolean inOpenSegments) {
    List<Place> places = new ArrayList<>();
    for (Log log : logs.values()) {
      List<Segment> segments = log.manifest.segments();
      for (int i = 0; i < segments.size() - (inOpenSegments ? 0 : 1); i++) {
        Segment segment = segments.get(i);
        long end = segment.entryOf(Math.min(log.manifest.endOf(i), log.committed.size()));
        // An open segment is dropped if it stays empty, so its marker alone is not counted.
        for (long id = end > 1 ? 0 : 1; id < end; id++) {
          for (String member : segment.members()) {
            places.add(new Place(host(member), segment.ledger(), id));
          }
        }
      }
    }
    return places;
  }

  private void manifestChanged(String name) {
    Log log = log(name);
    Manifest old = log.manifest;
    Manifest now = manifests.readLatest(name).join().manifest();
    log.manifest = now;
    check(now.epoch() >= old.epoch(), () -> "the epoch of " + name + " falls");
    check(now.ledgersFrom() >= old.ledgersFrom(), () -> name + " lifts its bar on ledgers");
    check(
        now.openLedger() == old.openLedger() || now.openLedger() >= old.ledgersFrom(),
        () -> name + " lists a ledger that it had barred");
    check(
        now.firstIndex() <= log.mayTrimBefore,
        () -> name + " loses the entries below " + now.firstIndex());
    if (now.firstIndex() > old.firstIndex()) {
      scheduler.reach(Rare.TRIM);
    }
    Segment closed = old.open();
    Segment open = now.open();
    if (closed != null && open != null && closed.ledger() != open.ledger()) {
      scheduler.note(name + " goes on in " + open);
      closed(name, old, closed, open);
    }

    Map<Long, Segment> before = new HashMap<>();
    old.segments().forEach(segment -> before.put(segment.ledger(), segment));
    for (int i = 0; i < now.segments().size(); i++) {
      Segment segment = now.segments().get(i);
      Segment was = before.get(segment.ledger());
      long end = Math.min(now.endOf(i), log.committed.size());
      if (!segment.equals(was)) {
        for (long index = segment.first(); index < end; index++) {
          checkDurable(name, segment, index, log.committed.get((int) index));
        }
        if (was != null) {
          checkNewcomers(was, segment, segment.entryOf(end));
        }
      }
    }
  }

  /** Commits what the closed segment holds beyond the last acknowledgement. */
  private void closed(String name, Manifest old, Segment closed, Segment open) {
    Map<Long, Stored> entries = ledger(closed.ledger()).entries();
    for (long index = committedIn(name); index < open.first(); index++) {
      Stored stored = entries.get(closed.entryOf(index));
      scheduler.reach(Rare.UNCONFIRMED_ENTRY_KEPT);
      if (stored == null) {
        check(false, () -> name + " is closed behind an entry that no disk has synced");
        return;
      }
      commit(name, old, stored.payload());
    }
    boolean sameWriter = ledger(closed.ledger()).writer().equals(ledger(open.ledger()).writer());
    if (sameWriter && open.first() < committedIn(name)) {
      scheduler.reach(Rare.ENTRY_ACKNOWLEDGED_DURING_A_ROLL_OVER);
    } else if (!sameWriter && entries.containsKey(closed.entryOf(open.first()))) {
      scheduler.reach(Rare.UNCONFIRMED_ENTRY_DROPPED);
    }
  }

  private void checkNewcomers(Segment was, Segment segment, long entries) {
    scheduler.reach(Rare.MEMBER_REPLACED);
    for (String member : segment.members()) {
      check(
          was.members().contains(member)
              || LongStream.range(0, entries)
                  .allMatch(id -> holdersOf(segment.ledger(), id).contains(host(member))),
          () -> member + " joins " + segment + " without a whole copy");
    }
  }

  private void commit(String name, Manifest manifest, byte[] entry) {
    List<byte[]> committed = log(name).committed;
    checkDurable(name, Objects.requireNonNull(manifest.open()), committed.size(), entry);
    committed.add(entry);
    scheduler.record(Arrays.hashCode(entry));
    model.durable(name, entry);
  }

  private void checkDurable(String name, Segment segment, long index, byte[] entry) {
    Stored stored = ledger(segment.ledger()).entries().get(segment.entryOf(index));
    Set<String> machines = new HashSet<>();
    if (stored != null && Arrays.equals(stored.payload(), entry)) {
      for (Host host : stored.hosts()) {
        if (segment.members().contains(host.id)) {
          machines.add(host.member.machine());
        }
      }
    }
    scheduler.check(
        machines.size() >= quorum,
        Promise.DURABLE,
        () -> "entry %d of %s is synced on %s of %s".formatted(index, name, machines, segment));
  }

  private boolean isGarbage(long id) {
    Ledger ledger = ledgers.get(id);
    if (ledger == null) {
      return true;
    }
    Manifest manifest = manifestOf(ledger.log());
    return id < Math.max(manifest.openLedger(), manifest.ledgersFrom())
        && manifest.segments().stream().noneMatch(segment -> segment.ledger() == id);
  }

  private List<Host> holdersOf(long ledger, long entryId) {
    Stored stored = ledger(ledger).entries().get(entryId);
    return stored == null ? List.of() : stored.hosts();
  }

  private void check(boolean holds, Supplier<String> detail) {
    scheduler.check(holds, Promise.DURABLE, detail);
  }

  private Log log(String name) {
    return logs.computeIfAbsent(name, unused -> new Log());
  }

  private Ledger ledger(long id) {
    return Objects.requireNonNull(ledgers.get(id));
  }

  private Host host(String id) {
    return Objects.requireNonNull(hosts.get(id));
  }
}
