package dev.magpie.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.engine.storage.MemoryDocuments;
import dev.magpie.server.ingest.Feeds.Feed;
import org.junit.jupiter.api.Test;

class FeedsTest {
  private final Documents documents = MemoryDocuments.withoutThreads();
  private final Feeds feeds = new Feeds(documents);

  @Test
  void onlyTheFirstReaderOfAFeedIsFirstThroughAnyNodeAndToken() {
    assertThat(feeds.claim("s", "f", "one", "old").join()).isTrue();

    Feeds elsewhere = new Feeds(documents);
    assertThat(elsewhere.claim("s", "f", "two", "new").join()).isFalse();
    assertThat(elsewhere.claim("s", "f", "one", "new").join()).isTrue();
    assertThat(elsewhere.claim("s", "g", "two", "new").join()).isTrue();
    assertThat(elsewhere.claim("t", "f", "two", "new").join()).isTrue();
  }

  @Test
  void aFloodOfFeedsDisplacesOnlyItsOwnTokens() {
    feeds.claim("page", new Feed(-1, 1, "bridge")).join();
    for (int name = 0; name < 3 * Feeds.FEEDS_PER_DOCUMENT; name++) {
      feeds.claim("page", new Feed(name, 1, "flood")).join();
    }

    assertThat(feeds.claim("page", new Feed(-1, 2, "bridge")).join()).isFalse();
    assertThat(feeds.claim("page", new Feed(0, 2, "flood")).join()).isTrue();
  }
}
