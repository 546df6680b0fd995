package dev.magpie.server.api.port;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.FairBudget;
import dev.magpie.server.api.FairBudget.Caller;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's requests, one at a time. Memory follows the bytes that really came, so
 * announcing a large request claims nothing, unless its credit pays for it.
 */
final class RequestBuffer implements HeldBytes.Holder {
  /** Counted as held instead, so that large requests cannot shut out ordinary ones. */
  static final int FREE_BYTES = 16 << 10;

  private static final byte[] NONE = {};

  private final FairBudget budget;
  private final Supplier<Caller> caller;
  // Who is charged for this request, if anyone is.
  private @Nullable Caller payer;
  private byte[] bytes = NONE;
  private int size;
  private int charged;
  private boolean prepaid;

  RequestBuffer(FairBudget budget, Supplier<Caller> caller) {
    this.caller = caller;
    this.budget = budget;
  }

  @Override
  public int heldBytes() {
    return charged == 0 && !prepaid ? bytes.length : 0;
  }

  int size() {
    return size;
  }

  /** What it takes of the port's budget. */
  int chargedBytes() {
    return charged;
  }

  /** Makes room for the whole request, which its credit covers. */
  void prepay(int length) {
    prepaid = true;
    bytes = Arrays.copyOf(bytes, length);
  }

  /** Keeps only what has come, and charges for that. */
  void endPrepayment() {
    prepaid = false;
    resize(size);
  }

  /** Takes {@code count} more bytes of a request that will not exceed {@code limit}. */
  void append(ByteBuf source, int count, int limit) {
    if (size + count > bytes.length) {
      resize(Math.min(limit, Math.max(FREE_BYTES, 2 * (size + count))));
    }
    source.readBytes(bytes, size, count);
    size += count;
  }

  private void resize(int capacity) {
    if (capacity > Math.max(FREE_BYTES, charged)) {
      payer = payer == null ? caller.get() : payer;
      if (!budget.tryTake(payer, charged, capacity - charged)) {
        throw Refusal.overloaded("this node is receiving too much at once");
      }
      charged = capacity;
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }

  /** The request so far. It stays charged until {@link #clear}. */
  byte[] toBytes() {
    if (size != bytes.length) {
      bytes = Arrays.copyOf(bytes, size);
    }
    return bytes;
  }

  void clear() {
    if (payer != null) {
      budget.giveBack(payer, charged);
      payer = null;
    }
    charged = 0;
    dropBytes();
  }

  /** Lets go of the request, which stays charged until {@link #clear}. */
  void dropBytes() {
    bytes = NONE;
    size = 0;
    prepaid = false;
  }
}
