package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigInteger;

/** The amounts in one unit, of some events and of those among them that failed. */
public record Amounts(String unit, Sum sum, Sum failedSum) {
  /** A true sum lies in {@code [lower, upper]}. In JSON both are strings, since they pass 2^53. */
  public record Sum(
      @JsonFormat(shape = JsonFormat.Shape.STRING) BigInteger lower,
      @JsonFormat(shape = JsonFormat.Shape.STRING) BigInteger upper) {
    public boolean contains(BigInteger sum) {
      return lower.compareTo(sum) <= 0 && sum.compareTo(upper) <= 0;
    }
  }
}
