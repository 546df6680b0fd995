/** Measures what the shape of a merge tree does to each type of summary. */
package dev.magpie.lab.shapes;
