package dev.magpie.protocol;

/** The release that this code belongs to. A test holds it to the build's. */
public final class Version {
  public static final String NUMBER = "0.5.0";

  /**
   * A format names all that nodes store and send each other. A change that would mislead the last
   * release needs a new one; CONTRIBUTING.md says how to add it.
   */
  public static final Release RELEASE = new Release(NUMBER, 9, 10);

  private Version() {}
}
