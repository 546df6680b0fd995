package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.NodeApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.server.engine.storage.bookie.Disk;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits flip in the journals of real nodes. */
@EndToEnd
class DamagedJournalIT {
  private static final int LENGTH_OFFSET = 6 * Long.BYTES;
  private static final int BOOKKEEPERS_HEADER_BYTES = 512;
  private static final int BOOKKEEPERS_PADDING = -256;

  /** The launcher ends a node that runs out of heap, so a damaged length must allocate nothing. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "bookkeeper"})
  void aNodeStartsThoughTheLengthsInItsJournalHaveAFlippedBit(String engine) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      Rig.edit(
          rig.node(3), toml -> toml.replace("[storage]", "[storage]\nengine = '" + engine + "'"));
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        LocalNode victim = rig.node(3);
        victim.kill();
        int flipped = 0;
        for (Path marker : markersOf(victim)) {
          flipped += flipLengths(marker);
        }
        for (Path file : filesOf(victim, ".txn")) {
          flipped += flipBookKeepersLengths(file);
        }
        assertThat(flipped).isPositive();

        victim.start();
        senders.awaitProgress();
        assertThat(victim.isRunning()).as(victim.logTail(5)).isTrue();
        rig.awaitWhole();
        // Its copies must now do in the place of another node's.
        rig.node(1).kill();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void damageOnEveryNodeHoldsTheLogsUntilAnOperatorGivesUpEach() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));
      long window = rig.receipts.lastWindow();
      rig.awaitPublished(window + 3);
      rig.auditResult(window);
      rig.cluster.kill();
      for (LocalNode node : rig.cluster.nodes()) {
        flipLastTag(node);
        node.start();
      }
      eventually(
          () ->
              assertThat(rig.status().waitingFor())
                  .anyMatch(reason -> reason.contains("damaged on n1, n2, n3")));

      for (LocalNode node : rig.cluster.nodes()) {
        Cli.ok("give-up", node.id(), "--yes", "--url", rig.node(1).url());
      }
      // This cluster publishes no partial results, so they wait for the windows that were given up.
      Predicate<String> lostWindow =
          reason ->
              reason.matches("n\\d: results wait for window .* were given up; set a finite .*");
      // A batch from before the takeover might be a retry of one that was lost.
      rig.awaitWholeApartFrom(lostWindow);
      rig.save(rig.node(2), new BatchId("api", "s", 1), IngestIT.events(500, "eu"));
      rig.awaitWholeApartFrom(lostWindow);
      rig.auditReplay(window);
      rig.auditResult(window);
    }
  }

  @Test
  void noWindowIsPublishedAgainAfterEveryCopyOfTheResultsIsGivenUp() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      long last = giveUpEveryCopy(rig);
      eventually(
          () ->
              assertThat(rig.readers().readOnce(NodeApi::latest))
                  .hasValueSatisfying(latest -> assertThat(latest.complete()).isTrue()));
      eventually(
          () ->
              assertThatThrownBy(() -> rig.node(1).api().result(last))
                  .hasMessageContaining("is lost"));
      try (ResultFeed feed = ResultFeed.from(rig.cluster.urls(), last)) {
        assertThat(feed.next(Eventually.LIMIT_MS).map(next -> next.result().window()))
            .as("the stream's first result after the loss")
            .hasValueSatisfying(window -> assertThat(window).isGreaterThan(last));
      }
      eventually(() -> checkThatTheStreamNamesEachLostWindow(rig.node(2), last));
    }
  }

  /** As a reader sees it that has no client of ours. */
  private static void checkThatTheStreamNamesEachLostWindow(LocalNode node, long from)
      throws IOException {
    URLConnection stream =
        URI.create(node.url() + "/v1/stream?from=" + from).toURL().openConnection();
    stream.setReadTimeout((int) Eventually.LIMIT_MS);
    try (BufferedReader body =
        new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8))) {
      Iterator<String> fields =
          body.lines().filter(line -> line.matches("(event|id|data):.*")).iterator();
      long window = from;
      String field = fields.next();
      for (; field.equals("event: lost"); field = fields.next(), window++) {
        assertThat(fields.next()).isEqualTo("id: " + window);
        assertThat(fields.next()).isEqualTo("data: {\"lost_window\":" + window + "}");
      }
      assertThat(window).isGreaterThan(from);
      assertThat(field).as("the first result after the loss").isEqualTo("id: " + window);
    }
  }

  /** Starts the cluster, loses all that it stores, and returns a window whose result is lost. */
  static long giveUpEveryCopy(Rig rig) throws Exception {
    WaitingIT.allowPartialResults(rig);
    rig.cluster.start();
    rig.awaitWhole();
    long last = rig.now() + 3;
    rig.awaitPublished(last);
    rig.cluster.kill();
    for (LocalNode node : rig.cluster.nodes()) {
      Disk.delete(node.dataDir().resolve("storage"));
      node.start();
    }
    eventually(
        () ->
            assertThat(rig.status().waitingFor())
                .anyMatch(reason -> reason.contains("every copy of the entries")));
    for (LocalNode node : rig.cluster.nodes()) {
      Cli.ok("give-up", node.id(), "--yes", "--url", rig.node(1).url());
    }

    rig.awaitWhole();
    return last;
  }

  /** Then nothing says which entry the journal's last record held. */
  private static void flipLastTag(LocalNode node) throws IOException {
    Path marker = Collections.max(markersOf(node));
    byte[] bytes = Files.readAllBytes(fileOf(marker));
    bytes[new String(bytes, ISO_8859_1).lastIndexOf(tagOf(marker))] ^= 1;
    Files.write(fileOf(marker), bytes);
  }

  /** Each stands for a shared file that the next start replays. */
  private static List<Path> markersOf(LocalNode node) throws IOException {
    return filesOf(node, ".needed");
  }

  private static List<Path> filesOf(LocalNode node, String ending) throws IOException {
    try (Stream<Path> files = Files.walk(node.dataDir().resolve("storage"))) {
      return files.filter(file -> file.toString().endsWith(ending)).toList();
    }
  }

  private static Path fileOf(Path marker) {
    String name = marker.getFileName().toString().replace(".needed", ".data");
    Path store = marker.getRoot().resolve(marker.subpath(0, marker.getNameCount() - 3));
    return store.resolve("shared").resolve(name);
  }

  private static String tagOf(Path marker) {
    String hex = marker.getName(marker.getNameCount() - 2).toString();
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }

  /** Adds 2^30 to the length of every record, so that any replay meets one. */
  private static int flipLengths(Path marker) throws IOException {
    byte[] bytes = Files.readAllBytes(fileOf(marker));
    String text = new String(bytes, ISO_8859_1);
    String tag = tagOf(marker);
    int flipped = 0;
    for (int at = text.indexOf(tag);
        at >= 0 && at + LENGTH_OFFSET < bytes.length;
        at = text.indexOf(tag, at + 1)) {
      bytes[at + LENGTH_OFFSET] ^= 0x40;
      flipped++;
    }
    Files.write(fileOf(marker), bytes);
    return flipped;
  }

  /** The same for the lengths that BookKeeper puts around the records. */
  private static int flipBookKeepersLengths(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int flipped = 0;
    int at = BOOKKEEPERS_HEADER_BYTES;
    while (at + Long.BYTES <= bytes.limit() && bytes.getInt(at) != 0) {
      int length = bytes.getInt(at);
      if (length == BOOKKEEPERS_PADDING) {
        at += 2 * Integer.BYTES + bytes.getInt(at + Integer.BYTES);
      } else {
        bytes.putInt(at, length ^ (1 << 30));
        at += Integer.BYTES + length;
        flipped++;
      }
    }
    Files.write(file, bytes.array());
    return flipped;
  }
}
