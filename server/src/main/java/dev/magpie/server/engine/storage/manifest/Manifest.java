package dev.magpie.server.engine.storage.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata store knows of one log. The last segment is open, and the others closed.
 *
 * <p>Invariant: ledger ids rise along the list, and the last one's never falls.
 *
 * @param epoch of the writer that took the log last
 * @param drainsHeeded no node whose drain has this number or a lower one may become a member
 * @param ledgersFrom no ledger with a lower id may be added to the list; it never falls
 * @param untold the nodes to which a takeover would turn if the metadata lost the open segment, as
 *     long as they may not have its {@link ManifestTail}
 */
public record Manifest(
    long epoch,
    List<Segment> segments,
    long drainsHeeded,
    long ledgersFrom,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> untold) {
  static final Manifest EMPTY = new Manifest(0, List.of(), 0, 0);

  public Manifest {
    segments = List.copyOf(segments);
    untold = untold == null ? List.of() : List.copyOf(untold);
  }

  public Manifest(long epoch, List<Segment> segments, long drainsHeeded, long ledgersFrom) {
    this(epoch, segments, drainsHeeded, ledgersFrom, List.of());
  }

  /** The open segment's own members hear of it anyway. */
  public Manifest yetToTell(List<String> nodes) {
    Segment open = open();
    boolean same = open != null && Set.copyOf(open.members()).equals(Set.copyOf(nodes));
    return new Manifest(epoch, segments, drainsHeeded, ledgersFrom, same ? List.of() : nodes);
  }

  /** The same with another list, for putting it together from its {@link Pages} and back. */
  Manifest withSegments(List<Segment> list) {
    return new Manifest(epoch, list, drainsHeeded, ledgersFrom, untold);
  }

  public @Nullable Segment open() {
    return segments.isEmpty() ? null : segments.get(segments.size() - 1);
  }

  /** The open segment's ledger, or -1. */
  public long openLedger() {
    Segment open = open();
    return open == null ? -1 : open.ledger();
  }

  public long firstIndex() {
    return segments.isEmpty() ? 0 : segments.get(0).first();
  }

  /**
   * The place in the list of the last segment that begins by this index, or -1 if it is trimmed.
   */
  public int placeOf(long index) {
    int place = segments.size() - 1;
    while (place >= 0 && segments.get(place).first() > index) {
      place--;
    }
    return place;
  }

  /** The index at which the segment in this place ends; the open one has no end yet. */
  public long endOf(int place) {
    if (place + 1 == segments.size()) {
      return Long.MAX_VALUE;
    }
    Segment next = segments.get(place + 1);
    return next.first() - next.lostBefore();
  }

  /**
   * Whether the log still has what was durable below this index while this ledger was open, and no
   * end of it has been given up since.
   */
  public boolean continues(long ledger, long end) {
    int place = segments.stream().map(Segment::ledger).toList().indexOf(ledger);
    return place >= 0
        && endOf(place) >= end
        && segments.stream().skip(place + 1).allMatch(later -> later.lostBefore() == 0);
  }

  public Stretch stretchAt(int place) {
    Segment segment = segments.get(place);
    return place + 1 == segments.size()
        ? new Stretch(segment, Stretch.OPEN, null)
        : new Stretch(
            segment, segment.entryOf(endOf(place)), segments.get(place + 1).digestBefore());
  }

  /**
   * Picks this log's ledgers that it does not need and never will. By the invariant, a stale
   * manifest is as safe to ask as the latest.
   */
  public LongPredicate garbage() {
    Set<Long> listed = segments.stream().map(Segment::ledger).collect(Collectors.toSet());
    return ledger -> ledger < Math.max(openLedger(), ledgersFrom) && !listed.contains(ledger);
  }

  /**
   * Whether the log has gone on past this ledger, which it neither lists, nor has trimmed or
   * dropped as empty. Either it was never listed, or the metadata has gone back in time and lost
   * it.
   */
  public boolean hasSkipped(long ledger) {
    if (ledger >= openLedger()) {
      return false;
    }
    Segment next = segments.stream().filter(s -> s.ledger() >= ledger).findFirst().orElseThrow();
    boolean trimmed =
        next.first() == firstIndex()
            && next.first() > 0
            && next.replaced().stream().allMatch(empty -> empty > ledger);
    return next.ledger() != ledger && !next.replaced().contains(ledger) && !trimmed;
  }

  /** Whether a takeover or a roll-over may still continue the log with this ledger. */
  public boolean mayYetList(long ledger) {
    return ledger > openLedger() && ledger >= ledgersFrom;
  }

  /** Closes the open segment where the next begins, and drops it if that leaves it empty. */
  public Manifest continuedBy(Segment next, long writersEpoch) {
    List<Segment> list = new ArrayList<>(segments);
    Segment open = open();
    if (open != null && (next.ledger() <= open.ledger() || next.first() < open.first())) {
      throw new IllegalArgumentException(next + " cannot follow " + open);
    }
    if (open != null && open.first() == next.first()) {
      list.set(list.size() - 1, next.replacing(open));
    } else {
      list.add(next);
    }
    return new Manifest(writersEpoch, list, drainsHeeded, ledgersFrom)
        .yetToTell(open == null ? List.of() : open.members());
  }

  public Manifest trimmedBefore(long index) {
    return new Manifest(
        epoch,
        segments.subList(Math.max(0, placeOf(index)), segments.size()),
        drainsHeeded,
        ledgersFrom,
        untold);
  }

  /** Changes a closed segment's members, unless somebody else has changed them. */
  public Manifest withMembers(Segment segment, List<String> members) {
    List<Segment> list = new ArrayList<>(segments);
    int place = list.indexOf(segment);
    if (place >= 0 && place < list.size() - 1) {
      list.set(place, segment.withMembers(members));
    }
    return new Manifest(epoch, list, drainsHeeded, ledgersFrom, untold);
  }

  /**
   * Takes the segments of a storage node's copy if that has seen more of the log. The epoch and the
   * drains stay, since they must fit the rest of the metadata.
   *
   * @param foreign this manifest comes from another branch, and so yields to any copy
   */
  public Manifest restoredFrom(Manifest copy, boolean foreign) {
    boolean copyWins =
        foreign
            || copy.openLedger() > openLedger()
            || (copy.openLedger() == openLedger() && copy.firstIndex() >= firstIndex());
    return copyWins
        ? new Manifest(epoch, copy.segments, drainsHeeded, copy.ledgersFrom, copy.untold)
        : this;
  }

  /**
   * Whether this one has every entry of an earlier manifest in the same ledger, unless it has
   * trimmed a closed segment.
   *
   * @param durableEnd how far the earlier one's open segment is known to be durable
   */
  public boolean keeps(Manifest earlier, long durableEnd) {
    Map<Long, Long> ends = new HashMap<>();
    for (int place = 0; place < segments.size(); place++) {
      ends.put(segments.get(place).ledger(), endOf(place));
    }
    for (int place = 0; place < earlier.segments.size(); place++) {
      Segment segment = earlier.segments.get(place);
      boolean open = place == earlier.segments.size() - 1;
      long end = open ? durableEnd : earlier.endOf(place);
      boolean kept = ends.getOrDefault(segment.ledger(), segment.first()) >= end;
      if (open ? !kept || firstIndex() > segment.first() : !kept && end > firstIndex()) {
        return false;
      }
    }
    return true;
  }

  public int segmentsOn(String node) {
    return (int) segments.stream().filter(segment -> segment.members().contains(node)).count();
  }

  public Manifest heeding(long drain) {
    return new Manifest(epoch, segments, Math.max(drainsHeeded, drain), ledgersFrom, untold);
  }

  /** Changes nothing if no ledger below this id could still follow the open one. */
  public Manifest refusingLedgersBelow(long ledger) {
    return ledger <= Math.max(openLedger() + 1, ledgersFrom)
        ? this
        : new Manifest(epoch, segments, drainsHeeded, ledger, untold);
  }
}
