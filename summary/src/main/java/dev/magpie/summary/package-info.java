/** Counter tables, latency summaries and merge trees, with bounds that always hold. */
package dev.magpie.summary;
