package dev.magpie.server.group.senders;

/**
 * What a group's live senders still owe to one window.
 *
 * @param established whether some of them were already live at the last seal
 * @param unmarked whether some send no watermarks, and so can never be done
 * @param late whether some send watermarks, and are not done
 * @param heldUp whether the watermark of one that had been punctual has yet to reach the end
 * @param quiet whether one that had been punctual sends no watermarks, and has sent nothing since
 *     the end, or lacks an earlier batch. It may be waiting for a receipt, or have nothing to send
 * @param overtaken whether a batch of a late one is missing, though a later one has come
 * @param stuck whether that one had been punctual, and no window has given its batch up
 */
public record Awaited(
    boolean established,
    boolean unmarked,
    boolean late,
    boolean heldUp,
    boolean quiet,
    boolean overtaken,
    boolean stuck) {
  /** The missing batch may lie at that node, so its sender is held up whatever its watermark. */
  public Awaited besideAHungNode() {
    return new Awaited(established, unmarked, late, heldUp || stuck, quiet, overtaken, stuck);
  }
}
