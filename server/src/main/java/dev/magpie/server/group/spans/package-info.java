/**
 * Recognises an OpenTelemetry span that is sent again. Exports have no sequence numbers, so each
 * span is known by its fingerprint.
 *
 * <p>Begin with {@link SpanJudge}, which goes by the {@link SpanMemory} and a {@link SpanSearch} of
 * the log.
 */
package dev.magpie.server.group.spans;
