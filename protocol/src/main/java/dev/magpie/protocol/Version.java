package dev.magpie.protocol;

/** The release that this code belongs to. A test holds it to the build's. */
public final class Version {
  public static final String NUMBER = "0.6.0";

  /** The format of 0.5.0. A cluster that began with it stays in it until it is finalized. */
  public static final int PREVIOUS_FORMAT = 10;

  /** The format of a new cluster, and of an older one after {@code upgrade --finalize}. */
  public static final int FORMAT = 11;

  /**
   * A format names all that nodes store and send each other. A change that would mislead the last
   * release needs a new one; CONTRIBUTING.md says how to add it.
   */
  public static final Release RELEASE = new Release(NUMBER, PREVIOUS_FORMAT, FORMAT);

  private Version() {}
}
