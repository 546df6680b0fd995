package dev.magpie.server.group.spans;

import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Nesting;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.group.entry.Checkpoint;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The processes that an export has shown to nest server spans without flags, each with a merchant.
 * A span of such a process whose parent is not in its export may repeat a request. It is surely the
 * outermost only if its export shows as many levels below it as the process has ever had. Not
 * thread-safe.
 */
final class NestingProcesses {
  private static final long REMEMBERED_MS = TimeUnit.DAYS.toMillis(1);
  private static final int MOST = 4096;

  /** The map's entry, its key and value, and the item in a checkpoint. */
  private static final int BYTES_EACH = 48 + 24 + 24 + 24;

  private record Seen(int deepest, long lastMs) {}

  // The one that was last seen to nest comes last.
  private final Map<Long, Seen> byProcess = new LinkedHashMap<>();

  boolean doubts(@Nullable Nesting span) {
    return span != null && span.height() < Math.max(span.deepest(), deepestOf(span.process()));
  }

  private int deepestOf(long process) {
    Seen seen = byProcess.get(process);
    return seen == null ? 0 : seen.deepest;
  }

  void add(SpanIds logged, long presentMs) {
    for (Nesting shown : logged.nestingShown()) {
      put(shown.process(), Math.max(shown.deepest(), deepestOf(shown.process())), presentMs);
    }
  }

  private void put(long process, int deepest, long lastMs) {
    byProcess.remove(process);
    byProcess.put(process, new Seen(deepest, lastMs));
    if (byProcess.size() > MOST) {
      byProcess.remove(byProcess.keySet().iterator().next());
    }
  }

  void age(long sealedMs) {
    byProcess.values().removeIf(seen -> seen.lastMs + REMEMBERED_MS < sealedMs);
  }

  long bytes() {
    return (long) BYTES_EACH * byProcess.size();
  }

  void writeTo(Checkpoint checkpoint) {
    byProcess.forEach(
        (process, seen) ->
            checkpoint
                .begin(Checkpoint.Item.NESTING_PROCESS)
                .signed(process)
                .unsigned(seen.deepest)
                .signed(seen.lastMs));
  }

  void load(ByteSource in) {
    put(in.signed(), (int) in.unsigned(), in.signed());
  }
}
