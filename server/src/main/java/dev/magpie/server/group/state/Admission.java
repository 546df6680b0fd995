package dev.magpie.server.group.state;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.group.window.BatchSize;
import dev.magpie.server.group.window.WindowCharge;
import dev.magpie.server.group.window.WindowCharge.Growth;
import dev.magpie.server.group.window.WindowRecorder;
import dev.magpie.server.group.window.WindowShares;
import dev.magpie.summary.latency.LatencyRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Lets a batch into a group only if the group, with all that the batch can add to it, stays within
 * its allowance of memory. Belongs to the term's loop.
 *
 * <p>The first half of the allowance goes to whoever comes, and the rest as {@link WindowShares}
 * says.
 */
public final class Admission {
  /** As many as can be registered at once. It binds only if regions are replaced in mid-window. */
  static final int MAX_REGIONS = 4096;

  private record Claim(WindowRecorder recorder, Growth growth, int newRegions) {}

  private final GroupMemory memory;
  private final GroupMemory.Lease lease;
  private final GroupState state;
  private final LongSupplier sealedBytes;
  private final WindowShares shares;

  public Admission(
      GroupMemory memory, GroupMemory.Lease lease, GroupState state, LongSupplier sealedBytes) {
    this.memory = memory;
    this.lease = lease;
    this.state = state;
    this.sealedBytes = sealedBytes;
    this.shares = new WindowShares(memory::allowance);
  }

  /** Charges for the batch, which must then be appended, or throws a {@link Refusal}. */
  public void admit(Batch batch, OpenWindows open) {
    List<WindowRecorder> recorders = state.recordersFor(batch, open);
    Function<WindowRecorder, Growth> worst = recorder -> recorder.worstGrowthOf(batch);
    if (tryCharge(batch, claims(recorders, worst), false)) {
      return;
    }
    // Only now is it worth the time to see what is really held, and what the batch really adds.
    state.measure();
    List<Claim> claims = claims(recorders, worst);
    if (tryCharge(batch, claims, true)) {
      return;
    }
    while (state.views().makeRoom()) {
      if (tryCharge(batch, claims, true)) {
        return;
      }
    }
    if (hasRoom(batch, (long) LatencyRecorder.MAX_BYTES_PER_VALUE * batch.size(), heldBytes())) {
      claims = claims(recorders, recorder -> recorder.growthOf(batch, open));
      if (tryCharge(batch, claims, true)) {
        return;
      }
    }
    if (state.exceeds(memory.batchLimit(), batch)) {
      throw BatchSize.tooLarge(memory.batchLimit());
    }
    shares.noteRefusal(batch);
    throw Refusal.overloaded(whyNot(batch, claims)).because(Reason.MEMORY_FULL);
  }

  /** Gives back what seals, results and measuring have set free. */
  public void settle() {
    lease.resize(heldBytes());
  }

  /**
   * Whether the open windows, the sessions and this batch really need over half of the allowance.
   * What was admitted must have been appended, or it is still charged for the worst.
   */
  public boolean windowsFillHalfWith(Batch batch, OpenWindows open) {
    state.measure();
    long added =
        bytesOf(
            claims(state.recordersFor(batch, open), recorder -> recorder.growthOf(batch, open)));
    return state.heapBytes() + added > memory.allowance() / 2;
  }

  public void noteSeal() {
    shares.sealBelow(state.oldestOpen());
  }

  private static List<Claim> claims(
      List<WindowRecorder> recorders, Function<WindowRecorder, Growth> growthIn) {
    List<Claim> claims = new ArrayList<>(recorders.size());
    for (WindowRecorder recorder : recorders) {
      Growth growth = growthIn.apply(recorder);
      claims.add(new Claim(recorder, growth, recorder.charge().countNew(growth.regions())));
    }
    return claims;
  }

  private boolean tryCharge(Batch batch, List<Claim> claims, boolean measured) {
    long added = bytesOf(claims);
    long held = heldBytes();
    if (hasTooManyRegions(claims)
        || !hasRoom(batch, added, held)
        || !lease.tryResize(held + added, measured)) {
      return false;
    }
    for (Claim claim : claims) {
      claim.recorder().expect(batch, claim.growth(), claim.newRegions());
      shares.expect(batch, claim.recorder(), claim.newRegions());
    }
    return true;
  }

  private boolean hasRoom(Batch batch, long added, long held) {
    long allowance = memory.allowance();
    long sealed = sealedBytes.getAsLong();
    return held + added <= allowance / 2
        || shares.allows(batch, added, allowance - held, held - sealed, sealed);
  }

  private String whyNot(Batch batch, List<Claim> claims) {
    long added = bytesOf(claims);
    long total = heldBytes() + added;
    long allowance = memory.allowance();
    if (hasTooManyRegions(claims)) {
      return "a shard already has " + MAX_REGIONS + " regions in this window";
    }
    if (total > allowance) {
      return "a shard's windows have filled their %d MB of memory".formatted(allowance >> 20);
    }
    return !hasRoom(batch, added, heldBytes())
        ? "this source or its token has filled its part of a shard's memory for this window"
        : "this node's memory is needed for a replay";
  }

  private static boolean hasTooManyRegions(List<Claim> claims) {
    for (Claim claim : claims) {
      if (claim.newRegions() > 0
          && claim.recorder().charge().regionCount() + claim.newRegions() > MAX_REGIONS) {
        return true;
      }
    }
    return false;
  }

  private static long bytesOf(List<Claim> claims) {
    long added = 0;
    for (Claim claim : claims) {
      WindowCharge charge = claim.recorder().charge();
      added += charge.bytesWith(claim.growth(), claim.newRegions()) - charge.bytes();
    }
    return added;
  }

  private long heldBytes() {
    return state.heapBytes() + sealedBytes.getAsLong() + shares.heapBytes();
  }
}
