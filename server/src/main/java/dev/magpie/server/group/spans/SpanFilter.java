package dev.magpie.server.group.spans;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.entry.Checkpoint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Proves that an old span without a source was never saved. Such a span may be a late retry, or new
 * and from a host with a slow clock, and nothing in it tells which. So their fingerprints also go
 * into Bloom filters, which take a third of the memory and are kept for as long as they fit. A
 * filter's mistake can only get a span refused. Not thread-safe.
 */
final class SpanFilter {
  private static final int SPANS_PER_PAGE = 2048;
  private static final double MISTAKES_PER_PAGE = 1e-7;

  /** A page has 34 bits for each span, and a copy in a checkpoint. */
  private static final int PAGE_BYTES = 2 * (SPANS_PER_PAGE * 34 / Byte.SIZE) + 256;

  private static final class Page {
    final BloomFilter<byte[]> filter;
    long spans;
    long newestMs;

    Page(BloomFilter<byte[]> filter) {
      this.filter = filter;
    }
  }

  private final long maxPages;
  private final Deque<Page> pages = new ArrayDeque<>();
  // Invariant: every saved span that is in no page is dated before this time.
  private long completeFromMs;

  SpanFilter(long budgetBytes) {
    maxPages = budgetBytes / PAGE_BYTES;
  }

  boolean hasBegun() {
    return !pages.isEmpty();
  }

  /** Spans from before this time may have been saved without it. */
  void begin(long timeMs) {
    completeFromMs = timeMs;
  }

  void add(long timeMs, byte[] fingerprint) {
    if (maxPages == 0) {
      return;
    }
    if (pages.isEmpty() || pages.getLast().spans == SPANS_PER_PAGE) {
      append(
          new Page(
              BloomFilter.create(Funnels.byteArrayFunnel(), SPANS_PER_PAGE, MISTAKES_PER_PAGE)));
    }
    Page last = pages.getLast();
    last.filter.put(fingerprint);
    last.spans++;
    last.newestMs = Math.max(last.newestMs, timeMs);
  }

  private void append(Page page) {
    pages.addLast(page);
    keepLatest(maxPages);
  }

  /** One page stays, so that it never has to begin again. */
  void shrinkTo(long bytes) {
    keepLatest(Math.max(1, bytes / PAGE_BYTES));
  }

  private void keepLatest(long count) {
    while (pages.size() > count) {
      completeFromMs = Math.max(completeFromMs, pages.removeFirst().newestMs + 1);
    }
  }

  boolean provesNew(long timeMs, byte[] fingerprint) {
    return hasBegun()
        && timeMs >= completeFromMs
        && pages.stream()
            .noneMatch(page -> timeMs <= page.newestMs && page.filter.mightContain(fingerprint));
  }

  long bytes() {
    return (long) PAGE_BYTES * pages.size();
  }

  void writeTo(Checkpoint checkpoint) {
    for (Page page : pages) {
      ByteArrayOutputStream bits = new ByteArrayOutputStream(PAGE_BYTES / 2);
      try {
        page.filter.writeTo(bits);
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
      checkpoint
          .begin(Checkpoint.Item.SPAN_FILTER)
          .unsigned(completeFromMs)
          .sized(bits.toByteArray())
          .unsigned(page.spans)
          .unsigned(page.newestMs);
    }
  }

  void loadPage(ByteSource in) {
    completeFromMs = Math.max(completeFromMs, in.unsigned());
    try {
      Page page =
          new Page(
              BloomFilter.readFrom(
                  new ByteArrayInputStream(in.sized()), Funnels.byteArrayFunnel()));
      page.spans = in.unsigned();
      page.newestMs = in.unsigned();
      append(page);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
