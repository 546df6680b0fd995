# A tree for each summary, on a running cluster

Status: in force. Little. Flat is as good, and the policy stays for its bound on memory.

## The problem

[The policy](shape-policy.md) came from folding 256 shards in one process. There a chain took three times as long
on counts, and a balanced tree gave 2.8 times the GK tuples. A cluster folds in stages whatever the policy, and the
shape applies only within a stage. Does it still matter?

## What the runs showed

Little. [Three runs each](../../measurements/trade-off-runs.md#trees), with windows of 30 million events:

| | Sent to the root, KB | Fold CPU for a window, ms |
|---|--:|--:|
| per type | 709 to 733 | 447 to 593 |
| `chain` for both | 738 to 792 | 470 to 643 |
| `balanced` for both | 725 to 767 | 440 to 520 |
| `flat` for both | 692 to 693 | 423 to 487 |

Freshness and CPU overlap for all four: the machine's own speed varied more than the shapes did. Every top 100 was exact, and
no percentile's interval passed 0.78%. Only the bytes separate them, by 8% at most between the medians.

A stage has at most 16 inputs, so `kary:16` *is* the flat merge, and the stages have already removed the deep trees
in which shape does harm.

## The choice

The per-type trees stay, though not because they won: **flat for both was as good or slightly better in every figure**.
What the policy has over it is a bound on memory. A flat latency merge works on all its inputs at once, and a rollup or a root with many
parts has more than 16. A chain works on two. That costs about 3% more bytes. `latency_tree = "flat"` takes them back.

## Wrong guess

I expected the one-process figures to carry over in part, and the chain to be clearly the slowest. It has the highest
median fold CPU and the single worst window, 1.39 s, but three runs cannot tell that from noise.
