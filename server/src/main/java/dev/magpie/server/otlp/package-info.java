/**
 * Turns OpenTelemetry's trace exports into batches. It does no input or output.
 *
 * <p>Begin with {@link Export}.
 */
package dev.magpie.server.otlp;
