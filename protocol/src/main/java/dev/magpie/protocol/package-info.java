/** Events, batches, receipts, results, routing and their wire formats. */
package dev.magpie.protocol;
