package dev.magpie.summary.suspect;

/** What the name of a source or a region takes on the heap. */
final class Names {
  private Names() {}

  static long heapBytes(int length) {
    return 48 + 2L * length;
  }
}
