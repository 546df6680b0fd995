# Late heirs must not start a cascade

Status: in force, but [late parts are no longer a signal](knowing-the-backlog.md). An heir that turns late goes back to what it has carried, no heir takes logs without bound, and a roll-over does not spoil a snapshot. The bound on an heir is now [one log above the mean](one-log-for-each-heir.md).

## The problem

[On forty machines](../../measurements/what-a-late-close-waits-for.md), some starved nodes kept their logs after a late close. And when hosts were busy, one starved node could bring the whole cluster down.
Its heirs were late for a few seconds while they took the backlog. Each then gave up half of all its logs, and took none again. So each shed made more than one further shed, and the last prompt nodes ended with 13 to 20 groups.

## Options

| Option | Verdict |
|---|---|
| Shed after a window whose mean probe was 15 ms and three times some neighbours' | **Collapsed forty machines at a quarter of the rate.** In an earlier run, such a mean had come one to three windows before most late closes. But at a rise in the rate 26 nodes shed in the same moment, and gave 20 logs to one node. They had probably compared themselves with their neighbours' previous window. [The patch](early-relief.patch). |
| Judge a close by a node's last part, not by half of them | Not built. In the logs of one run it named two more starved nodes, and seventeen others, mostly heirs or nodes that waited for senders. |
| **Late parts need no slow probes, if the node asks for longer intervals** | Chosen. In those logs it names four more slow nodes, and three that waited for senders. One such node's probes took 16 ms while its parts took 1.3 s, so batches wait where no probe goes. |
| **An heir first goes back to the logs that it had when it last showed room** | Chosen. If that is not enough, it halves them. A starved node that has just gained a log now needs one more round. |
| **An heir takes at most a share among three quarters of the nodes** | Chosen. That is nine logs on forty machines. The taker checks too, since late nodes all choose the same one. If many are starved, some now keep their logs: one stayed 9 s late for 30 s. |

## Snapshots and roll-overs

A new owner kept a standby's state only if it took over in the very segment of the last mark. That guards against an end of the log that was given up and written anew.
But owners roll over whenever a member of their segment is slow, as on a starved machine. So heirs dropped good snapshots just when a replay was dearest, and read the window from that same machine, in 3 to 7 s.

Now the manifest must list the mark's ledger, that ledger must reach to the mark, and no later segment may follow a loss (`Manifest.continues`). A ledger has one writer, so those entries are the same. The mark must then cover all that the state has, so a standby never goes back to an older one.

## Results

On twelve machines with a hog, results had fallen 35 s behind and stopped. With the last two options and the snapshots, one took 5.5 s and the next 0.70 s. They were changed together, so the gain of each is unknown.
On forty, the cluster then recovered from a spell in which about twelve nodes had a limit. Each is one run.

## What is left

- A starved node is still found only one to two seconds into the close that it delays.
- A node with a limit takes no logs, even when it has long been idle and others are stuck.
- Groups all try new lists in the same seconds after a rise in the rate.
