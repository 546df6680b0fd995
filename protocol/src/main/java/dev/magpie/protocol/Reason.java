package dev.magpie.protocol;

import java.util.Locale;

/** Why a request was refused, from a short list that can serve as a metric's label. */
public enum Reason {
  /** The request breaks a rule of the API. */
  INVALID,
  TOO_LARGE,
  /** The token is missing, unknown or revoked. */
  UNAUTHORIZED,
  FORBIDDEN,
  /** The token may not use the batch's source name. */
  FOREIGN_SOURCE,
  NOT_FOUND,
  CONFLICT,
  /** The group can no longer tell whether the batch is saved. */
  TOO_OLD,
  /** The batch's number was used for other events. */
  SEQUENCE_REUSED,
  /** The group's memory for sessions is full. */
  SESSIONS_FULL,
  /** The group's memory for recognising OpenTelemetry spans is full. */
  EXPORTS_FULL,
  /** The group's allowance of memory is full, or this source's part of it. */
  MEMORY_FULL,
  /** The cluster's list of regions is full or fixed. */
  REGIONS_FULL,
  /** The source holds all the sessions, or all the memory for spans, that one source may. */
  SOURCE_LIMIT,
  /** The token has reached one of its limits, or its share of a group's memory. */
  TOKEN_LIMIT,
  OVERLOADED,
  UNAVAILABLE;

  /** For a refusal that says no more than its status does. */
  public static Reason of(int status) {
    return switch (status) {
      case Refusal.UNAUTHORIZED -> UNAUTHORIZED;
      case Refusal.FORBIDDEN -> FORBIDDEN;
      case Refusal.NOT_FOUND, Refusal.EXPIRED -> NOT_FOUND;
      case Refusal.TOO_OLD -> CONFLICT;
      case Refusal.TOO_LARGE -> TOO_LARGE;
      case Refusal.OVERLOADED -> OVERLOADED;
      case Refusal.MOVED, Refusal.UNAVAILABLE -> UNAVAILABLE;
      default -> INVALID;
    };
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
