package dev.magpie.server.history.query;

import dev.magpie.summary.WindowTally;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The events that pass a query's filter and have their own time in its range, by their own window.
 *
 * @param onTime those that count in it
 * @param late those that count in a later one
 * @param early those that count in an earlier one. Null if a node of 0.6 has scanned some
 */
record ScannedDates(WindowTally onTime, WindowTally late, @Nullable WindowTally early) {
  static final ScannedDates NONE =
      new ScannedDates(WindowTally.NONE, WindowTally.NONE, WindowTally.NONE);

  ScannedDates plus(ScannedDates other) {
    return new ScannedDates(
        onTime.plus(other.onTime),
        late.plus(other.late),
        early == null || other.early == null ? null : early.plus(other.early));
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter();
    onTime.writeTo(out);
    late.writeTo(out);
    if (early != null) {
      early.writeTo(out);
    }
    return out.toByteArray();
  }

  static ScannedDates fromBytes(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return new ScannedDates(
        WindowTally.readFrom(in),
        WindowTally.readFrom(in),
        in.remaining() == 0 ? null : WindowTally.readFrom(in));
  }
}
