package dev.magpie.server.security;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** A set of source names, given as whole names and as prefixes that end in a star. Immutable. */
final class SourceNames {
  static final String ANY = "*";

  private final Set<String> whole = new HashSet<>();
  private final Set<String> prefixes = new HashSet<>();
  // Few, however many tokens there are, so that a batch costs only a few lookups.
  private final int[] prefixLengths;

  SourceNames(Collection<String> patterns) {
    for (String pattern : patterns) {
      if (pattern.endsWith(ANY)) {
        prefixes.add(pattern.substring(0, pattern.length() - 1));
      } else {
        whole.add(pattern);
      }
    }
    prefixLengths = prefixes.stream().mapToInt(String::length).distinct().toArray();
  }

  boolean contains(String source) {
    for (int length : prefixLengths) {
      if (length <= source.length() && prefixes.contains(source.substring(0, length))) {
        return true;
      }
    }
    return whole.contains(source);
  }
}
