package dev.magpie.server.group.entry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.NameList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lists that a log's batches may use at some entry, oldest first. An entry of the kind {@code
 * LISTS} states them all, so a list is retired by leaving it out. Each has two items:
 *
 * <pre>
 * label = audience id
 * list                    see {@link NameList#toBytes}
 * </pre>
 */
public record LiveLists(List<LiveList> all) {
  public static final LiveLists NONE = new LiveLists(List.of());

  /** So that they fit one entry. */
  private static final int MAX_BYTES = 2 * GroupEntry.FULL_BYTES;

  public LiveLists {
    all = List.copyOf(all);
  }

  /** Null unless it is live. The empty list always is. */
  public @Nullable NameList find(long id) {
    for (LiveList live : all) {
      if (live.list().id() == id) {
        return live.list();
      }
    }
    return id == NameList.NO_ID ? NameList.NONE : null;
  }

  /** Null unless it is live, and this audience's. */
  public @Nullable NameList find(long id, String audience) {
    for (LiveList live : all) {
      if (live.list().id() == id && live.audience().equals(audience)) {
        return live.list();
      }
    }
    return null;
  }

  /** The empty list if the audience has none. */
  public NameList newestOf(String audience) {
    NameList newest = NameList.NONE;
    for (LiveList live : all) {
      newest = live.audience().equals(audience) ? live.list() : newest;
    }
    return newest;
  }

  public boolean fitAnEntry() {
    return toItems().stream().mapToLong(item -> item.length).sum() <= MAX_BYTES;
  }

  public List<byte[]> toItems() {
    List<byte[]> items = new ArrayList<>();
    for (LiveList live : all) {
      items.add(new ByteSink(24).text(live.audience()).signed(live.list().id()).toBytes());
      items.add(live.list().toBytes());
    }
    return items;
  }

  /** The lists of the next such entry. Those that stay live are not read again. */
  LiveLists next(List<byte[]> items) {
    List<LiveList> stated = new ArrayList<>();
    for (int i = 0; i < items.size(); i += 2) {
      ByteSource label = new ByteSource(items.get(i));
      byte[] bytes = items.get(i + 1);
      String audience = label.text();
      NameList known = find(label.signed());
      stated.add(
          new LiveList(
              audience, Objects.requireNonNullElseGet(known, () -> NameList.parse(bytes))));
    }
    return new LiveLists(stated);
  }

  public long heapBytes() {
    long bytes = 0;
    for (LiveList live : all) {
      bytes += live.list().heapBytes();
    }
    return bytes;
  }
}
