package dev.magpie.bridge;

/** What became of records. Each is counted once, since counts are committed with the offsets. */
public record Counts(long saved, long setAside, long skippedInDoubt) {
  static final Counts NONE = new Counts(0, 0, 0);

  Counts plus(Counts other) {
    return new Counts(
        saved + other.saved, setAside + other.setAside, skippedInDoubt + other.skippedInDoubt);
  }
}
