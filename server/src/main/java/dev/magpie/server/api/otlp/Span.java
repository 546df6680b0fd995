package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.pipeline.shard.session.SpanTimes;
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

  Resource resource = Resource.UNREAD;
  String source = Resource.UNNAMED;

  // Nesting sets the next eight.
  boolean visited;

  /** The nearest server span at or above it that stands for a request. */
  @Nullable Span outermost;

  /**
   * The span at or above it whose parent is a server span, or is missing and may be local. If there
   * is none, no server span can surround it.
   */
  @Nullable Span top;

  /** Those that have it as their outermost span, and may have a server span below them. */
  final List<Span> below = new ArrayList<>();

  /** Whether it is worth holding for an outer span, though no flags say that it has one. */
  boolean mayBeInner;

  // The first server span within it that has a name which it lacks, and the first of each name.
  @Nullable Span lender;
  @Nullable Value innerMerchant;
  @Nullable Value innerRegion;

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

  SpanTimes times() {
    return new SpanTimes(endNanos / 1000 - latencyUs(), endNanos / 1000);
  }

  boolean hasTimes() {
    return startNanos > 0 && endNanos >= startNanos;
  }

  long latencyUs() {
    return (endNanos - startNanos) / 1000;
  }

  /** Whether it is a server span that lacks nothing but, perhaps, names that others can lend. */
  boolean canCount() {
    return kind == SERVER
        && fault == null
        && resource.fault == null
        && keys != null
        && hasTimes()
        && latencyUs() < Event.LATENCY_LIMIT_US
        && (merchant == null || merchant.isName())
        && (region == null || region.isName());
  }

  /** Whether a server span around it stands for its request. */
  boolean isNested() {
    return kind == SERVER
        && outermost != null
        && !outermost.equals(this)
        && hasTimes()
        && times().liesWithin(outermost.times());
  }

  /** A handler sets its attributes on the current span, which is the innermost. */
  void lendToOutermost() {
    if (outermost == null || !isNested()) {
      return;
    }
    outermost.sampled |= sampled;
    if (canCount()) {
      outermost.innerMerchant = Value.firstOf(outermost.innerMerchant, merchant);
      outermost.innerRegion = Value.firstOf(outermost.innerRegion, region);
      boolean lends =
          (outermost.statedMerchant() == null && statedMerchant() != null)
              || (outermost.statedRegion() == null && statedRegion() != null);
      outermost.lender = outermost.lender == null && lends ? this : outermost.lender;
    }
  }

  /** Its own, or else its resource's. */
  @Nullable Value statedMerchant() {
    return merchant != null || keys == null ? merchant : resource.attributes.get(keys.merchant());
  }

  @Nullable Value statedRegion() {
    return region != null || keys == null ? region : resource.attributes.get(keys.region());
  }

  /** Without a source, all that tells processes apart is their resources. */
  String process() {
    return source.equals(Resource.UNNAMED) ? "\n" + resource.hash() : source;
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
