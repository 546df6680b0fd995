package dev.magpie.protocol;

import java.util.Objects;

/**
 * How much of the cluster the holders of one token may take up.
 *
 * @param sources how many source names they may have sessions for, in any one group
 * @param sessions how many sessions they may have, in any one group
 * @param regions how many of the cluster's regions they may have registered
 * @param rate how many events a second they may send through any one node
 * @param tokens how many tokens may send, this one included. A little of some memory is kept for
 *     each
 * @param audience stands for the token's secret, since its name may pass to another holder. A list
 *     of names is made from one audience's events, and no other is given it or may use it
 */
public record TokenLimits(
    int sources, int sessions, int regions, int rate, int tokens, String audience) {
  public static final int ANY_RATE = 0;

  /** The audience of all senders of a cluster that is not secured. No token has it. */
  public static final String EVERYONE = "";

  public static final TokenLimits NONE =
      new TokenLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Ten times the reference load's sources with room to spare, and five sessions for each. */
  public static final TokenLimits DEFAULT = new TokenLimits(100_000, 500_000, 256);

  public TokenLimits {
    if (sources < 0 || sessions < 0 || regions < 0 || rate < 0 || tokens < 1) {
      throw new IllegalArgumentException("a token's limits must not be negative");
    }
    // A node of 0.5 leaves it out.
    audience = Objects.requireNonNullElse(audience, EVERYONE);
  }

  public TokenLimits(int sources, int sessions, int regions, int rate) {
    this(sources, sessions, regions, rate, 1, EVERYONE);
  }

  public TokenLimits(int sources, int sessions, int regions) {
    this(sources, sessions, regions, ANY_RATE);
  }

  /** The same limits, in a cluster where so many tokens may send. */
  public TokenLimits among(int senders) {
    return new TokenLimits(sources, sessions, regions, rate, senders, audience);
  }

  public TokenLimits withAudience(String other) {
    return new TokenLimits(sources, sessions, regions, rate, tokens, other);
  }

  /**
   * Without the audience, and the rate, which only the node that takes a batch from its sender
   * needs.
   */
  public void writeTo(ByteSink out) {
    out.unsigned(sources).unsigned(sessions).unsigned(regions).unsigned(tokens);
  }

  public static TokenLimits readFrom(ByteSource in) {
    return new TokenLimits((int) in.unsigned(), (int) in.unsigned(), (int) in.unsigned())
        .among((int) in.unsigned());
  }
}
