/** Copies a cluster's results and summaries to a {@link BackupFolder}, and into a new cluster. */
package dev.magpie.cli.backup;
