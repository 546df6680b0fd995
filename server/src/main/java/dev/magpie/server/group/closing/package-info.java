/**
 * Decides when a window closes, and records in its seal what it still lacks.
 *
 * <p>Begin with {@link ClosingRule}, which decides and does no I/O. The {@link WindowSealer} writes
 * a seal when the {@link WindowJudge} finds that the rule allows it. The {@link TroubleWatch} tells
 * the rule of outages, and {@link Shortfalls} lists the senders that the window closed without.
 */
package dev.magpie.server.group.closing;
