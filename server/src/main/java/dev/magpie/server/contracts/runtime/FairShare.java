package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.RetryInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Divides a budget among senders, so that whoever holds the most is refused first. Not thread-safe.
 *
 * <p>It uses dynamic thresholds (Choudhury and Hahne, 1998): a token may hold only a multiple of
 * what stays free, and a source only a multiple of what its token may still take. So every sender
 * leaves room for a lighter one, senders that keep asking end up with equal parts, and nobody has
 * to know how many there are. Without tokens there are only the sources' thresholds.
 */
public final class FairShare {
  public record Sender(String token, String source) {}

  private static final class Token {
    long held;
    // Invariant: no value is 0, and they add up to held.
    final Map<String, Long> sources = new HashMap<>();
  }

  private static final Token NOBODY = new Token();

  private final int tokenPerFree;
  private final int sourcePerFree;
  private final Map<String, Token> tokens = new HashMap<>();
  private long total;
  private int sources;

  /** With a multiple of n, a sender that is alone gets n / (n + 1) of what there is. */
  public FairShare(int tokenPerFree, int sourcePerFree) {
    this.tokenPerFree = tokenPerFree;
    this.sourcePerFree = sourcePerFree;
  }

  /** Whether the sender may take this amount out of what is free. */
  public boolean allows(String token, String source, long amount, long free) {
    Token holder = tokens.getOrDefault(token, NOBODY);
    long left = free - amount;
    if (!token.equals(RetryInfo.NO_TOKEN)) {
      left -= (holder.held + amount) / tokenPerFree;
    }
    return (holder.sources.getOrDefault(source, 0L) + amount) / sourcePerFree <= left;
  }

  /**
   * The source that should make room for this sender, because it would still hold more. That is the
   * largest source of the largest token, or else of the sender's own.
   */
  public Optional<Sender> heavierThan(String token, String source, long amount) {
    Optional<String> heavierToken = largest(tokens.keySet(), this::heldBy, heldBy(token) + amount);
    String giver = heavierToken.orElse(token);
    Map<String, Long> held = tokens.getOrDefault(giver, NOBODY).sources;
    long floor = heavierToken.isPresent() ? 0 : heldBy(token, source) + amount;
    return largest(held.keySet(), name -> held.getOrDefault(name, 0L), floor)
        .map(name -> new Sender(giver, name));
  }

  private static Optional<String> largest(
      Set<String> names, ToLongFunction<String> held, long above) {
    return names.stream()
        .max(Comparator.comparingLong(held))
        .filter(name -> held.applyAsLong(name) > above);
  }

  /** A negative amount is given back. */
  public void add(String token, String source, long amount) {
    if (amount == 0) {
      return;
    }
    Token holder = tokens.computeIfAbsent(token, first -> new Token());
    sources -= holder.sources.size();
    holder.sources.merge(source, amount, (held, more) -> held + more == 0 ? null : held + more);
    sources += holder.sources.size();
    holder.held += amount;
    total += amount;
    if (holder.held == 0) {
      tokens.remove(token);
    }
  }

  /** Gives back all that is held in the other, which must be a part of this. */
  public void removeAll(FairShare part) {
    part.tokens.forEach(
        (token, holder) -> holder.sources.forEach((source, held) -> add(token, source, -held)));
  }

  public long total() {
    return total;
  }

  public long heldBy(String token) {
    return tokens.getOrDefault(token, NOBODY).held;
  }

  public long heldBy(String token, String source) {
    return tokens.getOrDefault(token, NOBODY).sources.getOrDefault(source, 0L);
  }

  /** Those that hold something. */
  public Iterable<String> tokens() {
    return tokens.keySet();
  }

  public int sourceCount() {
    return sources;
  }

  /**
   * How much would go before the end of what the source holds, if the tokens took turns, and within
   * each token its sources did.
   */
  public long turnOf(String token, String source) {
    Map<String, Long> held = tokens.getOrDefault(token, NOBODY).sources;
    return held.getOrDefault(source, 0L) * held.size();
  }
}
