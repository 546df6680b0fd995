package dev.magpie.lab.torture.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Timings;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a record. Times are the recorder's: the wall clock at its start, carried on by
 * elapsed time, so that they order the facts of one record whatever the wall clock does.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fact")
@JsonSubTypes({
  @JsonSubTypes.Type(Fact.Began.class),
  @JsonSubTypes.Type(Fact.Acknowledged.class),
  @JsonSubTypes.Type(Fact.Redated.class),
  @JsonSubTypes.Type(Fact.Numbered.class),
  @JsonSubTypes.Type(Fact.HeldUp.class),
  @JsonSubTypes.Type(Fact.SlowClock.class),
  @JsonSubTypes.Type(Fact.SlowEvents.class),
  @JsonSubTypes.Type(Fact.Refused.class),
  @JsonSubTypes.Type(Fact.Unanswered.class),
  @JsonSubTypes.Type(Fact.Posted.class),
  @JsonSubTypes.Type(Fact.Reused.class),
  @JsonSubTypes.Type(Fact.Replayed.class),
  @JsonSubTypes.Type(Fact.Expired.class),
  @JsonSubTypes.Type(Fact.Audited.class),
  @JsonSubTypes.Type(Fact.Read.class),
  @JsonSubTypes.Type(Fact.Status.class),
  @JsonSubTypes.Type(Fact.Second.class),
  @JsonSubTypes.Type(Fact.Fault.class),
  @JsonSubTypes.Type(Fact.Exited.class),
  @JsonSubTypes.Type(Fact.ClockStepped.class),
  @JsonSubTypes.Type(Fact.Trouble.class),
  @JsonSubTypes.Type(Fact.Ended.class),
})
public sealed interface Fact {
  long atMs();

  /** The first line. Nothing was sent before it. */
  record Began(long atMs, ClusterSettings settings, Part part, long seed) implements Fact {}

  /** Events that receipts put into this window. More may follow for the same window. */
  record Acknowledged(long atMs, long window, List<Cell> cells) implements Fact {}

  /**
   * Events of this window that count in another, apart from those of the senders that misdate
   * events on purpose. More may follow.
   */
  record Redated(long atMs, long window, long events) implements Fact {}

  /**
   * A sender without watermarks is done with a batch, and so with its number.
   *
   * @param earliestMs the time of its first event
   * @param saved whether it got a receipt
   * @param lateEvents by window, those that the receipt moved there from an earlier one
   */
  record Numbered(
      long atMs,
      BatchId id,
      long madeMs,
      long earliestMs,
      long events,
      boolean saved,
      Map<Long, Long> lateEvents)
      implements Fact {}

  /**
   * A sender without watermarks was told to try again, or went on trying a second after it had
   * begun its last batch that was saved. The cluster must then assume that it backs off.
   */
  record HeldUp(long atMs) implements Fact {}

  /**
   * From now on, a sender dates at most so many events a window in the past, on purpose. Its
   * watermarks stay as far behind.
   */
  record SlowClock(long atMs, long lagMs, long eventsPerWindow) implements Fact {}

  /** A receipt for the sender with this lag put events of their own window into this one. */
  record SlowEvents(long atMs, long lagMs, long ownWindow, long window, long events)
      implements Fact {}

  /** The cluster said that none of this batch is saved. */
  record Refused(long atMs, BatchId id) implements Fact {}

  /**
   * A batch that may be saved in part. These are few, so the whole of it is kept, in Base64.
   *
   * @param abandoned whether it was still being retried when the run ended
   */
  record Unanswered(long atMs, String batch, boolean abandoned) implements Fact {}

  /**
   * One answer to a batch that was sent over HTTP.
   *
   * @param receipt a hash of it, if the status is 200
   */
  record Posted(long atMs, BatchId id, String node, int status, long receipt) implements Fact {}

  /** The answer to other events under the number of a batch that had its receipt. */
  record Reused(long atMs, BatchId id, int status) implements Fact {}

  /** A node said that a group's events of this window have expired. */
  record Expired(long atMs, long window, int group) implements Fact {}

  /** All that a group's replay holds of a window. */
  record Replayed(long atMs, long window, int group, List<Cell> cells) implements Fact {}

  /** The result with this hash was held against the exact tally of the recorded replay. */
  record Audited(long atMs, long result, Verdict verdict) implements Fact {}

  /** How a result was asked for. */
  enum Way {
    STREAM,
    LATEST,
    NUMBER
  }

  /**
   * A node's answer to a reader.
   *
   * @param wanted the window that was asked for, or that a stream had to give next
   * @param shown absent if the node said that there is no such result
   */
  record Read(
      long atMs, long askedMs, String node, Way way, @Nullable Long wanted, @Nullable Shown shown)
      implements Fact {}

  /** A result, by the hash of its bytes. */
  record Shown(long window, long hash, int missingShards, long events, boolean cutShort) {}

  /** What a node said of the cluster. {@code epochs}, their sum, rises by one at each takeover. */
  record Status(long atMs, String node, boolean ready, long epochs, List<String> waitingFor)
      implements Fact {}

  /**
   * The receipts of about a second, for sources with good clocks.
   *
   * @param silenceMs the longest time without a receipt that ended in it
   */
  record Second(long atMs, long saved, long redated, Timings ackMs, long silenceMs)
      implements Fact {}

  /** What the cluster must do while a fault lasts, beyond keeping its promises. */
  enum Demand {
    NOTHING,
    /** Publish complete results by the deadline, with owners that do not fight. */
    CARRY_ON,
    /** Publish partial results by the deadline; or none, if there is no deadline. */
    ADMIT_GAPS
  }

  /** Something that was done to the cluster, from {@code atMs} to {@code endMs}. */
  record Fault(long atMs, long endMs, String what, Demand demand) implements Fact {}

  /** A node's process ended, though it was neither killed nor asked to stop. */
  record Exited(long atMs, String node, int status) implements Fact {}

  /** The recorder's own clock moved against its elapsed time, as when a machine is suspended. */
  record ClockStepped(long atMs, long byMs) implements Fact {}

  /**
   * Something that the recorder saw for itself.
   *
   * @param broken true if the promise was broken, false if it could not be checked
   */
  record Trouble(long atMs, Promise promise, boolean broken, String what) implements Fact {}

  /**
   * The last line.
   *
   * @param lastWindow no event was sent for a later one, and the recorder waited for its result
   * @param dropped events that were never sent, because a client's buffer was full
   * @param ackMs a compressed HdrHistogram, in Base64
   */
  record Ended(long atMs, long lastWindow, long dropped, String ackMs) implements Fact {}
}
