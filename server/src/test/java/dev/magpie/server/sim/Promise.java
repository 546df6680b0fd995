package dev.magpie.server.sim;

/** What a run can find broken. */
enum Promise {
  /**
   * An acknowledged entry is synced on two machines, and keeps its index and bytes until a trim.
   */
  DURABLE,
  /** A storage node that reports no short segments after a restart has all that it had lost. */
  REPAIRED,
  /** Once a draining node is said to hold nothing, no manifest lists it while its drain stands. */
  DRAINED,
  /** A log holds only events that were sent, each at most once. */
  SAVED_ONCE,
  /** A receipt's events are durable, in the windows that it names. A refusal is true too. */
  TRUE_RECEIPT,
  /** A sender is given only lists that are durable, and made from its own audience's events. */
  OWN_LISTS,
  /** An event is redated only if its window is sealed or more than one ahead. */
  OWN_WINDOW,
  /**
   * No window is sealed before its end, or within its grace while a sender owes it events; none is
   * opened again.
   */
  SEALED_ON_TIME,
  /** A result counts each event of the shards that it includes exactly once. */
  COUNTED_ONCE,
  BOUNDS_HOLD,
  /** Results are durable before they are shown, come in order and never change. */
  PUBLISHED_ONCE,
  /** A result is partial only after its deadline, and says so. */
  PARTIAL_IN_TIME,
  /** No node names a latest window that is behind what any node has shown. */
  NEVER_STALE,
  /** A replay holds exactly the saved events. */
  EXACT_REPLAY,
  /** A result's summary is durable no later than the result. */
  SUMMARY_STORED,
  /**
   * But for its late events, a range has one answer, whoever is asked and whenever; one window's is
   * that of its result.
   */
  SAME_ROLLUP,
  ROLLUP_NAMES_WHAT_IT_LACKS,
  /**
   * A range counts its late events, or says that it cannot, and lists the windows that they cut
   * short.
   */
  LATE_EVENTS,
  /** A view counts just the saved events of the results' shards, outside the gaps that it names. */
  VIEWS_HOLD,
  /** Once faults stop, a view lacks only what its results lack, or what has expired. */
  VIEWS_CATCH_UP,
  /** Nothing expires until it has been sealed, published and served for its retention. */
  RETAINED,
  /** A request fails only for reasons that the world gave it. */
  NO_SURPRISE,
  /** A node gives logs away as late only if its own threads or links have just been held up. */
  NO_NEEDLESS_MOVE,
  /** Once faults stop, the cluster gets well by itself. */
  PROGRESS
}
