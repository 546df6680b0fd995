package dev.magpie.server.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.node.migrate.LogMigration;
import dev.magpie.server.node.migrate.Source;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Its log is trimmed below 100, and has gaps from 110 to 120 and from 140 to 1000. */
class LogMigrationTest extends StorageFixture {
  private static final long EXTERNAL = 1L << 61;
  private static final List<String> BOOKIES = List.of("x", "y", "z");
  private static final List<Segment> SEGMENTS =
      List.of(
          new Segment(EXTERNAL, 100, BOOKIES),
          new Segment(EXTERNAL + 1, 120, BOOKIES, 10),
          new Segment(EXTERNAL + 2, 130, BOOKIES),
          new Segment(EXTERNAL + 3, 1000, BOOKIES, 860));

  /** Fails at one index. Its open segment is empty. */
  private record FailingSource(long at) implements Source {
    @Override
    public List<Stretch> recover(String log, Manifest manifest) {
      assertThat(manifest.segments()).isEqualTo(SEGMENTS);
      return IntStream.range(0, SEGMENTS.size())
          .mapToObj(i -> new Stretch(SEGMENTS.get(i), Math.min(1000, manifest.endOf(i))))
          .toList();
    }

    @Override
    public List<byte[]> read(String log, Stretch stretch, long from) throws IOException {
      if (from == at) {
        throw new IOException("interrupted");
      }
      return List.of(entry(from));
    }
  }

  @Test
  void entriesKeepTheirIndexesAndGapsStayGapsWhereverItIsInterrupted() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    for (Segment segment : SEGMENTS) {
      client.store.manifests().update(LOG, old -> old.continuedBy(segment, 7)).get();
    }

    for (long at : List.of(100L, 105L, 120L, 130L)) {
      assertThatThrownBy(() -> new LogMigration(new FailingSource(at), client.store).move(LOG))
          .hasMessage("interrupted");
    }
    for (int run = 0; run < 2; run++) {
      new LogMigration(new FailingSource(-1), client.store).move(LOG);
    }
    cluster.stop("a", "b", "c");
    cluster.start("a", "b", "c");

    Client reader = cluster.client();
    assertThat(reader.manifest(LOG).epoch()).isEqualTo(7);
    assertThat(reader.takeOver(LOG, 8).start()).isEqualTo(1000);
    assertThat(reader.store.firstIndex(LOG).get()).isEqualTo(100);
    LongStream.concat(LongStream.range(100, 110), LongStream.range(120, 140))
        .forEach(
            i -> assertThat(reader.store.read(LOG, i, i + 1).join()).containsExactly(entry(i)));
    for (long lost : List.of(110L, 119L, 140L, 999L)) {
      assertThatThrownBy(reader.store.read(LOG, lost, lost + 1)::join)
          .isInstanceOf(CompletionException.class)
          .hasCauseInstanceOf(LostEntries.class);
    }
  }

  private static byte[] entry(long index) {
    return ("entry " + index).getBytes(UTF_8);
  }
}
