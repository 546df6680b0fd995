/** Splits a batch by group, carries the pieces to their owners, and makes the receipt. */
package dev.magpie.server.ingest;
