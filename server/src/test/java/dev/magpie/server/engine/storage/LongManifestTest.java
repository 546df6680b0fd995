package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Manifests with more segments than a document of the real metadata store can hold. */
@Tag("slow")
class LongManifestTest extends StorageFixture {
  private final Random random = new Random(1);

  @Test
  void aManifestGrowsBeyondAMegabyteAndShrinksAgain() throws Exception {
    Documents documents = cluster.metadata.documents();
    Manifests writer = new Manifests(documents);
    Manifests reader = new Manifests(documents);
    List<UnaryOperator<Manifest>> changes =
        List.of(
            manifest -> longer(manifest, 7000),
            manifest -> longer(manifest, 7000),
            manifest -> longer(manifest, 1),
            manifest -> manifest.withMembers(manifest.segments().get(4500), List.of("a", "b", "c")),
            manifest -> manifest.trimmedBefore(2500),
            manifest -> manifest.trimmedBefore(13_999),
            manifest -> manifest.trimmedBefore(Long.MAX_VALUE));

    for (UnaryOperator<Manifest> change : changes) {
      Manifest written = writer.update(LOG, change).join();

      assertThat(written.equals(reader.readLatest(LOG).join().manifest())).isTrue();
      assertThat(written.equals(new Manifests(documents).readLatest(LOG).join().manifest()))
          .isTrue();
    }
    await(() -> documents.list("pages/" + LOG).join().isEmpty());
  }

  /** Half a million ids with random gaps are more than one document holds. */
  @Test
  void theListOfEmptySegmentsThatOneHasReplacedGrowsBeyondAMegabyteAndShrinksAgain()
      throws Exception {
    Documents documents = cluster.metadata.documents();
    Manifests writer = new Manifests(documents);
    List<Long> replaced =
        LongStream.range(1, 500_000)
            .map(i -> i * 1_000_000 + random.nextInt(1_000_000))
            .boxed()
            .toList();
    long ledger = 1L << 40;
    List<String> members = List.of("a", "b", "c");
    List<UnaryOperator<Manifest>> changes =
        List.of(
            manifest -> manifest.continuedBy(new Segment(ledger, 0, members, 0, replaced), 1),
            manifest -> manifest.continuedBy(new Segment(ledger + 1, 0, members), 1),
            manifest -> manifest.continuedBy(new Segment(ledger + 2, 10, members), 1),
            manifest -> manifest.trimmedBefore(10));

    for (UnaryOperator<Manifest> change : changes) {
      Manifest written = writer.update(LOG, change).join();

      assertThat(written.equals(new Manifests(documents).readLatest(LOG).join().manifest()))
          .isTrue();
    }
    await(() -> documents.list("pages/" + LOG).join().isEmpty());
  }

  @Test
  void theLaterOfTwoRivalsLosesNoSegmentToTheOthersSweep() throws Exception {
    Documents documents = cluster.metadata.documents();
    Manifests quick = new Manifests(documents);
    Manifest first = quick.update(LOG, manifest -> longer(manifest, 5000)).join();
    FaultyDocuments delayed = new FaultyDocuments(documents);
    CompletableFuture<Void> paged = new CompletableFuture<>();
    CompletableFuture<Void> woken = new CompletableFuture<>();
    delayed.delays =
        name -> name.equals("logs/" + LOG) && paged.complete(null) ? woken : completedFuture(null);
    UnaryOperator<Manifest> move =
        manifest -> manifest.withMembers(first.segments().get(3000), List.of("a", "b", "c"));
    CompletableFuture<Manifest> moved = new Manifests(delayed).update(LOG, move);
    paged.join();

    quick.update(LOG, manifest -> manifest.trimmedBefore(100)).join();
    await(() -> documents.list("pages/" + LOG).join().size() == 2);
    woken.complete(null);
    moved.join();

    Manifest stored = new Manifests(documents).readLatest(LOG).join().manifest();
    assertThat(stored.equals(move.apply(first).trimmedBefore(100))).isTrue();
  }

  @Test
  void aReaderWhosePageIsSweptGetsTheLaterManifestAndNeverAPart() throws Exception {
    Documents documents = cluster.metadata.documents();
    Manifests writer = new Manifests(documents);
    writer.update(LOG, manifest -> longer(manifest, 2500)).join();
    String page = "pages/" + LOG + "/" + documents.list("pages/" + LOG).join().get(0);
    FaultyDocuments delayed = new FaultyDocuments(documents);
    CompletableFuture<Void> asked = new CompletableFuture<>();
    CompletableFuture<Void> woken = new CompletableFuture<>();
    delayed.readDelays =
        name -> name.equals(page) && asked.complete(null) ? woken : completedFuture(null);
    CompletableFuture<Manifests.Versioned> read = new Manifests(delayed).read(LOG);
    asked.join();

    Manifest later = writer.update(LOG, manifest -> manifest.trimmedBefore(100)).join();
    await(() -> !documents.read(page).join().exists());
    woken.complete(null);

    assertThat(read.join().manifest().equals(later)).isTrue();
  }

  /** Random names of the greatest length make 10,000 segments as large as 150,000 usual ones. */
  private Manifest longer(Manifest manifest, int more) {
    Manifest longer = manifest;
    for (int i = 0; i < more; i++) {
      long number = longer.segments().size();
      List<String> members = Stream.generate(this::randomName).limit(3).toList();
      longer = longer.continuedBy(new Segment(100_000 * (number + 1), number, members), 1);
    }
    return longer;
  }

  private String randomName() {
    return new BigInteger(320, random).toString(Character.MAX_RADIX);
  }
}
