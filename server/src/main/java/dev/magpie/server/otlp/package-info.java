/** Turns OpenTelemetry's trace exports into batches. It does no input or output. */
package dev.magpie.server.otlp;
