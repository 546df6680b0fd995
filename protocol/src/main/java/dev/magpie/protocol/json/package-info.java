/** A batch as JSON, the form that {@code POST /v1/events} takes. Begin with {@link BatchJson}. */
package dev.magpie.protocol.json;
