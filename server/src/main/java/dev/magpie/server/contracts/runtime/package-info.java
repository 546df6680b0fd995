/**
 * What protocol logic needs from the world, so that a simulation can supply it: threads, elapsed
 * time and messages.
 *
 * <p>Begin with {@link Loop} and {@link Peers}. A real node uses {@link ThreadLoop} and {@code
 * net}.
 */
package dev.magpie.server.contracts.runtime;
