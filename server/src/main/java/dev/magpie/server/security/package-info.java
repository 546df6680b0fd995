/**
 * Certificates, tokens, and the checks at the door of every port. docs/guide/security.md has the
 * model.
 *
 * <p>Begin with {@link InnerPorts} for the ports between nodes, {@link ApiSecurity} for that of
 * clients, and {@link Secrets} for making the files.
 */
package dev.magpie.server.security;
