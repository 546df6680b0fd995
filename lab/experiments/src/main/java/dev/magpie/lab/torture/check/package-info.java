/** Judges the record of a fault run against each promise. */
package dev.magpie.lab.torture.check;
