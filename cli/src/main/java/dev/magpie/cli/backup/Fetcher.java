package dev.magpie.cli.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Kind;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongFunction;

/** Reads for a backup. A window that the cluster fails to give is noted, and holds up no other. */
final class Fetcher {
  private record Failure(Kind kind, Range<Long> windows, String reason) {}

  private final ClusterApi cluster;
  private final List<Failure> failures = new ArrayList<>();
  private boolean patient = true;

  Fetcher(ClusterApi cluster) {
    this.cluster = cluster;
  }

  /** The format by which a cluster runs. One of the first releases tells none. */
  static int formatOf(ClusterApi cluster) throws IOException, InterruptedException {
    byte[] status = cluster.read(node -> node.get("/v1/status"));
    return Json.MAPPER.readTree(status).path("format").asInt();
  }

  /** Empty if the cluster is of a release without this route, which came with that format. */
  static Optional<byte[]> ifOffered(ClusterApi cluster, String path, int since)
      throws IOException, InterruptedException {
    try {
      return Optional.of(cluster.read(node -> node.patient().get(path)));
    } catch (Refusal refusal) {
      if (refusal.status() != Refusal.NOT_FOUND) {
        throw refusal;
      } else if (formatOf(cluster) >= since) {
        throw new IOException(
            URI.create(path).getPath() + " gave 404; a proxy must let that path through", refusal);
      }
      return Optional.empty();
    }
  }

  /** Empty after a failure. It throws only if the cluster has stopped answering altogether. */
  <T> Optional<T> fetch(Kind kind, Range<Long> windows, ClusterApi.Read<T> read)
      throws IOException, InterruptedException {
    try {
      return Optional.of(patient ? cluster.read(read) : cluster.readOnce(read));
    } catch (IOException | Refusal e) {
      // Thousands more may fail in the same way.
      patient &= e instanceof Refusal;
      failures.add(new Failure(kind, windows, String.valueOf(e.getMessage())));
      cluster.read(node -> node.get("/v1/windows/latest"));
      return Optional.empty();
    }
  }

  /** For an answer that only saves requests, so that a failure does not matter. */
  <T> Optional<T> peek(ClusterApi.Read<T> read) {
    try {
      return Optional.of(cluster.readOnce(read));
    } catch (IOException | Refusal unknown) {
      return Optional.empty();
    }
  }

  /**
   * The first window or hour of {@code [from, end)} that the cluster may still keep, or {@code
   * end}. Of the one before, the cluster has said that it does not.
   */
  long oldest(long from, long end, LongFunction<ClusterApi.Read<Boolean>> isKept)
      throws IOException, InterruptedException {
    if (from >= end) {
      return end;
    }
    long middle = from + (end - from) / 2;
    Optional<Boolean> kept = peek(isKept.apply(middle));
    if (kept.isEmpty()) {
      // Waits out an outage. After that, only what is kept but cannot be read should fail.
      cluster.read(isKept.apply(0));
      kept = peek(isKept.apply(middle));
    }
    if (!kept.orElse(true)) {
      return oldest(middle + 1, end, isKept);
    }
    long found = oldest(from, middle, isKept);
    // A wrong guess could cost a request for each window of decades.
    boolean wrong = kept.isEmpty() && found == middle && !peek(isKept.apply(middle)).orElse(true);
    return wrong ? oldest(middle + 1, end, isKept) : found;
  }

  /** One line for each kind of which the backup still lacks something that it asked for. */
  List<String> describeFailures(Holdings held) {
    List<String> lines = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      RangeSet<Long> lacking = TreeRangeSet.create();
      String reason = "";
      for (Failure failure : failures) {
        if (failure.kind() == kind && !held.covered(kind).encloses(failure.windows())) {
          lacking.addAll(WindowSets.minus(failure.windows(), held.covered(kind)));
          reason = failure.reason();
        }
      }
      if (!lacking.isEmpty()) {
        lines.add(
            "the cluster did not give the %s of %s: %s"
                .formatted(
                    kind.name().toLowerCase(Locale.ROOT),
                    WindowSets.describe(lacking, held.windowMs()),
                    reason));
      }
    }
    return lines;
  }
}
