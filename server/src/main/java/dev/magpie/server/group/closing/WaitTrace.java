package dev.magpie.server.group.closing;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Steps;
import dev.magpie.server.group.senders.Awaited;
import dev.magpie.server.group.senders.Laggard;
import dev.magpie.server.group.senders.Senders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what a group's oldest window last waited for, for the line that {@link Steps} logs at
 * its close. A last batch that was made late points at its sender, and one that was made early at
 * its way here. Belongs to the term's loop.
 */
final class WaitTrace {
  private static final int NAMED_SOURCES = 3;

  private String reason = "nothing";
  private List<String> sources = List.of();
  private @Nullable Batch lastBatch;

  void noteWait(long window, Senders senders) {
    if (Steps.areLogged()) {
      List<String> behind = senders.laggardsAt(window).stream().map(Laggard::source).toList();
      sources = behind.isEmpty() ? sources : behind;
      reason = reasonOf(senders.awaited(window));
    }
  }

  private static String reasonOf(Awaited awaited) {
    if (awaited.late()) {
      return awaited.overtaken() ? "a missing batch" : "watermarks";
    }
    return awaited.unmarked() ? "senders without watermarks" : "news of other senders";
  }

  void noteArrival(Batch batch) {
    if (!sources.isEmpty() && sources.contains(batch.id().source())) {
      lastBatch = batch;
    }
  }

  /** Describes the wait of a window that closes, and forgets it. */
  String take(long window, Senders senders, Layout layout) {
    if (!Steps.areLogged()) {
      return "";
    }
    String words =
        "after waiting for %s; last awaited %d %s; still behind %d"
            .formatted(
                reason,
                sources.size(),
                sources.stream().limit(NAMED_SOURCES).toList(),
                senders.laggardsAt(window).size());
    if (lastBatch != null) {
      long madeMs = lastBatch.retryInfo().madeMs() - layout.endOf(window);
      words += "; last batch from %s made at %d ms".formatted(lastBatch.id().source(), madeMs);
    }
    reason = "nothing";
    sources = List.of();
    lastBatch = null;
    return words;
  }
}
