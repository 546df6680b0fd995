package dev.magpie.summary;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Which sources have caused some doubt, so that an answer about other sources can do without it.
 * Its size is bounded: too many names give way to what they begin with, since that is how a token
 * is tied to its sources. So it may blame a source wrongly, but never clears one wrongly.
 *
 * @param count how many events or windows it accounts for. Any further ones may be anyone's
 * @param prefixes in order, and none begins with another. A whole name has {@link #END} after it
 */
public record Blame(long count, List<String> prefixes) {
  public static final Blame NONE = new Blame(0, List.of());

  private static final char END = 0;
  private static final int MAX_PREFIXES = 32;

  /** The empty name stands for any source. */
  public static Blame of(long count, Collection<String> sources) {
    return new Blame(count, List.of())
        .with(sources.stream().map(name -> name.isEmpty() ? name : name + END).toList());
  }

  public Blame plus(Blame other) {
    return ofCount(Math.addExact(count, other.count)).with(other.prefixes);
  }

  /** The same sources, for another amount. */
  public Blame ofCount(long other) {
    return other == 0 ? NONE : new Blame(other, prefixes);
  }

  /** Whether it accounts for all of so many, and none of these sources has a part in them. */
  public boolean clears(Collection<String> sources, long total) {
    return count == total
        && sources.stream().noneMatch(name -> prefixes.stream().anyMatch((name + END)::startsWith));
  }

  /** At most so many of all these are of the given sources. No source stands for all. */
  public long within(long total, Collection<String> sources) {
    return !sources.isEmpty() && clears(sources, total) ? 0 : total;
  }

  private Blame with(List<String> more) {
    NavigableSet<String> all = new TreeSet<>(prefixes);
    for (String prefix : more) {
      add(prefix, all);
      if (all.size() > MAX_PREFIXES) {
        add(longestShared(all), all);
      }
    }
    return new Blame(count, List.copyOf(all));
  }

  private static void add(String prefix, NavigableSet<String> all) {
    String before = all.floor(prefix);
    if (before == null || !prefix.startsWith(before)) {
      all.removeIf(other -> other.startsWith(prefix));
      all.add(prefix);
    }
  }

  /** Of any two. It ends between two code points. */
  private static String longestShared(NavigableSet<String> all) {
    String longest = "";
    String last = "";
    for (String next : all) {
      int end = 0;
      while (end < Math.min(last.length(), next.length())
          && last.codePointAt(end) == next.codePointAt(end)) {
        end = next.offsetByCodePoints(end, 1);
      }
      longest = end > longest.length() ? next.substring(0, end) : longest;
      last = next;
    }
    return longest;
  }

  public long heapBytes() {
    return prefixes.stream().mapToLong(prefix -> 52 + 2L * prefix.length()).sum();
  }

  public void writeTo(WireWriter out) {
    out.writeVarint(count);
    out.writeVarint(prefixes.size());
    prefixes.forEach(out::writeString);
  }

  public static Blame readFrom(WireReader in) {
    long count = in.readLong("the amount that is blamed", 0, Long.MAX_VALUE);
    String[] prefixes = new String[in.readInt("the number of blamed names", 0, MAX_PREFIXES)];
    for (int i = 0; i < prefixes.length; i++) {
      prefixes[i] = in.readString();
    }
    return new Blame(count, List.of()).with(List.of(prefixes));
  }
}
