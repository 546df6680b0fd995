package dev.magpie.lab.traffic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.protocol.Words;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws merchants by rank: 0 is the hot one, and Zipf's law starts at 1.
 *
 * <p>Ranks are grouped into bands, within which they are equally likely. The first 4,096 have a
 * band each, and a later band is at most 1/512 as wide as its first rank, which keeps every
 * probability within 0.12% of the law's at exponent 1.1. The tables so stay in the processor's
 * cache at any number of merchants.
 */
final class Merchants {
  private static final int SINGLE_RANKS = 4096;
  private static final int RANKS_PER_WIDTH = 512;
  private static final byte[] FORM = "acct_0000000000000000".getBytes(ISO_8859_1);

  private final long salt;
  private final Mix.Naming naming;
  private final long[] bandStarts;
  private final int newKeyBand;
  private final AliasTable bands;
  private final String[] frequentNames;

  Merchants(Mix mix, long salt) {
    this.salt = salt;
    naming = mix.naming();
    bandStarts = bandStarts(mix.merchants());
    newKeyBand = bandStarts.length - 1;
    double[] weights = new double[bandStarts.length];
    for (int band = 1; band < newKeyBand; band++) {
      long width = bandStarts[band + 1] - bandStarts[band];
      weights[band] = width * StrictMath.pow(bandStarts[band] + (width - 1) / 2.0, -mix.exponent());
    }
    double scale = (1 - mix.hotShare() - mix.newKeyShare()) / Arrays.stream(weights).sum();
    Arrays.setAll(weights, band -> weights[band] * scale);
    weights[0] = mix.hotShare();
    weights[newKeyBand] = mix.newKeyShare();
    bands = new AliasTable(weights);
    frequentNames =
        IntStream.rangeClosed(0, Math.min(SINGLE_RANKS, mix.merchants()))
            .mapToObj(this::name)
            .toArray(String[]::new);
  }

  /** Ends with the first rank that no merchant has. */
  private static long[] bandStarts(int merchants) {
    long[] starts = new long[16 * SINGLE_RANKS];
    int count = 0;
    for (long rank = 0; rank <= merchants; ) {
      starts[count++] = rank;
      rank += rank <= SINGLE_RANKS ? 1 : rank / RANKS_PER_WIDTH;
    }
    starts[count++] = merchants + 1L;
    return Arrays.copyOf(starts, count);
  }

  String draw(SplittableRandom random) {
    int band = bands.pick(random.nextLong());
    if (band < frequentNames.length) {
      return frequentNames[band];
    }
    // No rank is negative, and two of 2^63 random numbers are as good as never equal.
    return name(
        band == newKeyBand
            ? random.nextLong() | Long.MIN_VALUE
            : random.nextLong(bandStarts[band], bandStarts[band + 1]));
  }

  /** Every step is reversible, so no two ranks share a name. */
  String name(long rank) {
    if (naming == Mix.Naming.WORDS && rank >= 0) {
      return ShopNames.of(rank);
    }
    long bits = (rank + salt) * 0x9E37_79B9_7F4A_7C15L;
    bits = (bits ^ (bits >>> 32)) * 0xD6E8_FEB8_6659_FD93L;
    bits ^= bits >>> 32;
    byte[] name = FORM.clone();
    Words.set(name, name.length - 2 * Long.BYTES, hexOf(bits >>> Integer.SIZE));
    Words.set(name, name.length - Long.BYTES, hexOf(bits & 0xFFFF_FFFFL));
    return new String(name, ISO_8859_1);
  }

  /** The eight digits of 32 bits, the highest first. */
  private static long hexOf(long bits) {
    bits = (bits | bits << 16) & 0x0000_FFFF_0000_FFFFL;
    bits = (bits | bits << 8) & 0x00FF_00FF_00FF_00FFL;
    bits = (bits | bits << 4) & 0x0F0F_0F0F_0F0F_0F0FL;
    return Words.hexDigits(Long.reverseBytes(bits));
  }
}
