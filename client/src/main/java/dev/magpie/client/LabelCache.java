package dev.magpie.client;

import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks an event's labels and joins them with its client's. It remembers what it has seen lately,
 * so that events with the same labels share one tuple, and cost a lookup. Thread-safe without a
 * lock: a thread that misses another's entry only makes it again.
 */
final class LabelCache {
  /** For all clients without labels of their own. */
  static final LabelCache PLAIN = new LabelCache(Map.of());

  private static final int SLOTS = 8192;

  /** An event's labels, and why any others were left out. */
  static final class Checked {
    final Labels labels;
    final List<Refusal> faults;
    private final Object given;
    private boolean charged;

    private Checked(Object given, Labels labels, List<Refusal> faults) {
      this.given = given;
      this.labels = labels;
      this.faults = List.copyOf(faults);
    }

    /** What the tuple takes on the heap, for the first event that holds it. For the others, 0. */
    int takeCharge() {
      if (charged) {
        return 0;
      }
      charged = true;
      return labels.heapBytes();
    }
  }

  /** For an event without labels of its own. */
  final Checked common;

  private final @Nullable Checked[] slots = new Checked[SLOTS];

  private LabelCache(Map<String, ?> labels) {
    List<Refusal> faults = new ArrayList<>();
    common = new Checked(labels, Labels.NONE.with(labels, faults::add), faults);
    common.charged = true;
  }

  static LabelCache of(Map<String, ?> common) {
    return common.isEmpty() ? PLAIN : new LabelCache(common);
  }

  Checked check(@Nullable Labels own) {
    if (own == null || own.isEmpty()) {
      return common;
    }
    int slot = slotOf(own);
    Checked known = find(slot, own);
    if (known != null) {
      return known;
    }
    return keep(
        slot,
        common.labels.isEmpty() ? new Checked(own, own, common.faults) : join(own, own.asMap()));
  }

  Checked check(@Nullable Map<String, ?> own) {
    if (own == null || own.isEmpty()) {
      return common;
    }
    Checked known = find(slotOf(own), own);
    if (known != null) {
      return known;
    }
    // The caller may change its map afterwards, or a value such as a counter.
    Map<String, ?> copy = new HashMap<>(own);
    Checked checked = join(copy, copy);
    boolean constant =
        checked.faults.size() == common.faults.size()
            && copy.values().stream()
                .allMatch(
                    one -> one instanceof String || one instanceof Integer || one instanceof Long);
    return constant ? keep(slotOf(copy), checked) : checked;
  }

  private Checked join(Object given, Map<String, ?> own) {
    List<Refusal> faults = new ArrayList<>(common.faults);
    return new Checked(given, common.labels.with(own, faults::add), faults);
  }

  /** The first of a pair. */
  private static int slotOf(Object given) {
    return ((given.hashCode() * 0x9E3779B9) >>> 16) & (SLOTS - 2);
  }

  @SuppressWarnings("ReferenceEquality") // A handle is the same object every time.
  private @Nullable Checked find(int slot, Object given) {
    for (int i = slot; i < slot + 2; i++) {
      Checked known = slots[i];
      if (known != null && (known.given == given || known.given.equals(given))) {
        return known;
      }
    }
    return null;
  }

  private Checked keep(int slot, Checked checked) {
    slots[slot + 1] = slots[slot];
    slots[slot] = checked;
    return checked;
  }
}
