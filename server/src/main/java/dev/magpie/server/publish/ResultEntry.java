package dev.magpie.server.publish;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.log.LogStore;

/** The format of the results log: a version, the window, its result, and where its summary is. */
final class ResultEntry {
  private static final int VERSION = 1;

  private ResultEntry() {}

  static byte[] of(long window, byte[] json, SummaryRef summary) {
    int size = json.length + summary.inline().length + 64;
    ByteSink entry = new ByteSink(size).unsigned(VERSION).signed(window).sized(json);
    boolean fits = size <= LogStore.MAX_ENTRY_BYTES;
    return (fits ? summary : SummaryRef.nowhere(summary.index())).writeTo(entry).toBytes();
  }

  static byte[] jsonIn(byte[] entry, long window) {
    return readJson(new ByteSource(entry), window);
  }

  static SummaryRef summaryIn(byte[] entry, long window) {
    ByteSource in = new ByteSource(entry);
    readJson(in, window);
    return SummaryRef.readFrom(in);
  }

  private static byte[] readJson(ByteSource entry, long window) {
    if (entry.unsigned() != VERSION || entry.signed() != window) {
      throw new IllegalStateException(
          "the results log does not hold window " + window + " in its place");
    }
    return entry.sized();
  }
}
