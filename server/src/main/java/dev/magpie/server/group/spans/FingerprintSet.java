package dev.magpie.server.group.spans;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Fingerprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A set of fingerprints, each with a tag of one byte. They lie end to end in small sorted pages, so
 * each takes little more than its own bytes, a checkpoint only has to copy them, and no choice of
 * spans can make a search long. Not thread-safe.
 */
final class FingerprintSet {
  /** A record is so much of a fingerprint, and then the tag. */
  static final int KEY_BYTES = Fingerprint.BYTES - 1;

  static final int BYTES_EACH = bytesEach(KEY_BYTES);

  private final int keyBytes;
  private final int recordBytes;
  private final int halfPageBytes;
  // By their first records. Invariant: none is empty, and they do not overlap.
  private NavigableSet<byte[]> pages = newPages();
  private int size;

  FingerprintSet() {
    this(KEY_BYTES);
  }

  FingerprintSet(int keyBytes) {
    this.keyBytes = keyBytes;
    this.recordBytes = keyBytes + 1;
    this.halfPageBytes = 128 * recordBytes;
  }

  /** A record, its copy in a checkpoint, and its part of a page that is half full. */
  static int bytesEach(int keyBytes) {
    return 2 * (keyBytes + 1) + 1;
  }

  int size() {
    return size;
  }

  boolean contains(byte[] fingerprint) {
    byte[] page = pages.floor(fingerprint);
    return page != null && isAt(page, placeIn(page, fingerprint), fingerprint);
  }

  /** The keys from the one up to and including the other. */
  List<byte[]> between(byte[] from, byte[] to) {
    List<byte[]> keys = new ArrayList<>();
    byte[] first = pages.floor(from);
    for (byte[] page : pages.subSet(first == null ? from : first, true, to, true)) {
      int at = placeIn(page, from);
      for (; at < page.length && compare(page, at, to) <= 0; at += recordBytes) {
        keys.add(Arrays.copyOfRange(page, at, at + keyBytes));
      }
    }
    return keys;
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
    byte[] grown = Arrays.copyOf(page, page.length + recordBytes);
    System.arraycopy(page, at, grown, at + recordBytes, page.length - at);
    System.arraycopy(fingerprint, 0, grown, at, keyBytes);
    grown[at + keyBytes] = tag;
    if (page.length > 0) {
      pages.remove(page);
    }
    if (grown.length < 2 * halfPageBytes) {
      pages.add(grown);
    } else {
      pages.add(Arrays.copyOf(grown, halfPageBytes));
      pages.add(Arrays.copyOfRange(grown, halfPageBytes, grown.length));
    }
    size++;
    return true;
  }

  void removeAll(byte tag) {
    NavigableSet<byte[]> old = pages;
    pages = newPages();
    size = 0;
    ByteSink kept = new ByteSink(halfPageBytes);
    for (byte[] page; (page = old.pollFirst()) != null; ) {
      for (int at = 0; at < page.length; at += recordBytes) {
        if (page[at + keyBytes] != tag && kept.raw(page, at, recordBytes).size() == halfPageBytes) {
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
    size += page.length / recordBytes;
  }

  private NavigableSet<byte[]> newPages() {
    return new TreeSet<>((one, other) -> compare(one, 0, other));
  }

  /** The offset of the first record that is not less than the fingerprint. */
  private int placeIn(byte[] page, byte[] fingerprint) {
    int low = 0;
    int high = page.length / recordBytes;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(page, middle * recordBytes, fingerprint) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * recordBytes;
  }

  private boolean isAt(byte[] page, int at, byte[] fingerprint) {
    return at < page.length && compare(page, at, fingerprint) == 0;
  }

  private int compare(byte[] page, int at, byte[] fingerprint) {
    return Arrays.compare(page, at, at + keyBytes, fingerprint, 0, keyBytes);
  }
}
