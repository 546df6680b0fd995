/**
 * HTTP without a socket, as {@code port} and {@code routes} pass it to each other.
 *
 * <p>Begin with {@link Request} and {@link Response}. {@link Problems} turns any failure into an
 * answer.
 */
package dev.magpie.server.api.http;
