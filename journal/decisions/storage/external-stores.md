# Leaving the external BookKeeper and ZooKeeper

Status: partly overturned. No. Both lose data when their metadata goes back. `magpie migrate` moves a stopped cluster off them. Later: [`migrate` is gone](../operations/one-release-back.md).

## The problem

Magpie 0.3 could keep its logs in a stock BookKeeper and its metadata in a stock ZooKeeper. Neither is guarded against going back in time.
The first mode had two known losses that could not be closed from our side: [bookies delete what their metadata has forgotten](../../bugs/0.4/voters/external-old-metadata.md),
and [a copy with the same host names takes over the real logs](../../bugs/0.4/storage/copy-writes-to-external-bookkeeper.md). The documents admitted a third for the second mode: a step back of under a second "can mean lost events and two results for one window". Nobody had tried that.

## Is the loss with an external ZooKeeper real?

Yes, though it takes more than the documents said.

| Trial | Outcome |
|---|---|
| Three real nodes of 0.3.0 on a stock ZooKeeper. Its folder was copied, a batch of a new region was acknowledged, all were killed 160 ms after the copy, and the copy was put back. | No node objected, and `status` was clean. The five events were in the replay and the result. The region's registration was gone without a sign. |
| `ManifestTailTest`'s two expected failures, on 0.3.0's storage with real bookies: the step back undoes a roll-over to new machines, which are then down. | Both fail as marked. In the one whose output was read, 10 of 20 acknowledged entries were lost. |
| Two results for one window | Not tried by itself. It follows if the lost entries are results. |

Our guess was that the first trial would lose events, since entries name regions. They carry the names, so it did not.

With the cluster's own voters, such a step takes two bad disks. With a stock ensemble it takes one restored server and one that lags (`OldDiskTest`).

| Option | Verdict |
|---|---|
| Keep the mode, and let storage notice shorter steps | That mends the logs alone. The time's floor, the reserved windows, the regions, drains and write-offs are in the metadata too, and each would need a second copy on the disks. |
| Guard the stock ensemble from outside | A client cannot stop a server from voting. |
| Remove the mode | Chosen. It also ends the second way of keeping the time, by the first members and their deputies. |

## How the data moves

| Option | Verdict |
|---|---|
| One process writes every node's folder, which the operator then copies to the machines | Not built. All data would pass through one disk twice, and the command would need a second writer of the storage's and the voters' files. |
| Nodes start as usual and wait in a special state, while a command copies | Not built. That state would stay in every node's start, and the command would need a node's certificate. |
| Keep the manifests, and put each ledger's entries on the new bookies under new ids | Not built. It repeats what the writer does for markers, tails and quorums, just as those change. |
| Every voter and storage node runs `magpie migrate`, which starts only those two parts. One of them writes the logs again through the ordinary writer. | Chosen. It knows no file format, and gives as many copies as the cluster is set to. |

- **Progress is not recorded.** A takeover says where a log ends, so a second run goes on from there. The external manifests are kept under `logs/external/`.
- **A gap or a trimmed beginning** is made by moving the first index of a segment that a takeover has just opened. Entries do not hold their index.
- **An open ledger** is fenced on every member, and ends before the first entry that none has. 0.3 could do with two members that had not restarted, but after a stop that is rare, and an offline command can wait.
  A signpost at its end is followed, in case the manifest is old. No test has that case.
- **The versions of ZooKeeper's entries** are epochs, starts and the names of pages, and a client cannot set them. Writing a snapshot could, but a voter refuses files that it did not write.
  So each entry is written as often as its version says, about a thousand times in one transaction. The storage nodes' histories, which change each second, are exempt.
- **The charter comes last** in both parts, and keeps nodes from starting until then.
- **The source is fenced** by its charter's format. Without that, a node of 0.3 that was started again would acknowledge events that nobody moves.
- **The end.** A voter that left as soon as it saw the end would take the quorum from those that had not. So each asks the others first.

An entry that no bookie has stops the migration. To record a gap by itself would turn a bookie that was started on the wrong folder into a loss.

## What was measured

On three cores that also ran three stock bookies and ZooKeeper, with data from real nodes of 0.3.0:

| Source | Outcome |
|---|---|
| Both services, 30 s of light traffic; killed twice while it copied | The third run took 8.6 s, with the start of three JVMs. Results, replay and rollup were the same as before, and all 332 acknowledged events were there. |
| BookKeeper alone, killed once; ZooKeeper alone | 9.3 s and 5.9 s. Results and replay were the same, and so was every field that the old rollup had. No acknowledged event was missing, of 316 and 320. |
| Both, with TLS and tokens, after 20 s at 200,000 events a second. One bookie missed the last entries, and another was put back to before them. | 13.6 s, of which 5.6 s went to copying 35 MB of logs to three nodes. Results and replay were the same, and all 56 events that one bookie alone held were there. |

Each is a single run. Large logs, four copies and decommissioned bookies were not tried.

## The fixture

`external-0.3.0.zip` is from commit 3c945623: three nodes with windows of 1 s and spread 16, on one stock ZooKeeper and three stock bookies.
They took batches for 9 s with a retention of 3 s, which trimmed the groups' logs, and were restarted with one of an hour. After 3 s more, bookie b1 was stopped. After another 4 s the results and the replay
were saved, eight more batches were acknowledged, and the nodes were killed. The archive holds ZooKeeper's folder, the bookies' journals, the nodes' `identity` files and those answers.
The bookies' ledger folders are left out, since they rebuild them from the journals.
