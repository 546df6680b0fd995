package dev.magpie.server.group.retry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Which of one session's recent batches a group has saved, with their digests and window
 * assignments. A high-water mark would not do: batch 6 may be saved while batch 5 is still being
 * retried.
 *
 * <p>Invariant: the history holds every batch that the group ever saved under this name whose
 * sequence is at least {@code floor}, and whose time is at least {@code knownFromMs}. So it is
 * always safe to raise the floor.
 *
 * <p>Until a batch has taken a sequence, the history may hold any number of bars for it. Each keeps
 * out the events with one digest.
 */
public abstract class Session {
  static final int REMEMBERED = 1024;
  static final int ABSENT = -1;

  /** Room for this many batches is part of every session's own cost. */
  static final int BASE_DEPTH = 4;

  /** One batch in the history, and in a checkpoint. */
  static final int BATCH_BYTES = Long.BYTES + 9;

  // A batch is a long: its digest, the number of its window assignment, and the low bits of its
  // sequence.
  private static final int SEQUENCE_BITS = Integer.numberOfTrailingZeros(REMEMBERED);
  static final int MAX_ASSIGNMENTS = 1 << (Integer.SIZE - SEQUENCE_BITS);

  /** In place of a window assignment's number, marks a bar. */
  static final int BAR = MAX_ASSIGNMENTS - 1;

  private static final long[] NOTHING = {};

  public final Account.Source source;
  private final long knownFromMs;
  private long floor;
  private long highest;
  private long newestMs;
  private int idleSeals;
  // Whether the watermark of its highest batch says that no more will come.
  protected boolean leaving;
  // In order of sequence, all within [floor, floor + REMEMBERED).
  private long[] history = NOTHING;
  private int size;

  protected Session(Account.Source source, long floor, long knownFromMs) {
    this.source = source;
    this.floor = floor;
    this.highest = floor - 1;
    this.knownFromMs = knownFromMs;
  }

  /** Reads what {@link #writeHistoryTo} wrote. */
  protected Session(ByteSource in, Account.Source source) {
    this(source, in.unsigned(), in.unsigned());
    highest += in.unsigned();
    newestMs = in.unsigned();
    idleSeals = (int) in.unsigned();
    size = in.count();
    history = size == 0 ? NOTHING : new long[capacityFor(size)];
    long sequence = floor;
    for (int i = 0; i < size; i++) {
      sequence += in.unsigned();
      history[i] = pack(sequence, in.fixed(), (int) in.unsigned());
    }
  }

  public long floor() {
    return floor;
  }

  public long highest() {
    return highest;
  }

  /** An earlier session of the same name may have saved batches that were made before this time. */
  long knownFromMs() {
    return knownFromMs;
  }

  /** No batch that it saved was made after this time. */
  public long newestMs() {
    return newestMs;
  }

  void noteTime(long madeMs) {
    newestMs = Math.max(newestMs, madeMs);
  }

  /** The batch's place in the history, or {@link #ABSENT}. */
  int find(long sequence) {
    int place = placeOf(sequence);
    return isBatchAt(place, sequence) ? place : ABSENT;
  }

  private boolean isBatchAt(int place, long sequence) {
    return place < size && sequenceAt(place) == sequence && assignmentAt(place) != BAR;
  }

