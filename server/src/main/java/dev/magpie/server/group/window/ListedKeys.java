package dev.magpie.server.group.window;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Slice;
import dev.magpie.summary.counter.KeyList;

/** A list's merchants, as the summaries see them. */
record ListedKeys(NameList list) implements KeyList.Keys {
  /** A window finds here what the one before made of a list. */
  private static final Cache<NameList, KeyList> PREPARED =
      CacheBuilder.newBuilder().weakKeys().weakValues().build();

  static KeyList of(NameList list, Layout layout) {
    KeyList keys = PREPARED.getIfPresent(list);
    if (keys == null || keys.columns() != layout.columns()) {
      keys = new KeyList(new ListedKeys(list), layout.columns(), layout::columnOf);
      PREPARED.put(list, keys);
    }
    return keys;
  }

  static NameList namesOf(KeyList keys) {
    return ((ListedKeys) keys.source()).list;
  }

  @Override
  public int size() {
    return list.merchantCount();
  }

  @Override
  public byte[] bytes() {
    return list.merchantBytes();
  }

  @Override
  public int offsetOf(int rank) {
    return Slice.offset(list.merchantSlice(rank));
  }

  @Override
  public int lengthOf(int rank) {
    return Slice.length(list.merchantSlice(rank));
  }

  @Override
  public long heapBytes() {
    return list.heapBytes();
  }
}
