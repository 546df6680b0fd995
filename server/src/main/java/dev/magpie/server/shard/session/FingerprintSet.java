package dev.magpie.server.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Fingerprint;
import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A set of fingerprints, each with a tag of one byte. They lie end to end in small sorted pages, so
 * each takes little more than its own bytes, a checkpoint only has to copy them, and no choice of
 * spans can make a search long. Not thread-safe.
 */
final class FingerprintSet {
  /** A record is a fingerprint whose last byte is replaced by the tag. */
  private static final int RECORD_BYTES = Fingerprint.BYTES;

  static final int KEY_BYTES = RECORD_BYTES - 1;

  /** A record, its copy in a checkpoint, and its part of a page that is half full. */
  static final int BYTES_EACH = 2 * RECORD_BYTES + 1;

  private static final int HALF_PAGE_BYTES = 128 * RECORD_BYTES;

  // By their first records. Invariant: none is empty, and they do not overlap.
  private NavigableSet<byte[]> pages = newPages();
  private int size;

  int size() {
    return size;
  }

  boolean contains(byte[] fingerprint) {
    byte[] page = pages.floor(fingerprint);
    return page != null && isAt(page, placeIn(page, fingerprint), fingerprint);
  }

  /** Whether it has any from the one up to and including the other. */
  boolean containsAny(byte[] from, byte[] to) {
    byte[] page = pages.floor(to);
    if (page == null) {
      return false;
    }
    int at = placeIn(page, from);
    return at < page.length && compare(page, at, to) <= 0;
  }

  /** False if it was contained already. */
  boolean add(byte[] fingerprint, byte tag) {
    byte[] page = pages.floor(fingerprint);
    if (page == null) {
      page = pages.isEmpty() ? new byte[0] : pages.first();
    }
    int at = placeIn(page, fingerprint);
    if (isAt(page, at, fingerprint)) {
      return false;
    }
    byte[] grown = Arrays.copyOf(page, page.length + RECORD_BYTES);
    System.arraycopy(page, at, grown, at + RECORD_BYTES, page.length - at);
    System.arraycopy(fingerprint, 0, grown, at, KEY_BYTES);
    grown[at + KEY_BYTES] = tag;
    if (page.length > 0) {
      pages.remove(page);
    }
    if (grown.length < 2 * HALF_PAGE_BYTES) {
      pages.add(grown);
    } else {
      pages.add(Arrays.copyOf(grown, HALF_PAGE_BYTES));
      pages.add(Arrays.copyOfRange(grown, HALF_PAGE_BYTES, grown.length));
    }
    size++;
    return true;
  }

  void removeAll(byte tag) {
    NavigableSet<byte[]> old = pages;
    pages = newPages();
    size = 0;
    ByteSink kept = new ByteSink(HALF_PAGE_BYTES);
    for (byte[] page; (page = old.pollFirst()) != null; ) {
      for (int at = 0; at < page.length; at += RECORD_BYTES) {
        if (page[at + KEY_BYTES] != tag
            && kept.raw(page, at, RECORD_BYTES).size() == HALF_PAGE_BYTES) {
          load(kept.toBytes());
          kept.clear();
        }
      }
    }
    if (kept.size() > 0) {
      load(kept.toBytes());
    }
  }

  /** The arrays themselves, not copies. */
  Collection<byte[]> pages() {
    return pages;
  }

  /** Takes the next of the {@link #pages} of another set. */
  void load(byte[] page) {
    pages.add(page);
    size += page.length / RECORD_BYTES;
  }

  private static NavigableSet<byte[]> newPages() {
    return new TreeSet<>((one, other) -> compare(one, 0, other));
  }

  /** The offset of the first record that is not less than the fingerprint. */
  private static int placeIn(byte[] page, byte[] fingerprint) {
    int low = 0;
    int high = page.length / RECORD_BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(page, middle * RECORD_BYTES, fingerprint) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * RECORD_BYTES;
  }

  private static boolean isAt(byte[] page, int at, byte[] fingerprint) {
    return at < page.length && compare(page, at, fingerprint) == 0;
  }

  private static int compare(byte[] page, int at, byte[] fingerprint) {
    return Arrays.compare(page, at, at + KEY_BYTES, fingerprint, 0, KEY_BYTES);
  }
}
