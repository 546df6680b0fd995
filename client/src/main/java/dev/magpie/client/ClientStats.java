package dev.magpie.client;

/**
 * What became of a client's events so far. Each call to {@code record} is counted in exactly one of
 * {@code saved}, {@code pending}, {@code spooled}, {@code dropped}, {@code invalid}, {@code
 * refused} and {@code unknown}.
 *
 * @param redated the saved events that count in another window than their own
 * @param pending buffered, or sent and not yet answered, and not on disk
 * @param dropped never sent, because the buffer was full or the client closed
 * @param invalid never sent, because a field broke the rules
 * @param refused sent, and certainly not saved
 * @param unknown sent, and saved once or not at all
 * @param retries how often a batch was sent again
 * @param moves how often the client changed its connection
 * @param ignored labels and amounts without which their events were sent, because they broke the
 *     rules or the cluster's upgrade is not finalized
 * @param spooled on disk, and not answered yet. Events that an earlier process left there enter the
 *     counts when this client takes them over
 */
public record ClientStats(
    long saved,
    long redated,
    long pending,
    long dropped,
    long invalid,
    long refused,
    long unknown,
    long bufferedBytes,
    long retries,
    long moves,
    long ignored,
    long spooled) {
  public static final ClientStats NONE = new ClientStats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** With nothing ignored or spooled. */
  public ClientStats(
      long saved,
      long redated,
      long pending,
      long dropped,
      long invalid,
      long refused,
      long unknown,
      long bufferedBytes,
      long retries,
      long moves) {
    this(
        saved,
        redated,
        pending,
        dropped,
        invalid,
        refused,
        unknown,
        bufferedBytes,
        retries,
        moves,
        0,
        0);
  }

  /** The events that will never get a receipt. */
  public long lost() {
    return dropped + invalid + refused + unknown;
  }

  public ClientStats plus(ClientStats other) {
    return new ClientStats(
        saved + other.saved,
        redated + other.redated,
        pending + other.pending,
        dropped + other.dropped,
        invalid + other.invalid,
        refused + other.refused,
        unknown + other.unknown,
        bufferedBytes + other.bufferedBytes,
        retries + other.retries,
        moves + other.moves,
        ignored + other.ignored,
        spooled + other.spooled);
  }
}
