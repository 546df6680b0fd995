package dev.magpie.protocol;

import java.util.Arrays;
import java.util.Locale;

/** Why a node will not give a window's result or events. It is the field {@code gone} of a 410. */
public enum Gone {
  /** So have all earlier windows. */
  EXPIRED,
  /** An operator has given up the disks that had it, or the backup that was restored lacked it. */
  LOST,
  /** The window is from a backup, which holds no events. */
  RESTORED,
  /** The node does not say why, as none before 0.7 does. Nothing follows for other windows. */
  UNSTATED;

  public static Gone ofCode(String code) {
    return Arrays.stream(values()).filter(it -> it.code().equals(code)).findAny().orElse(UNSTATED);
  }

  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
