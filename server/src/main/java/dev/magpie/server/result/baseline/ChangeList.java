package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Collects the changes of one window, and carries on those of the window before. */
final class ChangeList {
  /** What has differed for this long, in windows that teach, is the new normal. */
  static final long ACCEPTED_AFTER_MS = 6 * 3_600_000;

  /** Nothing is compared with a baseline of fewer windows. */
  static final int MIN_WINDOWS = 3;

  enum Verdict {
    USUAL,
    /** The baseline must not learn from this window. */
    CHANGED,
    /** The baseline must begin anew. */
    ACCEPTED
  }

  /**
   * A change, and how many windows since its first taught nothing.
   *
   * @param figuresOf the window of its figures, or one of the two constants
   */
  record Listed(Change change, long skipped, long figuresOf) {
    /** The last one that the baseline was given. So its bytes stay the same in a quiet time. */
    static final long LAST_WINDOW = -1;

    /** Format 11 does not store it. */
    static final long UNKNOWN_WINDOW = -2;

    Listed(Change change, long skipped) {
      this(change, skipped, LAST_WINDOW);
    }

    /** After this window has told nothing new of it. */
    Listed repeatedIn(long window) {
      return figuresOf == LAST_WINDOW ? new Listed(change, skipped, window - 1) : this;
    }

    /** As the last window's result lists it. */
    Change shownIn(long window) {
      return figuresOf == UNKNOWN_WINDOW
          ? change
          : change.withFiguresOf(figuresOf == LAST_WINDOW ? window : figuresOf);
    }

    /** After the windows {@code [from, end)} have taught nothing. It may have begun among them. */
    Listed skipping(long from, long end) {
      return new Listed(change, skipped + end - Math.max(from, change.since()), figuresOf);
    }

    /** Only the change. */
    void writeTo(ByteSink out) {
      out.text(change.kind()).text(change.name()).signed(change.since());
      out.signed(Double.doubleToLongBits(change.usual()));
      out.signed(Double.doubleToLongBits(change.now()));
    }

    static Change readChange(ByteSource in) {
      return new Change(
          in.text(),
          in.text(),
          in.signed(),
          Double.longBitsToDouble(in.signed()),
          Double.longBitsToDouble(in.signed()));
    }
  }

  private final long window;
  private final long windowMs;
  private final WindowQuality quality;
  private final Map<String, Listed> byKey = new HashMap<>();
  private final List<Listed> found = new ArrayList<>();
  private final Set<Listed> repeated = new HashSet<>();

  ChangeList(long window, long windowMs, WindowQuality quality, List<Listed> before) {
    this.window = window;
    this.windowMs = windowMs;
    this.quality = quality;
    before.forEach(listed -> byKey.put(listed.change.kind() + listed.change.name(), listed));
  }

  /**
   * Lists a change if there is one. It takes more to begin one than to keep it, so that none
   * flickers.
   *
   * @param lasts whether the window shows enough to keep it, whatever it lacks
   * @param mayLast whether it might, if it had just its own events. In a window that teaches
   *     nothing, a change that only may last is repeated with its old figures
   */
  Verdict judge(
      String kind,
      String name,
      double usual,
      double now,
      boolean lasts,
      BooleanSupplier mayLast,
      BooleanSupplier begins) {
    Listed before = byKey.get(kind + name);
    if (before != null && !lasts && !quality.teaches() && mayLast.getAsBoolean()) {
      repeated.add(before);
      return Verdict.CHANGED;
    }
    if (!lasts || (before == null && !begins.getAsBoolean())) {
      return Verdict.USUAL;
    }
    long since = before == null ? window : before.change.since();
    long skipped = before == null ? 0 : before.skipped;
    if (quality.teaches() && (window - since - skipped) * windowMs >= ACCEPTED_AFTER_MS) {
      return Verdict.ACCEPTED;
    }
    double scale =
        kind.equals(Change.REGION_FAILING) || kind.equals(Change.LABEL_FAILING) ? 1e6 : 1;
    Change change =
        new Change(
            kind, name, since, Math.rint(usual * scale) / scale, Math.rint(now * scale) / scale);
    found.add(new Listed(change, skipped));
    return Verdict.CHANGED;
  }

  /** For a region or a label of which the window says nothing. */
  void repeat(String name, String... kinds) {
    Stream.of(kinds)
        .map(kind -> byKey.get(kind + name))
        .filter(Objects::nonNull)
        .forEach(repeated::add);
  }

  /** Whether this window says nothing about it, so that its figures are an earlier window's. */
  boolean isRepeated(Listed listed) {
    return repeated.contains(listed);
  }

  /** Those that the window before listed. */
  List<String> namesOf(String kind) {
    return byKey.values().stream()
        .map(Listed::change)
        .filter(change -> change.kind().equals(kind))
        .map(Change::name)
        .toList();
  }

  /** By kind, and then the largest difference first. */
  List<Listed> toList() {
    return Stream.concat(found.stream(), repeated.stream())
        .sorted(
            Comparator.comparing(
                Listed::change,
                Comparator.comparingInt((Change change) -> Change.KINDS.indexOf(change.kind()))
                    .thenComparingDouble(change -> -Math.abs(change.now() - change.usual()))
                    .thenComparing(Change::name)))
        .toList();
  }
}
