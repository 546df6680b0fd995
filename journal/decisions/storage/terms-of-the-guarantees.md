# Losses that are terms of the guarantees

Status: in force. A loss that no protocol avoids stands in one table of the guarantees, with a test of its limit or its remedy.

## The problem

The README of 0.5.0 listed these losses as open bugs, each with a test that was expected to fail. An outside review of 0.5.0 argued that most have no fix, and that three were choices.
Those three are fixed: [a restored first voter](../voters/first-voter-waits.md), and [`copies = 3` and five voters](../voters/three-copies-and-four-voters.md).
For the others, someone who had written none of the arguments tried to break them, by reading them against the code. [The fault model](../../../docs/design/fault-model.md#what-no-protocol-avoids) states them.

## The attempts

### A resumed machine

| Attempt | Outcome |
|---|---|
| Receipts at all three of three machines, with a fall-back to two | The record of the fall-back lies on the same two machines as the entries. Without a fall-back, one crash stops all receipts. |
| The frozen machine demands a fresh challenge, or a lease | The resumed machine answers it truthfully for its own past. A lease needs a clock that ran, and [stalled every receipt for 5 s](resumes-by-deployment.md#an-attempt-with-leases) at each fault. |
| A counter outside the snapshot, in a TPM or a cloud's store | It works, but it is a fourth machine or the hypervisor. `ResumeGuard` uses the one such source that needs no setup. |
| Senders show their last receipt again | A sender may exit once it has its receipt. |
| A node without storage remembers | It already does for the voters' writes. For receipts it would have to sync each one, and is then a fourth storage machine. |
| Read the argument for four and five machines | **It reaches further than "three machines" suggests.** See below. |

It is not true that every cluster of four or more machines survives a resume. Take three zones, of which one has a single machine c. To outlast each zone, c must go on with either other zone alone, and those two sets share only c.
So four or five machines in three zones must choose between outlasting a zone and outvoting a resume, and so must more if one zone has a single machine. Naming three zones asks for the first, so the defaults take it.
The loss then needs a frozen zone, a second zone that falls silent, and the resume. An operator who prefers the other choice can name four voters and set `copies = 4`.

Five voters that were set up before 0.6 stay exposed while two others are away. That is not forced, but voters cannot become fewer, and a sixth needs a sixth machine. The table names it.

### Two bad disks

| Attempt | Outcome |
|---|---|
| Find a gap in [the bound](spare-copy.md#the-bound) n ≤ w + t + b | None. Its two runs need only that the cluster gives receipts without w machines and restarts without t. |
| Marks with every receipt | On three machines they lie on the same two disks. |
| Report a possible loss | It would have to be reported after every power cut. |
| Get two bad disks from one fault | A power cut does it to disks that ignore a sync, and so does a disk array under two machines. The first is an assumption of the fault model, and the second is now in the remedy. |

**The two costly cases are outside the faults to survive.** With four copies on five or more machines, and with five voters, a takeover could wait for every silent machine, and would then survive two bad disks. Three reasons make this a term and no bug:

1. Each such loss needs two machines with bad disks at once. The faults to survive allow one.
2. The wait is no mere cost. It breaks a promise for a fault that is inside: one machine is lost for good in a power cut, and the cluster must resume by itself. The two runs look the same to the machines that answer, so no rule can serve both.
3. It would not end the family. Three bad disks hold all copies of a receipt.

### Former voters

| Attempt | Outcome |
|---|---|
| Let three restored founders wait for another member, as a single voter now does | A cluster of three machines has none, and must resume after a power cut. Its backup cannot know that others joined later. |
| Get there with one bad disk, by replacing voters while they are down | Of five voters, two can miss both handovers. A restart needs four, so two more must have gone back. Among three or four, every other voter must have caught up before a handover. |
| Let the founders expire after some time | Then every long outage needs an operator. |
| Resume the single first voter with its memory | **It serves the past,** since it does not start again and so does not wait. Its memory is that of a voter which was paused. The first node that reaches it stops it. Later [fixed](../voters/single-voter-asks-before-each-write.md) for three or more machines. |
| Restore a first machine that runs two storage nodes | **It broke the first draft of the fix,** in which any other node could confirm the voter. Now that node must be on another machine. |

### Fast clocks at a start

| Attempt | Outcome |
|---|---|
| Follow the earliest clock | One slow clock then holds results back for good, and it reads the same as two fast ones. |
| Wait until a sender bears the time out | A sender's clock may be wrong too, and an idle cluster would publish nothing. |
| Ask an operator after any gap | Every outage then needs one. Gaps of over 100,000 windows do. |
| Store the kernel's boot id and uptime beside the time | It measures the outage only if no machine rebooted or was suspended, and a reboot is when clocks come up wrong. If all clocks stay fast, the time leaps to them after five minutes anyway. It would narrow the term and not remove it, and was not built. |
| Start the node only after the clock is set | It helps in practice. The systemd unit did not ask for that, and now does. |

Wrong clocks are among the faults to survive, and this one is survived: no event is lost, and every count matches the receipts. What is lost is that a window's number tells the true time.

## Tests

Seven expected failures became tests of these terms, with the same faults. They are in `BadDiskTest`, `ResumedWriterTest`, `LostVoterTest`, `BranchTest`, `FormerVotersTest` and `SuspensionScenariosTest`, and their comments begin with "A term of the guarantees".

We first wrote that the time returns within two minutes once fast clocks are corrected, and the test failed. The clocks must first agree for five minutes, unless an operator runs `magpie leap`.
