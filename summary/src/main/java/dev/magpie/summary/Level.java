package dev.magpie.summary;

import org.jspecify.annotations.Nullable;

/**
 * What all the merges at one level of a tree did together. A chain is one level, however long.
 *
 * @param stage absent for the leaves, which have outputs only
 * @param number counts the levels within the stage, from 1
 * @param depth the most merges of this level on one path
 * @param sizeIn listed keys or GK tuples, summed over the inputs
 * @param errorAdded for counts: by how much each cut raised the highest floor, summed
 * @param rankError for latency: the most that any output has spent
 */
public record Level(
    @Nullable Stage stage,
    int number,
    int merges,
    int inputs,
    int outputs,
    int fanIn,
    int depth,
    long sizeIn,
    long sizeOut,
    long errorAdded,
    double rankError) {
  /** The same level in two subtrees. */
  Level plus(Level other) {
    return new Level(
        stage,
        number,
        merges + other.merges,
        inputs + other.inputs,
        outputs + other.outputs,
        Math.max(fanIn, other.fanIn),
        Math.max(depth, other.depth),
        sizeIn + other.sizeIn,
        sizeOut + other.sizeOut,
        errorAdded + other.errorAdded,
        Math.max(rankError, other.rankError));
  }
}
