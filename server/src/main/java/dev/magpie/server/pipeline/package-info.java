/**
 * Turns events into results. An event passes {@code credit}, {@code ingest}, {@code shard}, {@code
 * fold}, {@code baseline} and {@code publish}, in that order. The other packages answer questions
 * about the past.
 */
package dev.magpie.server.pipeline;
