/**
 * Knows how far each sender has come. That guides when a window closes and whether it is cut short,
 * and has no say in what is saved.
 *
 * <p>Begin with {@link Senders}. A live session has a {@link SenderProgress}, and the senders for
 * which no watermark vouches are in the {@link SenderRoster}.
 */
package dev.magpie.server.group.senders;
