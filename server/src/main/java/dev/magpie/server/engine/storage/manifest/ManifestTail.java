package dev.magpie.server.engine.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last segments of a manifest that has been committed. A writer has its members sync this
 * before it relies on a new segment, so the disks know of every segment that holds acknowledged
 * entries, whatever becomes of the metadata.
 *
 * <p>A bookie stores it as the only entry of a ledger of its own, and so through its journal.
 *
 * @param segments never none
 * @param whole the manifest had no others
 */
public record ManifestTail(String log, List<Segment> segments, boolean whole) {
  private static final int SEGMENTS = 16;
  // Above all ids of the counter, and a multiple of the most logs, so that a log keeps its number.
  private static final long FIRST_ID = 900_000_000_000_000_000L;

  public ManifestTail {
    segments = List.copyOf(segments);
  }

  public static ManifestTail of(String log, Manifest manifest) {
    List<Segment> all = manifest.segments();
    int from = Math.max(0, all.size() - SEGMENTS);
    List<Segment> last = all.stream().skip(from).map(Segment::abridged).toList();
    return new ManifestTail(log, last, from == 0);
  }

  public static ManifestTail parse(byte[] bytes) {
    return Json.read(bytes, ManifestTail.class);
  }

  /** Whether a ledger with this id holds a tail, and not a segment. */
  public static boolean isStoredAs(long id) {
    return id >= FIRST_ID;
  }

  /** The open ledger of the tail that is stored under this id. */
  public static long openLedgerOf(long id) {
    return id - FIRST_ID;
  }

  /** Stands for the log in a request, which has no room for a name. It is positive. */
  public static long keyOf(String log) {
    return (Hashing.sha256().hashString(log, UTF_8).asLong() >>> 2) + 1;
  }

  public byte[] toBytes() {
    return Json.toBytes(this);
  }

  /** The id of the ledger that holds it. */
  public long id() {
    return FIRST_ID + open().ledger();
  }

  public Segment open() {
    return segments.get(segments.size() - 1);
  }

  /** Whether the manifest is from before this tail's last segment. */
  public boolean isAheadOf(Manifest manifest) {
    return open().ledger() > manifest.openLedger();
  }

  /** Whether it has the other's last segment, whoever its members have become. */
  public boolean confirms(ManifestTail other) {
    return segments.stream().anyMatch(segment -> isSame(segment, other.open()));
  }

  /** Whether it has another segment in the place of this one's first entry. */
  public boolean displaces(Segment other) {
    return segments.get(0).first() <= other.first()
        && segments.stream().noneMatch(segment -> isSame(segment, other));
  }

  /** The manifest with the segments that it has lost, or unchanged if they do not join on. */
  public Manifest completing(Manifest manifest) {
    Segment open = manifest.open();
    List<Segment> later =
        segments.stream().filter(segment -> segment.ledger() > manifest.openLedger()).toList();
    if (later.isEmpty() || (open != null && later.get(0).first() < open.first())) {
      return manifest;
    }
    if (later.size() == segments.size()) {
      return whole ? manifest.withSegments(inPlaceOf(open)) : manifest;
    }
    Segment shared = segments.get(segments.size() - later.size() - 1);
    // An open segment that stayed empty has been dropped by its successor.
    if (open == null
        || !(isSame(open, shared) || open.first() == later.get(0).first())
        || manifest.segments().stream().noneMatch(segment -> isSame(segment, shared))) {
      return manifest;
    }
    Manifest completed = manifest;
    for (Segment segment : later) {
      completed = completed.continuedBy(segment, manifest.epoch());
    }
    return completed;
  }

  /** These segments are abridged, so they take on what an empty one knew of its predecessors. */
  private List<Segment> inPlaceOf(@Nullable Segment open) {
    List<Segment> list = new ArrayList<>(segments);
    if (open != null && open.first() == list.get(0).first()) {
      list.set(0, list.get(0).replacing(open));
    }
    return list;
  }

  private static boolean isSame(Segment one, Segment other) {
    return one.ledger() == other.ledger() && one.first() == other.first();
  }
}
