/**
 * Turns OpenTelemetry's trace exports into batches. {@link AttributeDecider} settles by which
 * attributes.
 *
 * <p>Begin with {@link Export}.
 */
package dev.magpie.server.api.otlp;
