/**
 * Puts the parts together into one process.
 *
 * <p>Begin with {@link Node}, which opens threads, sockets and disks. {@link Core} wires the
 * protocol logic, and is all that the simulation takes from here. {@link NodeBackend} offers it to
 * the API.
 */
package dev.magpie.server.node;
