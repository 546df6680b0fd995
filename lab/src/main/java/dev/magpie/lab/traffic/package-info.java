/** Synthetic traffic from a seed, with no clock and no I/O. */
package dev.magpie.lab.traffic;
