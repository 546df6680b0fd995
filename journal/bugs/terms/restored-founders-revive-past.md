# Retired founders that all return from backups revive the past

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All three founders have passed their seats on. They are restored from backups that are older than that, and started together while the real voters are down or cut off, or after they were removed.
They serve the old metadata under the cluster's id, so a reader at their addresses could get other results than the real cluster has published.

## Cause

All that a founder knew of its retirement lay in its data folder, and went back with it. And three whole disks that agreed asked nobody else.

## Fix

There are now [two witnesses outside the backups](../../../docs/design/metadata.md#former-voters):

- A node whose seat passes on writes a note beside its data folder. With that note it does not take the seat again, and one of three founders is enough to stop the others.
- Voters that all start ask the other members in their databases before they elect. An heir answers with the seats, even if the founders were removed.

We decided against reminding removed founders for ever. Their addresses may go to a new cluster, whose empty voters would believe the reminder.

## Why the founders cannot tell

What is left is that all three machines start without knowing of the handovers, which [two bad ones can bring about](../../decisions/voters/superseded-voters.md#what-remains), and that no member that they know of both has a seat and answers. Compare a run in which the cluster lost power at the moment of the backups, and the three start again while any other members stay down.
They have the same files in both runs, and hear the same. A clock cannot help, since an outage may last any time. In the second run they must resume by themselves, so they do in the first.
Waiting for every member that they know would not help either, since the heirs may have joined after the backups. Only an operator's word for every start of all voters would stop them, and that breaks the promise that Magpie resumes by itself.

## Cost

One small file outside the data folder, which the systemd unit must be allowed to write. Restoring a whole cluster from before a handover now includes deleting those notes.
A start of all voters takes up to a second longer if another member is silent.

## Test

In `FormerVotersTest`, `restoredFoundersThatTheClusterDoesNotReachDoNotReviveThePast` and `restoredMachinesAskTheMembersThatTheyKnowBeforeTheyServe`.
`foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm` shows that the real voters then keep their writes.

## Review

Another engineer read the fix and the argument, which holds. The note is written only once, so it is missing for good if that write fails, and then only the log warns.
A founder that started after the others had left [waited for ever](../0.4/voters/restored-founder-left-behind.md), which is fixed.

## The second fix: callers refuse an older generation

Such a cluster has the right id, so senders also took its receipts, and those events were lost to the real one. One way out was to let voters that all start go on by themselves only within an hour of
their last life. That would have made every long outage need an operator, and was turned down.

The founders cannot know of the handovers, but their callers can. The *generation* is the number of the last handover in the committed metadata. Nodes tell it in the greeting and in the header
`Magpie-Generation`, and a caller keeps the highest that it has seen:

- The Java client sends nothing to a node that greets with a lower one. A connection can outlive every handover, so the node greets again when the generation rises. The client of 0.3.0 ignores that.
- Over HTTP the caller sends its generation, and the node refuses before it does anything. The caller checks the answer too, since a restored machine may run 0.3.0.
- The bridge writes the cluster's id and generation beside each mark in Kafka, and reads those of all partitions when it starts.

A node's own list of seats was not used for this. It can hold a handover that is later taken back, and a client that had seen that would shun the real cluster for good.

A node that lags behind a handover looks like a restored one, for the moment until its watch fires. The Java client keeps its events and tries another node, or the same one later. A command that finds only
such nodes, as it could behind a load balancer, asks again for two seconds. To bear a lag of one handover would have been simpler, but a whole cluster that is restored from before its last handover would then pass.

The cost is one more header each way, and a look at up to five seats for each receipt. It was not measured. After a restore that was meant, running Java clients must be restarted and bridges' offsets reset.

`RestoredFoundersIT` restores real founders beside a Java client and an HTTP caller. `SenderTest` and `ClusterApiTest` have the lagging node, and `DeliveryTest` the bridge's restart.
The expected failure, which demanded that the founders wait, became `restoredMachinesThatTheClusterDoesNotReachShowAnOlderGeneration`.

## The third fix: any node stops them

The argument above asked only members that have a seat, and only before the founders served. Now [any node that knows their successors stops them](../../decisions/voters/superseded-voters.md), also later, together with all nodes that have joined them.
In `FormerVotersTest`, `aNodeWithoutAVoteStopsRestoredFoundersAndAllThatHaveJoinedThem` and `restoredFoundersKeepAskingTheMembersThatTheyKnow` fail without it.

## What remains, and why

While no such node is reached, a caller that has seen no later generation is served the past: one that has just started, plain HTTP without the header, an OpenTelemetry exporter, the dashboard, and the client of 0.3.0.

Take a run in which the cluster lost power at the moment of the backups, and a caller then starts with the same settings. The founders have the same files and hear the same as after the restore, and so does the caller.
There it must be served without an operator, after an outage of any length. So it is served after the restore too. The same holds for a caller that has seen generation g, once the restored founders have themselves made g handovers.

The deployment that removes it: take retired machines' addresses out of the callers' settings, and never start a whole-machine backup of a retired voter.

`FormerVotersTest.restoredMachinesThatTheClusterDoesNotReachServeNoOlderMetadata` shows what remains, and is expected to fail.
