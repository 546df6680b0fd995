package dev.magpie.server.group.window;

import static dev.magpie.protocol.DecodedEvents.OWN;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.NameList;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.summary.view.EventColumns;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch as views read it. It is valid for as long as the decoder holds its events. */
public record BatchColumns(LoggedBatch logged, DecodedEvents events, BitSet leftOut)
    implements EventColumns {
  @Override
  public int size() {
    return events.size();
  }

  @Override
  public String source() {
    return logged.head().id().source();
  }

  @Override
  public long latencyUs(int event) {
    int[] small = events.smallLatenciesUs();
    return small == null ? events.latenciesUs()[event] : small[event];
  }

  @Override
  public BitSet failed() {
    BitSet failed = new BitSet(size());
    for (int i = 0; i < events.flaggedCount(); i++) {
      failed.set(events.flaggedEvents()[i], (events.flags()[i] & EventFlags.FAILED) != 0);
    }
    return failed;
  }

  @Override
  public @Nullable Column<byte[]> labels() {
    if (!events.coded().hasLabels()) {
      return null;
    }
    List<Labels> listed = logged.list().tuples();
    List<Labels> own = events.ownTuples();
    return new Column<>(
        events.tuples(),
        logged.list().id(),
        listed.size(),
        tuple -> (tuple < OWN ? listed.get(tuple) : own.get(tuple - OWN)).toBytes());
  }

  @Override
  public Column<String> regions() {
    return Column.of(events.regions(), logged.regions()::get);
  }

  @Override
  public Column<String> merchants() {
    NameList list = logged.list();
    return new Column<>(
        events.merchants(),
        list.id(),
        list.merchantCount(),
        merchant -> logged.nameOf(merchant, events));
  }

  @Override
  public @Nullable Column<String> units() {
    List<String> names = events.unitNames();
    return events.coded().hasAmounts() ? Column.of(events.units(), names::get) : null;
  }

  @Override
  public long amount(int event) {
    return events.amounts()[event];
  }
}
