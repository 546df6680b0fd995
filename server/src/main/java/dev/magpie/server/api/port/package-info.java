/**
 * The socket that clients and readers talk to: TLS, tokens, limits, and the framing of both
 * protocols.
 *
 * <p>Begin with {@link ApiServer}. It gives each caller a {@link Connection}, and then a {@link
 * BinarySession} or an {@link HttpSession}.
 */
package dev.magpie.server.api.port;
