package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Says that all of a batch is saved: each event in its own window, unless it is listed.
 *
 * @param ignored the labels and amounts without which events were saved. Only JSON can have any,
 *     since a client library checks them itself
 * @param ignoredUnlisted how many more there are than that list has room for
 */
public record Receipt(
    int saved,
    List<Redated> redated,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Ignored> ignored,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ignoredUnlisted) {
  public static final int MAX_IGNORED = 10_000;

  /** The event at this index of the batch is saved without this field. */
  public record Ignored(int index, String field, String detail) {}

  /** The event at this index of the batch counts in this window. */
  public record Redated(int index, long window) {}

  public Receipt {
    redated =
        redated instanceof Packed || redated instanceof AllIn ? redated : List.copyOf(redated);
    // JSON leaves it out when it is empty.
    ignored = ignored == null ? List.of() : List.copyOf(ignored);
  }

  public Receipt(int saved, List<Redated> redated) {
    this(saved, redated, List.of(), 0);
  }

  /** For a batch of which every event counts in this window, and none in its own. */
  public static Receipt allRedatedTo(long window, int saved) {
    return new Receipt(saved, saved == 0 ? List.of() : new AllIn(window, saved));
  }

  /** The count, and then each index with the step from the window before. */
  void writeRedatedTo(ByteSink out) {
    out.unsigned(redated.size());
    if (redated instanceof AllIn all) {
      out.unsigned(0).signed(all.window);
      for (int index = 1; index < all.size; index++) {
        out.unsigned(index).signed(0);
      }
      return;
    }
    long window = 0;
    for (Redated event : redated) {
      out.unsigned(event.index()).signed(event.window() - window);
      window = event.window();
    }
  }

  /**
   * Makes a receipt without an object for each event. A sender can have all of them redated, and
   * can ask for that receipt again and again.
   */
  public static final class Builder {
    private int[] indexes = new int[0];
    private long[] windows = new long[0];
    private int size;

    public void addRedated(int index, long window) {
      if (size == indexes.length) {
        indexes = Arrays.copyOf(indexes, Math.max(8, 2 * size));
        windows = Arrays.copyOf(windows, indexes.length);
      }
      indexes[size] = index;
      windows[size++] = window;
    }

    public Receipt build(int saved) {
      return new Receipt(saved, new Packed(indexes, windows, size));
    }
  }

  private static final class AllIn extends AbstractList<Redated> {
    private final long window;
    private final int size;

    AllIn(long window, int size) {
      this.window = window;
      this.size = size;
    }

    @Override
    public Redated get(int place) {
      return new Redated(Objects.checkIndex(place, size), window);
    }

    @Override
    public int size() {
      return size;
    }
  }

  private static final class Packed extends AbstractList<Redated> {
    private final int[] indexes;
    private final long[] windows;
    private final int size;

    Packed(int[] indexes, long[] windows, int size) {
      this.indexes = indexes;
      this.windows = windows;
      this.size = size;
    }

    @Override
    public Redated get(int place) {
      return new Redated(indexes[Objects.checkIndex(place, size)], windows[place]);
    }

    @Override
    public int size() {
      return size;
    }
  }
}
