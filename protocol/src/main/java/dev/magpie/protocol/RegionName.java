package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A region's name as batches list it. Every batch lists the same few, so recent ones are shared: a
 * string that is made anew would also be hashed and compared anew by each map on the batch's way.
 */
final class RegionName {
  // Saved digests depend on this function.
  private static final Hasher64 HASH = Hashing.komihash5_0();

  // Each name has one place, which another may take. Threads may race, since all fields are final.
  private static final @Nullable RegionName[] RECENT = new RegionName[4096];

  private final byte[] bytes;
  private final String text;
  private final long hash;

  private RegionName(byte[] bytes, long hash) {
    if (!Names.isValid(bytes, 0, bytes.length)) {
      throw Refusal.invalid("region", Names.RULE);
    }
    this.bytes = bytes;
    this.text = new String(bytes, UTF_8);
    this.hash = hash;
  }

  /** Reads and checks the next name of a source, whose array is given too. */
  static RegionName read(ByteSource in, byte[] source) {
    int length = in.count();
    int from = in.skip(length);
    long hash = HASH.hashBytesToLong(source, from, length);
    int place = (int) hash & (RECENT.length - 1);
    RegionName name = RECENT[place];
    if (name == null
        || !Arrays.equals(name.bytes, 0, name.bytes.length, source, from, from + length)) {
      name = new RegionName(Arrays.copyOfRange(source, from, from + length), hash);
      RECENT[place] = name;
    }
    return name;
  }

  /** As {@link #hash}. */
  static long hashOf(String region) {
    return HASH.hashBytesToLong(region.getBytes(UTF_8));
  }

  String text() {
    return text;
  }

  long hash() {
    return hash;
  }
}
