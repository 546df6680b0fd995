/**
 * Where each log should be, and who stands by for it. Every node works out the same plan from its
 * view; {@code takeover} carries it out.
 *
 * <p>Begin with {@link Placement}. {@link Balance} shares the logs out, by the weights and
 * handicaps that the {@link Weigher} keeps. {@link StandbyLines} chooses the standbys.
 */
package dev.magpie.server.failover.placement;
