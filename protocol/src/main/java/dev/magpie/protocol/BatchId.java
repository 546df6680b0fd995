package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/** Names a batch, so that a retry is recognised. A session numbers its batches from 0. */
// Otherwise the JVM decides on the order of the last two, which Jackson takes from getters.
@JsonPropertyOrder({"source", "session", "sequence", "timed", "stamped"})
public record BatchId(String source, String session, long sequence) {
  /**
   * A session whose name begins so numbers its batches by the time in ms at which each was first
   * made. A group that has forgotten it can thus still tell a retry that is too old.
   */
  public static final String TIMED = "timed:";

  /**
   * A session whose name begins so puts a stamp on each batch, the same in every try. In any other
   * session a stamp is ignored. The name is the one thing that all tries are sure to share, so it
   * must be what decides which time a batch is known by.
   */
  public static final String STAMPED = "stamped:";

  /**
   * A stamped session whose name begins so sends the very same bytes in each try of a batch. Its
   * digests are then of those bytes, which costs a node far less than one of each event's values.
   */
  public static final String RAW = STAMPED + "raw:";

  /**
   * A raw session whose name begins so keeps its unanswered batches on disk, and may retry them a
   * day later. It sends the greatest watermark only when all its events are settled.
   */
  public static final String SPOOLING = RAW + "spool:";

  public BatchId {
    Names.check("source", source);
    Names.check("session", session);
    if (sequence < 0 || sequence >= 1L << 62) {
      throw Refusal.invalid("sequence", "must lie in [0, 2^62)");
    }
  }

  public boolean isTimed() {
    return session.startsWith(TIMED);
  }

  boolean isRaw() {
    return session.startsWith(RAW);
  }

  public boolean isStamped() {
    return session.startsWith(STAMPED);
  }
}
