package dev.magpie.server.pipeline.baseline;

import dev.magpie.protocol.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Collects the changes of one window, and carries on those of the window before. */
final class ChangeList {
  /** What has differed for this long, in whole windows, is the new normal. */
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

  /** A change, and how many windows since its first were not whole. */
  record Listed(Change change, long skipped) {}

  private final long window;
  private final long windowMs;
  private final Map<String, Listed> byKey = new HashMap<>();
  private final List<Listed> found = new ArrayList<>();

  ChangeList(long window, long windowMs, List<Listed> before) {
    this.window = window;
    this.windowMs = windowMs;
    before.forEach(listed -> byKey.put(listed.change.kind() + listed.change.name(), listed));
  }

  /**
   * Lists a change if there is one. It takes more to begin one than to keep it, so that none
   * flickers.
   */
  Verdict judge(
      String kind, String name, double usual, double now, boolean lasts, BooleanSupplier begins) {
    Listed before = byKey.get(kind + name);
    if (!lasts || (before == null && !begins.getAsBoolean())) {
      return Verdict.USUAL;
    }
    long since = before == null ? window : before.change.since();
    long skipped = before == null ? 0 : before.skipped;
    if ((window - since - skipped) * windowMs >= ACCEPTED_AFTER_MS) {
      return Verdict.ACCEPTED;
    }
    double scale = kind.equals(Change.REGION_FAILING) ? 1e6 : 1;
    Change change =
        new Change(
            kind, name, since, Math.rint(usual * scale) / scale, Math.rint(now * scale) / scale);
    found.add(new Listed(change, skipped));
    return Verdict.CHANGED;
  }

  /** By kind, and then the largest difference first. */
  List<Listed> toList() {
    return found.stream()
        .sorted(
            Comparator.comparing(
                Listed::change,
                Comparator.comparingInt((Change change) -> Change.KINDS.indexOf(change.kind()))
                    .thenComparingDouble(change -> -Math.abs(change.now() - change.usual()))
                    .thenComparing(Change::name)))
        .toList();
  }
}
