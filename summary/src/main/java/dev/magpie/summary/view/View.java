package dev.magpie.summary.view;

import static dev.magpie.summary.view.Selection.require;

import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What to keep of a window's events. It has no name: summaries know it by its {@link #id}, so a
 * view that is defined anew never mixes with the old one. Immutable.
 */
public final class View {
  /** A table with up to so many rows is exact. */
  public static final int DEFAULT_ROWS = 1024;

  /** A row with up to so many units has exact sums. */
  public static final int MAX_UNITS = 32;

  static final int MAX_ROWS = Selection.MAX_VALUES;

  private static final Envelope ENVELOPE = new Envelope('D', 1);

  // The kinds, as they are written.
  private static final int EACH_LABEL = 0;
  private static final int CHOSEN_KEYS = 1;
  private static final int OBJECTIVE = 2;

  /** The built-in view, with a table for each label's key. Events without labels cost nothing. */
  public static final View LABELS = new View(EACH_LABEL, Selection.of(), DEFAULT_ROWS, 0);

  private final int kind;
  private final Selection selection;
  private final int rows;
  private final long underUs;
  private final long id;

  private View(int kind, Selection selection, int rows, long underUs) {
    require(rows >= 1 && rows <= MAX_ROWS, "a view keeps 1 to " + MAX_ROWS + " rows");
    require(underUs >= 0 && underUs <= LatencySummary.MAX_VALUE, "under must lie in [0, 2^40)");
    this.kind = kind;
    this.selection = selection;
    this.rows = rows;
    this.underUs = underUs;
    this.id = digestOf(toBytes());
  }

  /** One table. Given a question, it is the view that would have kept the answer. */
  public static View of(Selection selection) {
    return new View(CHOSEN_KEYS, selection, DEFAULT_ROWS, 0);
  }

  /** The same from a user's words. With no merchants it takes them all. */
  public static View of(List<String> by, Map<String, List<String>> where, List<String> merchants) {
    Selection all = new Selection(by, setsOf(where));
    if (merchants.isEmpty()) {
      return of(all);
    }
    require(!where.containsKey(Selection.MERCHANT), "where names merchants, and so does the list");
    return of(all.where(Selection.MERCHANT, Set.copyOf(merchants)));
  }

  /** An objective's view of all traffic, and then that of its merchants if it has any. */
  public static List<View> objectives(
      Map<String, List<String>> where, long underUs, List<String> merchants) {
    View all = objective(setsOf(where), underUs);
    return merchants.isEmpty()
        ? List.of(all)
        : List.of(all, objective(setsOf(where), underUs, Set.copyOf(merchants)));
  }

  private static Map<String, Set<String>> setsOf(Map<String, List<String>> where) {
    Map<String, Set<String>> sets = new HashMap<>();
    where.forEach((key, values) -> sets.put(key, values == null ? Set.of() : Set.copyOf(values)));
    return sets;
  }

  /** One exact row, which counts the events that failed or took longer than this. */
  public static View objective(Map<String, Set<String>> where, long underUs) {
    return new View(OBJECTIVE, new Selection(List.of(), where), 1, underUs);
  }

  /** The same, with an exact row for each of these merchants, and nothing of the others. */
  public static View objective(
      Map<String, Set<String>> where, long underUs, Set<String> merchants) {
    require(!where.containsKey(Selection.MERCHANT), "where names merchants, and so does the list");
    Selection listed =
        new Selection(List.of(Selection.MERCHANT), where).where(Selection.MERCHANT, merchants);
    return new View(OBJECTIVE, listed, merchants.size(), underUs);
  }

  /** With another limit on each table's rows. */
  public View withRows(int limit) {
    require(kind != OBJECTIVE, "an objective keeps all its rows");
    return new View(kind, selection, limit, 0);
  }

  /** The first 64 bits of the SHA-256 of its bytes. */
  public long id() {
    return id;
  }

  public Selection selection() {
    return selection;
  }

  public int rows() {
    return rows;
  }

  /** Its rows have bad events in the place of percentiles and amounts. */
  public boolean isObjective() {
    return kind == OBJECTIVE;
  }

  /** Whether it is neither an objective nor the built-in view. */
  public boolean isDeclared() {
    return kind == CHOSEN_KEYS;
  }

  /** Only an objective has one. */
  public long underUs() {
    return underUs;
  }

  boolean hasEachLabel() {
    return kind == EACH_LABEL;
  }

  /** How many values name a row. */
  int width() {
    return hasEachLabel() ? 1 : selection.by().size();
  }

  /** Whether its summaries can answer this. */
  public boolean fits(Selection question) {
    if (!hasEachLabel()) {
      return selection.covers(question);
    }
    Set<String> keys = question.keys();
    return keys.size() == 1 && keys.stream().allMatch(Selection::isLabel);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  private void writeTo(WireWriter out) {
    out.writeByte(kind);
    out.writeVarint(rows);
    if (kind == OBJECTIVE) {
      out.writeVarint(underUs);
    }
    if (kind != EACH_LABEL) {
      selection.writeTo(out);
    }
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static View fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, View::readFrom);
  }

  private static View readFrom(WireReader in) {
    int kind = in.readInt("a view's kind", EACH_LABEL, OBJECTIVE);
    int rows = in.readInt("a view's rows", 1, MAX_ROWS);
    long underUs = kind == OBJECTIVE ? in.readVarint() : 0;
    Selection selection = kind == EACH_LABEL ? Selection.of() : Selection.readFrom(in);
    if (kind == OBJECTIVE) {
      boolean listed = selection.by().equals(List.of(Selection.MERCHANT));
      int needed = listed ? selection.where().getOrDefault(Selection.MERCHANT, Set.of()).size() : 1;
      WireReader.check(
          (listed || selection.by().isEmpty()) && rows == needed, "an objective is not exact");
    }
    return new View(kind, selection, rows, underUs);
  }

  private static long digestOf(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof View view && id == view.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return "view " + Long.toHexString(id);
  }
}
