package dev.magpie.server.history.rollup;

/** The windows between a range's last whole hour and the oldest that has a summary of its own. */
record ExpiredRange(long start, long end) implements FixedRange {}
