package dev.magpie.protocol;

import java.util.List;

/** Says which events of a withdrawn batch are saved, by index. No other will ever be. */
public record Withdrawal(List<Integer> saved) {
  public Withdrawal {
    saved = List.copyOf(saved);
  }
}
