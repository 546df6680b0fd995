package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.shard.WindowCharge.Growth;
import dev.magpie.summary.latency.LatencyRecorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Lets a batch into a group only if the group, with all that the batch can add to it, stays within
 * its allowance of memory. Belongs to the tenure's loop.
 *
 * <p>The last quarter of the allowance is kept for sources that have added little since the last
 * seal, and the last eighth for such tokens, since one token may have many sources. So whoever
 * fills the group is refused before the others are.
 */
final class Admission {
  /** As many as can be registered at once. It binds only if regions are replaced in mid-window. */
  static final int MAX_REGIONS = 4096;

  /**
   * A source is heavy once it has added this fraction of the allowance, and a quarter of what all
   * have.
   */
  private static final int HEAVY_FRACTION = 16;

  /** An entry in {@link #addedBy}, with the longest name. */
  private static final int SOURCE_BYTES = 360;

  private record Claim(WindowRecorder recorder, Growth growth, int newRegions) {}

  private final GroupMemory memory;
  private final GroupMemory.Lease lease;
  private final GroupState state;
  private final LongSupplier sealedBytes;
  // Kept only while the group is over half full, which spares ordinary traffic the lookup.
  private Map<String, Long> addedBy = new HashMap<>();
  private final Map<String, Long> addedByToken = new HashMap<>();
  private long addedByAll;

  Admission(
      GroupMemory memory, GroupMemory.Lease lease, GroupState state, LongSupplier sealedBytes) {
    this.memory = memory;
    this.lease = lease;
    this.state = state;
    this.sealedBytes = sealedBytes;
  }

  /** Charges for the batch, which must then be appended, or throws a {@link Refusal}. */
  void admit(Batch batch, OpenWindows open) {
    List<WindowRecorder> recorders = state.recordersFor(batch, open);
    Growth worst = Growth.atWorst(batch.size(), batch.bytes().length, batch.regions());
    if (tryCharge(batch, claims(recorders, recorder -> worst))) {
      return;
    }
    // Only now is it worth the time to see what is really held, and what the batch really adds.
    state.measure();
    List<Claim> claims = claims(recorders, recorder -> worst);
    if (tryCharge(batch, claims)) {
      return;
    }
    if (heldBytes() + (long) LatencyRecorder.MAX_BYTES_PER_VALUE * batch.size()
        <= memory.allowance()) {
      claims = claims(recorders, recorder -> recorder.growthOf(batch, open));
      if (tryCharge(batch, claims)) {
        return;
      }
    }
    if (state.exceeds(memory.batchLimit(), batch)) {
      throw BatchSize.tooLarge(memory.batchLimit());
    }
    throw Refusal.overloaded(whyNot(batch, claims)).because(Reason.MEMORY_FULL);
  }

  /** Gives back what seals, results and measuring have set free. */
  void settle() {
    lease.resize(heldBytes());
  }

  void noteSeal() {
    addedBy = new HashMap<>();
    addedByToken.clear();
    addedByAll = 0;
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

  private boolean tryCharge(Batch batch, List<Claim> claims) {
    long added = bytesOf(claims);
    long total = heldBytes() + added;
    if (hasTooManyRegions(claims)
        || total > memory.allowance()
        || isUnfair(batch, added, total)
        || !lease.tryResize(total)) {
      return false;
    }
    for (Claim claim : claims) {
      claim.recorder().expect(batch, claim.growth(), claim.newRegions());
    }
    if (total > memory.allowance() / 2) {
      addedBy.merge(batch.id().source(), added, Long::sum);
      addedByAll += added;
      addedByToken.merge(batch.label().token(), added, Long::sum);
    }
    return true;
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
    return isUnfair(batch, added, total)
        ? "this source or its token has filled its part of a shard's memory for this window"
        : "this node's memory is needed for a replay";
  }

  private boolean isUnfair(Batch batch, long added, long total) {
    long allowance = memory.allowance();
    if (total <= allowance / 4 * 3) {
      return false;
    }
    long light = allowance / HEAVY_FRACTION - added;
    String token = batch.label().token();
    return addedBy.getOrDefault(batch.id().source(), 0L) > Math.max(light, addedByAll / 4 - added)
        || (total > allowance / 8 * 7
            && !token.equals(BatchLabel.NO_TOKEN)
            && addedByToken.getOrDefault(token, 0L) > light);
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
    return state.heapBytes() + sealedBytes.getAsLong() + (long) SOURCE_BYTES * addedBy.size();
  }
}
