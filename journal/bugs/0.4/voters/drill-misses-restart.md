# The drill of a live ZooKeeper restore did not restart nodes

Status: fixed.

## How it showed

Found by a tester of the promises. `zookeeper-backup-live` failed its check of P66 once, because all nodes had exited and `status` gave no answer.

## Cause

The drill was wrong. A node that finds that the metadata has gone back [stops on purpose](../storage/node-remembers-lost-manifest.md), with the exit status 1, and the supplied unit starts it again. The drill started nodes only straight after the restore, before they had noticed.

## Fix

While it waits, the drill starts each node again once, and only if that node has asked for it in its log. The limit of 60 s and the check are the same.

## Cost

None.

## Test

The drill itself, with the seed 9113.

## Review

A tester who did not write the change read it, and ran the drill with the seed 4471, which passed. The limit and the check are the same. A node is started again only once, only in the live case, and only if its log asks for that, so one that stops for another reason or twice stays down.
Such a node does not fail this check by itself, but it did not before either.
