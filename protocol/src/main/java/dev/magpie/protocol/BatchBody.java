package dev.magpie.protocol;

import java.util.List;

/** The regions and the events of a {@link Batch}, checked. Immutable. */
sealed interface BatchBody permits PlainBody, CodedBody {
  /** The objects of a batch, its preamble and its body, without what grows with their content. */
  int OBJECT_BYTES = 680;

  /** The most that a row takes beside its merchant's name. */
  int MAX_ROW_OVERHEAD = 21;

  /** Those of the whole batch. */
  byte[] bytes();

  int size();

  long earliestMs();

  long latestMs();

  List<String> regions();

  List<String> speltRegions();

  int flaggedCount();

  /** Whether no event has any of the {@link EventFlags} that only spans have. */
  boolean flagsOnlyFailures();

  /** At most what the events take as rows. */
  int rowBytes();

  /** An upper bound on what it would hold on the heap without its events. */
  int headHeapBytes();

  /** Likewise for what its events add. */
  int eventHeapBytes();

  /** Of each event's values, with these hashes for the regions. See {@link EventSurvey#digest}. */
  int digestWith(long[] regionHashes);

  Batch.Cursor cursor();

  /** As {@link CodedEvents}. */
  void encode(NameList list, ByteSink out);
}
