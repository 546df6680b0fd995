/**
 * Where each log should be, and who stands by for it. Every node works out the same plan from its
 * view; {@code takeover} carries it out.
 *
 * <p>Begin with {@link Placement}. {@link Balance} shares the logs out, and {@link StandbyLines}
 * chooses the standbys. Each node measures its own {@link NodeBacklog}, and makes a {@link
 * Comparison} with others. By that, {@link Shedding} gives logs away, and {@link LogLimit} takes
 * them again.
 */
package dev.magpie.server.failover.placement;
