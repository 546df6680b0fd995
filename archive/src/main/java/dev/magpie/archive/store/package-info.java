/** A {@link Store} of files: a folder, or a prefix in an S3 bucket. */
package dev.magpie.archive.store;
