/**
 * Recognises a batch that is sent again, in bounded memory, so that it is saved once. It knows
 * nothing of {@code spans} and {@code senders}, which share its budget through {@link Accounts}.
 *
 * <p>Begin with {@link Sessions#assignmentOf}.
 */
package dev.magpie.server.group.retry;
