package dev.magpie.protocol;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Why a request got no answer. The status has its HTTP meaning on every protocol. */
public final class Refusal extends RuntimeException {
  public static final int INVALID = 400;
  public static final int UNAUTHORIZED = 401;
  public static final int FORBIDDEN = 403;
  public static final int NOT_FOUND = 404;
  public static final int TOO_OLD = 409;
  public static final int EXPIRED = 410;
  public static final int TOO_LARGE = 413;

  /** Only between nodes: ask the log's next owner. */
  public static final int MOVED = 421;

  public static final int OVERLOADED = 429;
  public static final int UNAVAILABLE = 503;

  private final int status;
  private final @Nullable String field;
  private final Reason reason;
  private final int savedEvents;
  private final transient @Nullable PartialReceipt partialReceipt;
  private final transient Set<String> barredRegions;
  private final @Nullable Gone gone;

  public Refusal(int status, @Nullable String field, String detail) {
    this(status, field, detail, Reason.of(status));
  }

  public Refusal(int status, @Nullable String field, String detail, Reason reason) {
    this(status, field, detail, reason, 0, null, Set.of(), null);
  }

  private Refusal(
      int status,
      @Nullable String field,
      String detail,
      Reason reason,
      int savedEvents,
      @Nullable PartialReceipt partialReceipt,
      Set<String> barredRegions,
      @Nullable Gone gone) {
    // Refusals come by the thousand under overload, when a stack trace is least affordable.
    super(detail, null, false, false);
    this.status = status;
    this.field = field;
    this.reason = reason;
    this.savedEvents = savedEvents;
    this.partialReceipt = partialReceipt;
    this.barredRegions = barredRegions;
    this.gone = gone;
  }

  public static Refusal invalid(String field, String fault) {
    return new Refusal(INVALID, field, field + " " + fault);
  }

  /** The cluster's state does not allow it. */
  public static Refusal conflict(String detail) {
    return new Refusal(409, null, detail);
  }

  /** The batch's {@link NameList} is not live, and the batch is withdrawn with no try saved. */
  public static Refusal retiredList() {
    return new Refusal(
        EXPIRED,
        Batch.WITHDRAWN_LIST,
        "the batch's list of names is retired; encode it again, under a new sequence number");
  }

  /** A window's result or events will not be given again. */
  public static Refusal gone(Gone why, String detail) {
    return new Refusal(EXPIRED, null, detail, Reason.of(EXPIRED), 0, null, Set.of(), why);
  }

  /** Null for any other refusal, and for a 410 that is not a node's own. */
  public @Nullable Gone gone() {
    return gone;
  }

  public static Refusal overloaded(String detail) {
    return new Refusal(OVERLOADED, null, detail);
  }

  public static Refusal unavailable(String detail) {
    return new Refusal(UNAVAILABLE, null, detail);
  }

  /** The same refusal, to be counted under a reason that says more than its status. */
  public Refusal because(Reason closer) {
    return new Refusal(
        status, field, detail(), closer, savedEvents, partialReceipt, barredRegions, gone);
  }

  /** The same refusal, for a batch of spans of which this many are saved all the same. */
  public Refusal exceptFor(int saved) {
    return new Refusal(status, field, detail(), reason, saved, partialReceipt, barredRegions, gone);
  }

  /** The same refusal, for a stamped batch that is saved in part and otherwise withdrawn. */
  public Refusal with(PartialReceipt receipt) {
    return new Refusal(status, field, detail(), reason, savedEvents, receipt, barredRegions, gone);
  }

  /** The same refusal, for a batch with these regions, each of which would be refused alone too. */
  public Refusal barring(Collection<String> regions) {
    Set<String> barred = Collections.unmodifiableSet(new LinkedHashSet<>(regions));
    return new Refusal(status, field, detail(), reason, savedEvents, partialReceipt, barred, gone);
  }

  /** See {@link #barring}. */
  public Set<String> barredRegions() {
    return barredRegions;
  }

  /** See {@link #with}. */
  public @Nullable PartialReceipt partialReceipt() {
    return partialReceipt;
  }

  /** See {@link #exceptFor}. */
  public int savedEvents() {
    return savedEvents;
  }

  public Reason reason() {
    return reason;
  }

  public int status() {
    return status;
  }

  /** The part of the input that is at fault, if one is. */
  public @Nullable String field() {
    return field;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  /** True if the outcome is unknown, so that the same request should be sent again. */
  public boolean retryable() {
    return isRetryable(status);
  }

  public static boolean isRetryable(int status) {
    return status == MOVED || status == OVERLOADED || status == UNAVAILABLE;
  }
}
