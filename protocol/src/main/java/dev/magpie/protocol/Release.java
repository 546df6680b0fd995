package dev.magpie.protocol;

/**
 * A version of Magpie, and the formats in which it can work. A cluster is in one format at a time,
 * so all releases that know that one can run in it side by side.
 */
public record Release(String number, int oldestFormat, int newestFormat) {
  public boolean knows(int format) {
    return oldestFormat <= format && format <= newestFormat;
  }

  /** As in "format 9" or "formats 9 to 10". */
  public String formats() {
    return oldestFormat == newestFormat
        ? "format " + newestFormat
        : "formats " + oldestFormat + " to " + newestFormat;
  }
}
