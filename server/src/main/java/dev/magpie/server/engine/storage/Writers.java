package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A store's live writers. They share one timer, which runs only while there are any. */
final class Writers {
  static final long TICK_MS = 50;

  private final Loop loop;
  private final List<SegmentWriter> live = new CopyOnWriteArrayList<>();
  private boolean ticking;

  Writers(Loop loop) {
    this.loop = loop;
  }

  /** On the loop. */
  void add(SegmentWriter writer) {
    live.add(writer);
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_MS, this::tick);
    }
  }

  void remove(SegmentWriter writer) {
    live.remove(writer);
  }

  /** The longest of any writer. Thread-safe. */
  long unansweredMs() {
    return live.stream().mapToLong(SegmentWriter::unansweredMs).max().orElse(0);
  }

  void closeAll() {
    live.forEach(SegmentWriter::close);
  }

  private void tick() {
    live.forEach(SegmentWriter::tick);
    ticking = !live.isEmpty();
    if (ticking) {
      loop.schedule(TICK_MS, this::tick);
    }
  }
}
