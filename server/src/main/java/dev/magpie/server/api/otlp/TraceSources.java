package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Picks the shared source for a trace that has no source of its own. The default layout puts 11 of
 * the 256 names into one row and 25 into another, which would be full long before the rest. So
 * traces get only the first 11 of each row. A retry must get the same name, so this must not
 * change.
 */
final class TraceSources {
  private static final int ROWS = 16;
  private static final int PER_ROW = 11;
  private static final List<String> NAMES = evenlySpread();

  private TraceSources() {}

  static String of(byte[] digestOfTrace) {
    // Its first bytes are the trace's key within the source.
    int number = ByteBuffer.wrap(digestOfTrace).getInt(Fingerprint.BYTES);
    return NAMES.get(Math.floorMod(number, NAMES.size()));
  }

  private static List<String> evenlySpread() {
    Layout rows = Layout.of(Layout.MIN_WINDOW_MS, ROWS, ROWS);
    int[] inRow = new int[ROWS];
    List<String> names = new ArrayList<>();
    for (int number = 0; number < Fingerprint.SHARED_SOURCES.size(); number++) {
      String name = Fingerprint.sharedSource((byte) number);
      if (inRow[rows.rowStartOf(name)]++ < PER_ROW) {
        names.add(name);
      }
    }
    return List.copyOf(names);
  }
}
