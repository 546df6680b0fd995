/** A time of day that one wrong clock cannot move: {@link ClusterClock}. */
package dev.magpie.server.time;
