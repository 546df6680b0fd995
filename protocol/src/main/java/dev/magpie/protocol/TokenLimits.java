package dev.magpie.protocol;

/**
 * How much of the cluster the holders of one token may take up.
 *
 * @param sources how many source names they may have sessions for, in any one group
 * @param sessions how many sessions they may have, in any one group
 * @param regions how many of the cluster's regions they may have registered
 */
public record TokenLimits(int sources, int sessions, int regions) {
  public static final TokenLimits NONE =
      new TokenLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Ten times the reference load's sources with room to spare, and five sessions for each. */
  public static final TokenLimits DEFAULT = new TokenLimits(100_000, 500_000, 256);

  public TokenLimits {
    if (sources < 0 || sessions < 0 || regions < 0) {
      throw new IllegalArgumentException("a token's limits must not be negative");
    }
  }

  public void writeTo(ByteSink out) {
    out.unsigned(sources).unsigned(sessions).unsigned(regions);
  }

  public static TokenLimits readFrom(ByteSource in) {
    return new TokenLimits((int) in.unsigned(), (int) in.unsigned(), (int) in.unsigned());
  }
}
