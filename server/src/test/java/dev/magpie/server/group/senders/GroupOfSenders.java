package dev.magpie.server.group.senders;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.state.SavedBatches;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * One group's sessions, with windows of 10 s. Senders have an event every 10 ms, and all times
 * count from the start of the oldest open window.
 */
final class GroupOfSenders {
  static final Layout LAYOUT = new Layout(10_000, 1, 1, 1);
  static final long BUDGET_BYTES = 1 << 20;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);

  SavedBatches memory = new SavedBatches(SETTINGS, BUDGET_BYTES);
  long window = 1000;

  SenderRoster roster() {
    return memory.senders().roster();
  }

  long timeOf(long ms) {
    return LAYOUT.startOf(window) + ms;
  }

  List<Event> eventsOf(long fromMs, long endMs) {
    return LongStream.range(fromMs / 10, endMs / 10)
        .mapToObj(i -> new Event(timeOf(10 * i), "m", "eu", 1))
        .toList();
  }

  Batch batchOf(long sequence, long fromMs, long endMs) {
    return Batch.of(new BatchId("api", "s", sequence), eventsOf(fromMs, endMs));
  }

  Batch exportOf(String source, long fromMs, long endMs) {
    return Batch.of(Fingerprint.toId(source, new byte[32]), eventsOf(fromMs, endMs));
  }

  /** A batch of the session with watermarks, which comes at its end. */
  void send(long sequence, long fromMs, long endMs) {
    save(batchOf(sequence, fromMs, endMs).withWatermark(timeOf(endMs)), endMs);
  }

  void export(String source, long fromMs, long endMs) {
    save(exportOf(source, fromMs, endMs), Math.max(0, endMs));
  }

  void save(Batch batch, long atMs) {
    OpenWindows open = new OpenWindows(window, Math.max(window, LAYOUT.windowOf(timeOf(atMs))) + 1);
    if (!Fingerprint.namesSpans(batch.id())) {
      memory.sessions().add(batch, open);
    }
    memory.senders().noteSaved(batch, open, timeOf(atMs));
  }

  void faultAt(long ms) {
    roster().noteFault(timeOf(ms));
    roster().doubtAfterFault(false);
  }

  Map<String, Long> unaffirmed() {
    return memory.senders().unaffirmed(window);
  }

  void seal() {
    seal(true);
  }

  void seal(boolean onTime) {
    memory.senders().noteSeal(window, window + 1, onTime);
    memory.age(++window, false);
  }

  void reload() {
    load(memory.checkpoint());
  }

  /** Takes a checkpoint in hex, as it was stored in format 10. */
  void loadFormat10(String hex) {
    load(List.of(HexFormat.of().parseHex(hex.replace("\n", ""))));
  }

  private void load(List<byte[]> checkpoint) {
    memory = new SavedBatches(SETTINGS, BUDGET_BYTES);
    checkpoint.forEach(memory::load);
  }
}
