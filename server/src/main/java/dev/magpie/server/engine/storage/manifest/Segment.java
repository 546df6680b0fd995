package dev.magpie.server.engine.storage.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a log, held in one ledger. It ends where the next segment begins; whatever the
 * ledger holds beyond that is not part of the log.
 *
 * <p>The ledger's entry 0 is a marker, which is durable before the segment is recorded. So a
 * segment that was never written to can be told from one whose copies are all gone.
 *
 * @param first the log index of the ledger's entry 1
 * @param members the nodes that should hold it. If one shared the writer's machine and there are
 *     four, it is the first.
 * @param lostBefore so many indexes before {@code first} belong to no segment. They stand for
 *     entries that an operator gave up when no disk could tell how many there were.
 * @param replaced the ledgers of all segments that began here too, and were dropped from the
 *     manifest because they had stayed empty, oldest first
 * @param digestBefore the checksum of the last entry of the segment before, if that had four
 *     members
 * @param unheardBefore the member of such a segment without whom a takeover found its end, if any
 * @param leftOut the member of three that was down when it began, if any. Its writer sends that one
 *     no entry, so each receipt takes both others.
 * @param allThree it has three members, and each receipt takes all of them. Without this, nothing
 *     is known: a node of 0.4 drops it when it writes the manifest.
 */
public record Segment(
    long ledger,
    long first,
    List<String> members,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lostBefore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> replaced,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer digestBefore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unheardBefore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> leftOut,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allThree) {
  // So many of the replaced ledgers go wherever a segment must be small.
  private static final int LATELY_REPLACED = 32;
  // The first index of a stub, which no segment of a log has.
  private static final long STUB = -1;

  public Segment {
    members = List.copyOf(members);
    replaced = replaced == null ? List.of() : List.copyOf(replaced);
    unheardBefore = unheardBefore == null ? List.of() : List.copyOf(unheardBefore);
    leftOut = leftOut == null ? List.of() : List.copyOf(leftOut);
  }

  public Segment(
      long ledger, long first, List<String> members, long lostBefore, List<Long> replaced) {
    this(ledger, first, members, lostBefore, replaced, null, List.of(), List.of(), false);
  }

  public Segment(long ledger, long first, List<String> members, long lostBefore) {
    this(ledger, first, members, lostBefore, List.of());
  }

  public Segment(long ledger, long first, List<String> members) {
    this(ledger, first, members, 0);
  }

  Segment withMembers(List<String> nodes) {
    return new Segment(
        ledger, first, nodes, lostBefore, replaced, digestBefore, unheardBefore, leftOut, allThree);
  }

  /** The same, behind a segment that was closed with this digest. */
  public Segment after(@Nullable Integer digest) {
    return new Segment(
        ledger, first, members, lostBefore, replaced, digest, unheardBefore, leftOut, allThree);
  }

  /** The same, behind a segment that a takeover has closed without these members. */
  public Segment withoutHearing(List<String> unheard) {
    return new Segment(
        ledger, first, members, lostBefore, replaced, digestBefore, unheard, leftOut, allThree);
  }

  /** The same, with the rule by which its writer gives receipts. That never changes. */
  public Segment writtenWith(int quorum, List<String> without) {
    boolean all = members.size() == 3 && quorum == 3;
    return new Segment(
        ledger, first, members, lostBefore, replaced, digestBefore, unheardBefore, without, all);
  }

  /** This one in the place of a segment that has stayed empty. */
  Segment replacing(Segment empty) {
    List<Long> all =
        Stream.of(empty.replaced, List.of(empty.ledger), replaced)
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList();
    return new Segment(
        ledger,
        first,
        members,
        empty.lostBefore,
        all,
        empty.digestBefore,
        empty.unheardBefore,
        leftOut,
        allThree);
  }

  /** The same with only the last few of the ledgers that it has replaced. */
  Segment abridged() {
    int size = replaced.size();
    return size <= LATELY_REPLACED
        ? this
        : withReplaced(replaced.subList(size - LATELY_REPLACED, size));
  }

  /**
   * The list as it is stored. Each segment is {@link #abridged}, and follows a stub for each ledger
   * that this leaves out. So those fill {@link Pages} as segments do, however many there are.
   */
  static List<Segment> withStubs(List<Segment> segments) {
    List<Segment> stored = new ArrayList<>();
    for (Segment segment : segments) {
      for (int i = 0; i < segment.replaced.size() - LATELY_REPLACED; i++) {
        stored.add(new Segment(segment.replaced.get(i), STUB, List.of()));
      }
      stored.add(segment.abridged());
    }
    return stored;
  }

  /** Undoes {@link #withStubs}. */
  static List<Segment> withoutStubs(List<Segment> stored) {
    List<Segment> segments = new ArrayList<>();
    List<Long> ledgers = new ArrayList<>();
    for (Segment segment : stored) {
      if (segment.first == STUB) {
        ledgers.add(segment.ledger);
      } else if (ledgers.isEmpty()) {
        segments.add(segment);
      } else {
        ledgers.addAll(segment.replaced);
        segments.add(segment.withReplaced(ledgers));
        ledgers.clear();
      }
    }
    return segments;
  }

  private Segment withReplaced(List<Long> ledgers) {
    return new Segment(
        ledger,
        first,
        members,
        lostBefore,
        ledgers,
        digestBefore,
        unheardBefore,
        leftOut,
        allThree);
  }

  /**
   * How many of a ledger's members have each acknowledged entry at least. A writer may await more.
   */
  public static int quorumOf(int members) {
    return hasSpare(members) ? 3 : Math.min(2, members);
  }

  /**
   * Whether any two quorums share two members, so that one which has silently gone back is
   * outvoted.
   */
  public static boolean hasSpare(int members) {
    return members == 4;
  }

  public boolean hasSpare() {
    return hasSpare(members.size());
  }

  /**
   * Whether the node's word counts between two versions of an entry. The first member may have gone
   * back together with the writer, and have taken both.
   */
  public boolean hasVote(String node) {
    return members.indexOf(node) > 0;
  }

  public long entryOf(long index) {
    return index - first + 1;
  }

  public long indexOf(long entry) {
    return first + entry - 1;
  }
}
