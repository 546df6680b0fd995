/** A time of day that wrong clocks cannot quickly move: begin with {@link ClusterClock}. */
package dev.magpie.server.clock;
