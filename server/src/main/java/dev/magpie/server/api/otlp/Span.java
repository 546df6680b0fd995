package dev.magpie.server.api.otlp;

import dev.magpie.protocol.EventFlags;
import dev.magpie.server.config.SpanAttributes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What Magpie reads of a span. Nothing in it is checked yet. */
final class Span {
  static final int SERVER = 2;

  private static final int CLIENT = 3;
  private static final int PRODUCER = 4;
  private static final int KNOWS_IF_PARENT_IS_REMOTE = 0x100;
  private static final int PARENT_IS_REMOTE = 0x200;
  private static final byte[] NO_ID = {};

  /** Those of its time, or null if the schedule has none for it. */
  @Nullable SpanAttributes keys;

  /** See {@link SpanAttributes#sharesSourcesByTrace}. */
  boolean sourceByTrace;

  @Nullable Value merchant;
  @Nullable Value region;

  /** What could not be read. */
  @Nullable String fault;

  /** The first of each that a server span within it has. Set by {@link Nesting}. */
  @Nullable Value innerMerchant;

  @Nullable Value innerRegion;

  /** Whether a server span around it stands for its request. Set by {@link Nesting}. */
  boolean nested;

  /** Whether a server span of its export lies within it. Set by {@link Nesting}. */
  boolean surroundsServer;

  /** Its highest local ancestor in the export, or else itself. Set by {@link Nesting}. */
  Span top = this;

  /** Spans of the export within it that may have a server span below. Set by {@link Nesting}. */
  final List<Span> below = new ArrayList<>();

  /** Whether it states a sampling probability below 1. */
  boolean sampled;

  /** Whether its status is an error. */
  boolean failed;

  byte[] traceId = NO_ID;
  byte[] spanId = NO_ID;
  byte[] parentId = NO_ID;
  long flags;
  long kind;
  long startNanos;
  long endNanos;

  int eventFlags() {
    return (sampled ? EventFlags.SAMPLED : 0) | (failed ? EventFlags.FAILED : 0);
  }

  boolean hasId() {
    return isId(spanId);
  }

  boolean hasParent() {
    return isId(parentId);
  }

  /** Older SDKs do not say where a parent is. */
  boolean mayHaveLocalParent() {
    return hasParent() && (flags & PARENT_IS_REMOTE) == 0;
  }

  boolean hasLocalParent() {
    return mayHaveLocalParent() && statesIfParentIsRemote();
  }

  boolean statesIfParentIsRemote() {
    return (flags & KNOWS_IF_PARENT_IS_REMOTE) != 0;
  }

  void noteRemoteParent() {
    flags |= PARENT_IS_REMOTE;
  }

  boolean isOutgoing() {
    return kind == CLIENT || kind == PRODUCER;
  }

  /** OpenTelemetry takes an id of zeros for none. */
  private static boolean isId(byte[] id) {
    for (byte each : id) {
      if (each != 0) {
        return true;
      }
    }
    return false;
  }
}
