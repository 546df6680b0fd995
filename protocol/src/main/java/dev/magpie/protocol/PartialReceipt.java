package dev.magpie.protocol;

import java.util.List;

/**
 * The end of a batch that some groups had saved when the others withdrew it. That is final.
 *
 * @param withdrawn the indexes of the events that will never be saved under this number, ascending
 * @param receipt for all other events. Its indexes too are those of the whole batch
 */
public record PartialReceipt(List<Integer> withdrawn, Receipt receipt) {
  public PartialReceipt {
    withdrawn = List.copyOf(withdrawn);
  }

  /** Whether it accounts for each event of such a batch once, with some on either side. */
  public boolean fits(int batchSize) {
    int previous = -1;
    for (int index : withdrawn) {
      if (index <= previous || index >= batchSize) {
        return false;
      }
      previous = index;
    }
    return !withdrawn.isEmpty()
        && receipt.saved() > 0
        && receipt.saved() + withdrawn.size() == batchSize;
  }
}
