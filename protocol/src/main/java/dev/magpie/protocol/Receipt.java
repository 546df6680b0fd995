package dev.magpie.protocol;

import java.util.List;

/** Says that all of a batch is saved: each event in its own window, unless it is listed. */
public record Receipt(int saved, List<Redated> redated) {
  /** The event at this index of the batch counts in this window. */
  public record Redated(int index, long window) {}

  public Receipt {
    redated = List.copyOf(redated);
  }
}
