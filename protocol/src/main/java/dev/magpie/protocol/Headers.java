package dev.magpie.protocol;

/** The HTTP headers that are Magpie's own. */
public final class Headers {
  /**
   * In an answer, the id of the cluster that gave it. In a request, the id of the cluster that it
   * is meant for: a node of any other refuses it, and does nothing.
   */
  public static final String CLUSTER = "Magpie-Cluster";

  /**
   * The voters' generation, which rises with each handover of a seat. In an answer, the latest that
   * the node knows. In a request, the latest that the caller has seen: a node that knows only an
   * older one refuses it, since its voters may be former ones that were restored from backups.
   */
  public static final String GENERATION = "Magpie-Generation";

  /** The cluster's time in ms, on the stream and in the answer to a sender that asks for it. */
  public static final String TIME = "Magpie-Time";

  /**
   * With one window's result, the cluster's time in ms when it reached this node, if that was
   * lately.
   */
  public static final String ARRIVED = "Magpie-Arrived";

  private Headers() {}
}
