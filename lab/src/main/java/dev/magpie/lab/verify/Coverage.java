package dev.magpie.lab.verify;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.util.BitSet;

/** The shards that a result speaks of. */
public final class Coverage {
  private final Layout layout;
  private final BitSet missing = new BitSet();

  public Coverage(Layout layout, WindowResult result) {
    this.layout = layout;
    result.missingShards().stream().filter(shard -> shard >= 0).forEach(missing::set);
  }

  public boolean isWhole() {
    return missing.isEmpty();
  }

  public boolean includes(int shard) {
    return !missing.get(shard);
  }

  public boolean includesAnyOf(int group) {
    return missing.nextClearBit(layout.firstShardOf(group)) < layout.firstShardOf(group + 1);
  }
}
