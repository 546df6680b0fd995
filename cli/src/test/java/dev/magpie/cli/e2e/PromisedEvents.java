package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.WindowResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What senders were promised: how often each event is saved in each window. Thread-safe. */
final class PromisedEvents {
  private final Layout layout;
  private final Map<BatchId, Receipt> receipts = new HashMap<>();
  private final TreeMap<Long, Map<Row, Integer>> windows = new TreeMap<>();

  PromisedEvents(Layout layout) {
    this.layout = layout;
  }

  /** A batch that is already known must have got the same receipt again. */
  synchronized void add(BatchId id, List<Event> events, Receipt receipt) {
    assertThat(receipt.saved()).isEqualTo(events.size());
    Receipt earlier = receipts.putIfAbsent(id, receipt);
    if (earlier != null) {
      assertThat(receipt).as("the receipt for a retry of %s", id).isEqualTo(earlier);
      return;
    }
    long[] places = events.stream().mapToLong(event -> layout.windowOf(event.timeMs())).toArray();
    receipt.redated().forEach(redated -> places[redated.index()] = redated.window());
    for (int i = 0; i < places.length; i++) {
      windows
          .computeIfAbsent(places[i], unused -> new HashMap<>())
          .merge(new Row(id.source(), events.get(i)), 1, Integer::sum);
    }
  }

  synchronized long firstWindow() {
    return windows.firstKey();
  }

  synchronized long lastWindow() {
    return windows.lastKey();
  }

  synchronized Map<Row, Integer> rowsOf(long window) {
    return new HashMap<>(windows.getOrDefault(window, Map.of()));
  }

  ExactTally tallyFor(WindowResult result) {
    ExactTally tally = new ExactTally();
    for (Map.Entry<Row, Integer> row : rowsOf(result.window()).entrySet()) {
      Event event = row.getKey().event();
      int shard = layout.shardOf(row.getKey().source(), event.merchant());
      for (int i = 0; i < row.getValue() && !result.missingShards().contains(shard); i++) {
        tally.add(event, layout.windowOf(event.timeMs()) != result.window());
      }
    }
    return tally;
  }
}
