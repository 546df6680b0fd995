/**
 * What a node offers its clients and readers, and within which limits, apart from any protocol.
 *
 * <p>Begin with {@link Backend}, which {@code node} implements. A request comes to it through
 * {@code port}, and then, if it is HTTP, through {@code routes}.
 */
package dev.magpie.server.api;
