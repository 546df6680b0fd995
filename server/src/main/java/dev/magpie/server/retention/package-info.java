/**
 * When stored events, results and summaries expire. {@link Stamp} states the one rule for all of
 * them, which no clock has a part in. Begin there.
 */
package dev.magpie.server.retention;
