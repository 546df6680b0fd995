package dev.magpie.server.time;

/**
 * What a node keeps on its disk of the cluster's time.
 *
 * @param timeMs the time when it last ran, or that of a leap which was announced to it
 * @param beganMs when the last {@link Timeline} began on which it has run. An announcement leaves
 *     that alone, so it tells a leap that has happened from one that may have failed
 */
public record RememberedTime(long timeMs, long beganMs) {}
