package dev.magpie.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Throttle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers who first read each outside log into this cluster, such as a Kafka partition. A reader
 * that has lost its place learns from it that it is not the first. Thread-safe.
 */
public final class Feeds {
  private static final int DOCUMENTS = 256;
  static final int FEEDS_PER_DOCUMENT = 128;

  /** The feed and its first reader are kept as hashes. */
  record Feed(long name, long reader, String token) {}

  /** The oldest come first. */
  record Stored(List<Feed> feeds) {}

  private final Documents documents;
  private final Throttle throttle =
      new Throttle(2, 64, "this node is noting too many feeds", Runnable::run);

  public Feeds(Documents documents) {
    this.documents = documents;
  }

  /** Whether no other reader has claimed this feed of the source before. */
  public CompletableFuture<Boolean> claim(String source, String feed, String reader, String token) {
    Feed claim = new Feed(hashOf(source + '\n' + feed), hashOf(reader), token);
    return throttle.run(() -> claim("feeds-" + Math.floorMod(claim.name, DOCUMENTS), claim));
  }

  CompletableFuture<Boolean> claim(String document, Feed claim) {
    return documents
        .read(document)
        .thenCompose(
            stored -> {
              List<Feed> feeds = stored.parse(Stored.class, new Stored(List.of())).feeds;
              for (Feed known : feeds) {
                if (known.name == claim.name) {
                  return completedFuture(known.reader == claim.reader);
                }
              }
              return documents
                  .write(document, Json.toBytes(with(feeds, claim)), stored.version())
                  .thenApply(Feeds::requireWritten);
            });
  }

  /** The token with the most feeds makes room, so that none can displace another's few. */
  private static Stored with(List<Feed> earlier, Feed claim) {
    List<Feed> feeds = new ArrayList<>(earlier);
    feeds.add(claim);
    if (feeds.size() > FEEDS_PER_DOCUMENT) {
      Multiset<String> counts = HashMultiset.create(Lists.transform(feeds, Feed::token));
      feeds.remove(Collections.max(feeds, Comparator.comparing(feed -> counts.count(feed.token))));
    }
    return new Stored(feeds);
  }

  private static boolean requireWritten(boolean written) {
    if (!written) {
      throw Refusal.unavailable("another feed was noted at the same moment");
    }
    return true;
  }

  private static long hashOf(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
