package dev.magpie.cli.read;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Timestamps;
import dev.magpie.protocol.WindowName;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@code --from} and {@code --to} name, each null if its option is absent. */
record WindowOptions(@Nullable WindowName from, @Nullable WindowName to) {
  static final String HELP =
      "W is a window's number, a time like " + Timestamps.EXAMPLE + ", or a time ago like -5m.";

  record Windows(@Nullable Long from, @Nullable Long to) {}

  /** Call it first, so that bad usage is told as that even while the cluster is down. */
  static WindowOptions parse(@Nullable String from, @Nullable String to) {
    return new WindowOptions(
        from == null ? null : WindowName.parse("--from", from),
        to == null ? null : WindowName.parse("--to", to));
  }

  /** A time ago counts from the cluster's time, since this machine's clock may be wrong. */
  Windows resolve(ClusterApi cluster) throws IOException, InterruptedException {
    if (from == null && to == null) {
      return new Windows(null, null);
    }
    ClusterStatus status = cluster.read(NodeApi::joinedStatus);
    Layout layout = Objects.requireNonNull(status.settings()).layout();
    long nowMs = status.clock() == null ? System.currentTimeMillis() : status.clock().timeMs();
    Long first = from == null ? null : from.resolve(layout, nowMs);
    Long last = to == null ? null : to.resolve(layout, nowMs);
    if (first != null && last != null && first > last) {
      throw new IllegalArgumentException("--from must not be after --to");
    }
    return new Windows(first, last);
  }
}
