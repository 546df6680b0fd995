package dev.magpie.server.group.spans;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Says in which entries of the log the spans of a trace lie, for spans without a source. One key
 * stands for all that the trace has in an entry. Traces that share a key cost only a read. See
 * journal/decisions/spans/trace-index.md. Not thread-safe.
 */
final class TraceIndex {
  // A key has four bytes of the trace's hash, the shared source's number, and the entry's low bits.
  private static final int ENTRY_BITS = 24;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;

  static final int BYTES_EACH = FingerprintSet.bytesEach(Long.BYTES);

  /** Each further span of a trace needs all its entries, and so many are read at once. */
  private static final int ENTRIES_PER_TRACE = 4;

  private final SpanFingerprints keys;
  // For each generation of the keys.
  private final NavigableMap<Long, Long> firstEntries = new TreeMap<>();

  TraceIndex(long windowMs, long budgetBytes) {
    keys = new SpanFingerprints(windowMs, SpanFingerprints.REMEMBERED_MS, budgetBytes, Long.BYTES);
  }

  boolean takesMoreOf(String source, byte[] trace) {
    return keysOf(source, trace).size() < ENTRIES_PER_TRACE;
  }

  /** Whether a key's bits can tell this entry from all that it has. */
  boolean reaches(long entry) {
    return firstEntries.isEmpty() || entry - firstEntry() <= ENTRY_MASK;
  }

  void add(String name, long source, byte[] trace, long timeMs, long entry, Account account) {
    firstEntries.putIfAbsent(keys.generation(), entry);
    keys.addShared(keyOf(name, trace, entry), timeMs, source, account);
  }

  /** Tells the search each entry that has one of its traces. */
  void direct(SpanSearch search) {
    SpanIds spans = search.spans();
    for (int span = 0; !firstEntries.isEmpty() && span < spans.size(); span++) {
      byte[] trace = spans.traceOf(span);
      if (trace != null) {
        for (byte[] key : keysOf(search.sourceName(), trace)) {
          long afterFirst = (ByteBuffer.wrap(key).getLong() - firstEntry()) & ENTRY_MASK;
          search.require(firstEntry() + afterFirst, spans.timeMs(span));
        }
      }
    }
  }

  private List<byte[]> keysOf(String source, byte[] trace) {
    // Keys are sorted by signed bytes.
    return keys.between(keyOf(source, trace, 0x808080), keyOf(source, trace, 0x7F7F7F));
  }

  private static byte[] keyOf(String source, byte[] trace, long entry) {
    int rest = (Fingerprint.numberOf(source) << ENTRY_BITS) | ((int) entry & ENTRY_MASK);
    return ByteBuffer.allocate(Long.BYTES).put(trace, 0, Integer.BYTES).putInt(rest).array();
  }

  /** The source's spans that it no longer has are dated before this time. */
  long forgottenBelowMs(String source) {
    return keys.forgottenBelowMs(source);
  }

  /** The greatest long if there is none. */
  long firstEntry() {
    return firstEntries.isEmpty() ? Long.MAX_VALUE : firstEntries.firstEntry().getValue();
  }

  void age(long sealedMs) {
    keys.age(sealedMs);
    firstEntries.keySet().removeIf(generation -> !keys.remembers(generation));
  }

  long bytes() {
    // The map's entry with its key and value, and those in a checkpoint.
    return keys.bytes() + keys.forgottenBytes() + (40L + 48 + 20) * firstEntries.size();
  }

  void writeTo(Checkpoint checkpoint) {
    if (!keys.isEmpty()) {
      ByteSink out = checkpoint.begin(Checkpoint.Item.TRACES).unsigned(firstEntries.size());
      firstEntries.forEach((generation, entry) -> out.unsigned(generation).unsigned(entry));
      keys.writeTo(checkpoint);
    }
  }

  /** Returns the table that the next items are for. */
  SpanFingerprints load(ByteSource in) {
    for (int left = in.count(); left > 0; left--) {
      firstEntries.put(in.unsigned(), in.unsigned());
    }
    return keys;
  }
}
