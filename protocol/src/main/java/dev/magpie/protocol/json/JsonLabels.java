package dev.magpie.protocol.json;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the labels and amounts of a batch in JSON, and what is wrong with them. The batch's own
 * labels may follow its events, so the two are joined at the end. Not thread-safe.
 */
final class JsonLabels {
  /** In place of an event's index. */
  static final int BATCH = -1;

  private record Own(int index, Labels labels, @Nullable Amount amount) {}

  /** An event's labels with the batch's, and those for which there was no room. */
  private record Joined(Labels labels, List<Refusal> faults) {}

  private final List<Own> described = new ArrayList<>();
  private final List<Refusal> commonFaults = new ArrayList<>();
  private final List<Receipt.Ignored> ignored = new ArrayList<>();
  private Labels common = Labels.NONE;
  private long unlistedCommonFaults;
  private long unlisted;
  private final Map<Labels, Labels> tuples = new HashMap<>();
  private long tupleBytes;

  /** For the batch, or for each event in order. */
  void describe(int index, Labels labels, @Nullable Amount amount) {
    if (index == BATCH) {
      common = labels;
    } else if (!labels.isEmpty() || amount != null) {
      described.add(new Own(index, labels, amount));
    }
  }

  void ignore(int index, Refusal fault) {
    if (index == BATCH && commonFaults.size() < Labels.MAX_COUNT) {
      commonFaults.add(fault);
    } else if (index == BATCH) {
      unlistedCommonFaults++;
    } else if (ignored.size() < Receipt.MAX_IGNORED) {
      ignored.add(
          new Receipt.Ignored(
              index,
              BatchJson.printable(String.valueOf(fault.field())),
              BatchJson.printable(fault.detail())));
    } else {
      unlisted++;
    }
  }

  /**
   * The batch keeps the bare one's retry info. So a retry is known whatever its labels are.
   *
   * @param bare made of the events, which have no labels yet
   */
  BatchJson.Parsed finish(Batch bare, BatchBuilder events) {
    unlisted += unlistedCommonFaults * bare.size();
    for (Refusal fault : commonFaults) {
      for (int index = 0; index < bare.size(); index++) {
        ignore(index, fault);
      }
    }
    Batch batch =
        described.isEmpty() && common.isEmpty() ? bare : encode(joinAll(bare.size()), bare, events);
    ignored.sort(Comparator.comparingInt(Receipt.Ignored::index));
    return new BatchJson.Parsed(bare, batch, ignored, unlisted);
  }

  private List<Own> joinAll(int size) {
    if (common.isEmpty()) {
      return described;
    }
    Map<Labels, Joined> known = new HashMap<>();
    List<Own> all = new ArrayList<>(size);
    for (int index = 0, next = 0; index < size; index++) {
      if (next == described.size() || described.get(next).index != index) {
        all.add(new Own(index, common, null));
        continue;
      }
      Own own = described.get(next++);
      Joined joined = known.computeIfAbsent(own.labels, this::join);
      for (Refusal fault : joined.faults) {
        ignore(index, fault);
      }
      all.add(new Own(index, joined.labels, own.amount));
    }
    return all;
  }

  private Joined join(Labels own) {
    List<Refusal> faults = new ArrayList<>(0);
    Labels joined = common.with(own.asMap(), faults::add);
    if (tupleBytes > Batch.MAX_BYTES) {
      // No batch can hold them, and the batch's labels would be copied for each further event.
      return new Joined(common, faults);
    }
    Labels known = tuples.putIfAbsent(joined, joined);
    tupleBytes += known == null ? joined.encodedBytes() : 0;
    return new Joined(known == null ? joined : known, faults);
  }

  private static @Nullable Batch encode(List<Own> all, Batch bare, BatchBuilder events) {
    all.forEach(own -> events.describe(own.index, own.labels, own.amount));
    return events.describedIfFitting(bare);
  }
}
