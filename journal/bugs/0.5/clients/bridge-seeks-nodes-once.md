# The bridge looked for further nodes only when it started

Status: fixed. Suspected by a reader of [the same bug in `top`](../../0.4/results/top-listens-to-one-node.md), and then shown by a test.

A bridge that started before the cluster, or while nodes were down, knew only those in `--url` for good. When they failed, it waited beside a healthy cluster.

## Fix

The repeated search moved from `ResultFeed` to `ClusterApi`, and the bridge runs it too, also if its first search failed. It no longer ends once five nodes are known: a found node that has left the cluster gives its place to a new one. That last part has no test.

## Cost

One request for the status every 30 s, or every 2 s while one node is known. With five nodes, or a token that may not read, it is every five minutes.

## Test

`KafkaBridgeTest.aRunningBridgeFindsANodeThatIsListedOnlyLater` failed before.
