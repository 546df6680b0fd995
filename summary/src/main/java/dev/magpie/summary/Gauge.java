package dev.magpie.summary;

import java.util.List;

/** How to measure one type of summary for its {@link Level}s. No bound rests on it. */
interface Gauge<T> {
  long size(T summary);

  /** A leaf has no inputs. */
  default long errorAdded(List<T> inputs, T output) {
    return 0;
  }

  default double rankError(T summary) {
    return 0;
  }
}
