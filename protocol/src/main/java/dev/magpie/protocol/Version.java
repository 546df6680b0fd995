package dev.magpie.protocol;

/** The release that this code belongs to. A test holds it to the build's. */
public final class Version {
  public static final String NUMBER = "0.2.0";

  private Version() {}
}
