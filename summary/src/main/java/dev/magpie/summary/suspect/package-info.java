/** Counts slow and failed events by source and by merchant, with bounds that always hold. */
package dev.magpie.summary.suspect;
