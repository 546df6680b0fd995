/**
 * Keeps saved events as Parquet files, outside the cluster. {@link Archive} has the protocol that
 * puts each event in exactly one file, and {@link Exporter} drives it.
 */
package dev.magpie.archive;
