/**
 * HTTP without a socket, as {@code port} and {@code routes} pass it to each other.
 *
 * <p>Begin with {@link Router}, which takes a {@link Request} to the handler that makes its {@link
 * Response}. {@link Problems} turns any failure into an answer.
 */
package dev.magpie.server.api.http;
