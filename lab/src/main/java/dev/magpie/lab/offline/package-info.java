/** Folds a file of events with the production summaries, and no cluster. */
package dev.magpie.lab.offline;
