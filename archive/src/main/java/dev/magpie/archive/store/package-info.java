/** A {@link Store} of files that never change: a folder, or a prefix in an S3 bucket. */
package dev.magpie.archive.store;
