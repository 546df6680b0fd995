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
}
