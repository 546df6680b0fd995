/**
 * Summarises the events of one window in one group. Only this package feeds events to the
 * summaries, so a new field of an event is counted here.
 *
 * <p>Begin with {@link WindowRecorder}, which reads entries and ends as a {@link WindowPart}.
 * {@link WindowCharge} bounds the heap that it takes.
 */
package dev.magpie.server.group.window;
