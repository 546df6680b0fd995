/**
 * Keeps an owner for each log. {@code placement} plans where a log should be, and {@code takeover}
 * moves it there.
 */
package dev.magpie.server.failover;
