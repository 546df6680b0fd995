/**
 * Where each log should be, and who stands by for it. Every node works out the same plan from its
 * view; {@code takeover} carries it out.
 *
 * <p>Begin with {@link Placement}. {@link Balance} shares the logs out, and {@link StandbyLines}
 * chooses the standbys. Each node keeps its own {@link LogLimit}, by its {@link Lateness}.
 */
package dev.magpie.server.failover.placement;
