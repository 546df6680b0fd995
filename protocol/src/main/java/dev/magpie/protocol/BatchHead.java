package dev.magpie.protocol;

/** What can be known of a batch without reading its events. */
public interface BatchHead {
  /** A head by itself, as a log stores it. */
  record Stored(
      BatchId id,
      long settledBelow,
      RetryInfo retryInfo,
      SpanIds spans,
      int size,
      long earliestMs,
      long latestMs)
      implements BatchHead {}

  BatchId id();

  /** The sender will never again ask about a lower sequence of this session. */
  long settledBelow();

  RetryInfo retryInfo();

  SpanIds spans();

  int size();

  long earliestMs();

  long latestMs();

  /** How many of its events are older. A head by itself can tell only that one is, or all. */
  default int eventsBefore(long timeMs) {
    return latestMs() < timeMs ? size() : earliestMs() < timeMs ? 1 : 0;
  }
}
