package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A segment that has a successor, and so an end. */
record ClosedSegment(String log, Stretch stretch) {
  Segment segment() {
    return stretch.segment();
  }

  long entries() {
    return stretch.entries();
  }

  long ledger() {
    return segment().ledger();
  }

  /** Whether this entry of a copy shows that it, or one before it, was outvoted. */
  boolean isContradictedBy(LedgerEntry entry, @Nullable LedgerEntry before) {
    return stretch.digest() != null
        && !entry.isTombstone()
        && (entry.contradicts(before)
            || (entry.id() == entries() - 1 && !stretch.endsWith(entry.id(), entry.checksum())));
  }

  /** Newest first, since those are the likeliest to be missing and the first to be read. */
  static List<ClosedSegment> allIn(List<String> logs, List<Manifest> manifests) {
    List<ClosedSegment> closed = new ArrayList<>();
    for (int log = 0; log < logs.size(); log++) {
      Manifest manifest = manifests.get(log);
      for (int place = 0; place < manifest.segments().size() - 1; place++) {
        closed.add(new ClosedSegment(logs.get(log), manifest.stretchAt(place)));
      }
    }
    closed.sort(Comparator.comparingLong(ClosedSegment::ledger).reversed());
    return closed;
  }
}
