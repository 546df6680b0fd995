/** The binary forms' building blocks: varints, bounds-checked reading and a checked envelope. */
package dev.magpie.summary.wire;
