/**
 * What each HTTP path does. openapi.json describes the same for callers.
 *
 * <p>Begin with the table in {@link Routes}.
 */
package dev.magpie.server.api.routes;
