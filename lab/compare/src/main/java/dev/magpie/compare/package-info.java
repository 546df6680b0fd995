/** Magpie's summaries beside other libraries', on the same traffic. scripts/compare runs it. */
package dev.magpie.compare;
