package dev.magpie.server.result.publish;

/**
 * The windows below which results, and their summaries, have expired. The publisher decides it and
 * records it with each result, and the other nodes learn it with the latest window.
 */
record Expired(long resultsBelow, long summariesBelow) {
  Expired max(Expired other) {
    return new Expired(
        Math.max(resultsBelow, other.resultsBelow), Math.max(summariesBelow, other.summariesBelow));
  }
}
