package dev.magpie.protocol;

/** The release that this code belongs to. A test holds it to the build's. */
public final class Version {
  public static final String NUMBER = "0.3.0";

  /**
   * Names all that nodes store and send each other. Nodes of one format can share a cluster and
   * each other's data, so any change that would mislead an earlier release must raise it.
   */
  public static final int FORMAT = 8;

  /** That of Magpie 0.1, which did not write it down. */
  public static final int FIRST_FORMAT = 1;

  private Version() {}
}
