/**
 * Answers for any filter, from the saved events.
 *
 * <p>Begin with {@link Queries}. For each query, a {@link QueryRun} has every group's entries read
 * by the {@link Scans} of a node that holds a copy of them, and folds the summaries that come back.
 */
package dev.magpie.server.history.query;
