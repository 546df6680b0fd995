package dev.magpie.server.group.window;

import dev.magpie.protocol.Layout;
import dev.magpie.server.group.entry.Shortfall;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.summary.Blame;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The sources of one window in one group. Not thread-safe. */
public final class SourceRoll {
  /** One source in a set, even among colliding hash codes, and in the sealed part and its bytes. */
  static final int BYTES_EACH = 56 + 11 + SourceId.HEAP_BYTES + 4 * Long.BYTES;

  private final Layout layout;
  // Those whose rows lie in this group alone, and those that other groups may have too.
  private final Set<SourceId> own = new HashSet<>();
  private final Set<SourceId> shared = new HashSet<>();
  private Shortfall behind = Shortfall.NONE;
  private Blame owing = Blame.NONE;

  SourceRoll(Layout layout) {
    this.layout = layout;
  }

  /** Notes a source that has events in the window. */
  void add(String source) {
    (layout.spansGroups(layout.rowStartOf(source)) ? shared : own).add(SourceId.of(source));
  }

  /** Notes what the seal did not wait for any longer. */
  public void noteBehind(SourcesBehind seal, long window) {
    behind = seal.at(window);
    owing = seal.owingAt(window);
  }

  int size() {
    return own.size() + shared.size();
  }

  /** Of a window that is not sealed. */
  void writeTo(WireWriter out) {
    for (Set<SourceId> sources : List.of(own, shared)) {
      out.writeVarint(sources.size());
      for (SourceId source : sources) {
        out.writeSignedVarint(source.high());
        out.writeSignedVarint(source.low());
      }
    }
  }

  void load(WireReader in) {
    for (Set<SourceId> sources : List.of(own, shared)) {
      for (int left = in.readCount("the number of sources", 2); left > 0; left--) {
        sources.add(new SourceId(in.readSignedVarint(), in.readSignedVarint()));
      }
    }
  }

  WindowCounts counts(long redated, long sampled, Failures failures, Doubts doubts) {
    return new WindowCounts(
        redated,
        sampled,
        failures,
        doubts.withBehind(owing),
        new WindowCounts.Sources(own.size(), shared.stream().sorted().toList()),
        behind);
  }
}
