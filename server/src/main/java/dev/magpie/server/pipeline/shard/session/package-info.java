/**
 * Recognises retries, in bounded memory, so that a batch is saved once.
 *
 * <p>Begin with {@link Sessions}.
 */
package dev.magpie.server.pipeline.shard.session;