  boolean bars(long sequence, int digest) {
    for (int place = placeOf(sequence); place < size && sequenceAt(place) == sequence; place++) {
      if (history[place] == pack(sequence, digest, BAR)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The first batch from this one on that has not come, and still may.
   *
   * @param resends whether a withdrawn batch counts as missing, since its events will come again
   */
  public long firstMissingFrom(long sequence, boolean resends) {
    long missing = Math.max(sequence, floor);
    for (int place = placeOf(missing);
        isBatchAt(place, missing)
            && !(resends && assignmentAt(place) == WindowAssignments.WITHDRAWN);
        place++) {
      missing++;
    }
    return missing;
  }

  /** The highest number below this one that a batch has taken, or that lies below the floor. */
  public long lastTakenBelow(long sequence) {
    int place = placeOf(sequence) - 1;
    while (place >= 0 && assignmentAt(place) == BAR) {
      place--;
    }
    return place < 0 ? floor - 1 : sequenceAt(place);
  }

  int digestAt(int place) {
    return (int) (history[place] >> Integer.SIZE);
  }

  int assignmentAt(int place) {
    return (int) history[place] >>> SEQUENCE_BITS;
  }

  /** Notes a batch that is not saved yet. */
  void add(BatchHead batch, int assignment) {
    long sequence = batch.id().sequence();
    leaving = sequence < highest ? leaving : batch.retryInfo().watermarkMs() == Long.MAX_VALUE;
    highest = Math.max(highest, sequence);
    idleSeals = 0;
    raiseFloor(Math.max(batch.settledBelow(), highest - REMEMBERED + 1));
    if (size >= source.account.depth) {
      raiseFloor(Math.min(sequence, sequenceAt(0)) + 1);
    }
    // In a replay, the floor can be above a batch if this node has less memory than the writer had.
    if (sequence >= floor) {
      insert(sequence, batch.retryInfo().digest(), assignment);
    }
  }

  /** Whether its last watermark says that no more will come, and no batch before it is missing. */
  boolean hasLeft() {
    return leaving && firstMissingFrom(floor, false) > highest;
  }

  /** Whether its sender may have unanswered batches on disk, given the session's name. */
  boolean mayHaveSpooled(String name) {
    return name.startsWith(BatchId.SPOOLING) && !hasLeft();
  }

  int idleSeals() {
    return idleSeals;
  }

  void endSilence() {
    idleSeals = 0;
  }

  /** Returns how many seals have passed since the last batch or retry. */
  long age() {
    idleSeals = Math.min(idleSeals, Integer.MAX_VALUE - 1) + 1;
    return idleSeals;
  }

  /** Forgets all but this many of the latest batches, and frees the room that is not needed. */
  void keepLatest(int batches) {
    if (size > batches) {
      raiseFloor(sequenceAt(size - batches - 1) + 1);
    }
    if (history.length > capacityFor(size)) {
      history = size == 0 ? NOTHING : Arrays.copyOf(history, capacityFor(size));
    }
  }

  /** What the history takes beyond {@link #BASE_DEPTH}. */
  long historyBytes() {
    return (long) BATCH_BYTES * Math.max(0, history.length - BASE_DEPTH);
  }

  void renumberAssignments(IntUnaryOperator renumbering) {
    for (int i = 0; i < size; i++) {
      if (assignmentAt(i) != BAR) {
        history[i] = pack(sequenceAt(i), digestAt(i), renumbering.applyAsInt(assignmentAt(i)));
      }
    }
  }

  /** All but {@link #leaving}, which the format packs with what a subclass adds. */
  protected void writeHistoryTo(ByteSink out) {
    out.unsigned(floor).unsigned(knownFromMs).unsigned(highest + 1 - floor);
    out.unsigned(newestMs).unsigned(idleSeals).unsigned(size);
    long previous = floor;
    for (int i = 0; i < size; i++) {
      out.unsigned(sequenceAt(i) - previous).fixed(digestAt(i)).unsigned(assignmentAt(i));
      previous = sequenceAt(i);
    }
  }

  private void insert(long sequence, int digest, int assignment) {
    if (size == history.length) {
      history = Arrays.copyOf(history, capacityFor(size + 1));
    }
    int place = placeOf(sequence);
    // A batch replaces the bars of its sequence, since it keeps all other events out.
    int next = assignment == BAR || place == size ? place : placeOf(sequence + 1);
    System.arraycopy(history, next, history, place + 1, size - next);
    size += place + 1 - next;
    history[place] = pack(sequence, digest, assignment);
  }

  private void raiseFloor(long sequence) {
    if (sequence > floor) {
      int dropped = placeOf(sequence);
      size -= dropped;
      System.arraycopy(history, dropped, history, 0, size);
      floor = sequence;
    }
  }

  /** How many batches of the history have a lower sequence. */
  private int placeOf(long sequence) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sequenceAt(middle) < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long sequenceAt(int place) {
    return floor + ((history[place] - floor) & (REMEMBERED - 1));
  }

  private static long pack(long sequence, int digest, int assignment) {
    return (long) digest << Integer.SIZE
        | (long) assignment << SEQUENCE_BITS
        | sequence % REMEMBERED;
  }

  private static int capacityFor(int batches) {
    return batches <= BASE_DEPTH ? BASE_DEPTH : Integer.highestOneBit(batches - 1) * 2;
  }
}
