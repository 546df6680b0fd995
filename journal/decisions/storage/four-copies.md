# Four copies, and telling two versions of an entry apart

Status: partly overturned. Four copies with receipts at three, entries chained by their checksums, and reads with proof. Later: Four machines now keep four too.

## The problem

Three bugs lost acknowledged entries and had a proof that no fix exists: [a resumed writer](../../bugs/terms/resumed-writer.md), [a resumed bookie](../../bugs/terms/reverted-bookie.md) and
[two disks that lose their last writes](../../bugs/terms/two-bad-disks.md). A fourth made [a crash of all wait for an absentee](../../bugs/open/log-waits-for-absent-member.md). All four proofs assume three machines.
If both {a, b} and {a, c} may go on, put a back after the first has, and nothing of it is left in the second. So any two sets that may go on must share two machines.
The smallest choice that also survives a crash is three of four.

| Choice | Why not |
|---|---|
| Wait for all three | Every fault stops the log. |
| Three of five | Two quorums can share only the resumed machine. |
| Numbered answers between the three, so that a resume shows | It needs the third machine's clock to run, and a stall whenever a member falls silent. Not built. |
| Ask the hypervisor | Built as well, but not every hypervisor tells. |

## Counting is not enough

A resumed writer uses ids again. A member that missed the first version takes the second, and so does the one on the writer's machine: the disks can read y, x, x, y.
`models/four-copies.pml` was written before the code. Designing it brought out three things.

- **A write-back must not overwrite.** Two takeovers can each see one version, and each write it over the other's. The one that wins the compare-and-set may then have closed the segment with
  bytes that are outvoted on the disks (`OFFER_OVERWRITES`). So a takeover only *offers* an entry, and needs it on two of the three members with a vote.
- **Safety lies in that write-back, and not in the choice.** We planted "keep the first copy that is heard" and expected a loss. The model found none, because the wrong choice never gets its two votes.
  Choosing by the votes is there so that the takeover ends.
- **Entry by entry is not enough.** x11 can be followed by y12, which was written on top of y11. In a group's log that could be a checkpoint of sessions that the log does not have (`NO_CHAIN`).
  So each entry holds the checksum of the one before, in the unused upper half of BookKeeper's field for the last confirmed id. It costs no byte and no second pass, and entries of 0.3.0 read as before.

The writer's member is simply the first in the list. If no member is on that machine, the first has no vote all the same, which is safe and spares the manifest a field.

With three members the writer's own gets each entry second, so a receipt takes two syncs in a row when one member is down. With four that is not needed, and was dropped.

## Reading beside a losing version

| Way | Outcome |
|---|---|
| A bookie serves a closed segment only once it has checked it against the digest | After a restart of all, old segments would be unreadable for hours. It does nothing for the open segment, which standbys read. |
| Always ask two members | Twice the requests, and no read from a last copy. |
| The manifest lists the members that are known to be right | The writer's own is never among them, so each segment needs another write. |
| **The reader proves the entry by those behind it** | Chosen. It usually reads one entry more. Only the last entries of an open segment need two members. |

The price is that those last entries cannot be read while two of the three members with a vote are away. The log waits then anyway.
Repair compares each copy with the digest. For a copy that arrived in order in this run it does so from memory, or every closed segment would be read once more.

## The default

`copies = "auto"` is worked out from the members, and not fixed by `setup`, so a cluster that grows to five machines gets the fourth copy by itself. Closed segments keep their members:
they need only one to be read, so they hold up no takeover, and to copy a month of results again would gain nothing.

## What the fourth costs

Five nodes with two cores each on an AMD EPYC, 3 M events/s from 6,000 sources, 20 s of warm-up and 30 s measured, every answer checked. The same commit with each number of copies, in turn.

| | Three copies | Four copies |
|---|---|---|
| CPU-seconds for a million events | 1.45, 0.83, 0.85 | 0.92, 0.80, 0.81 |
| Receipts at the median, ms | 69, 45, 45 | 45, 45, 45 |
| Receipts at p99, ms | 286, 75, 79 | 79, 75, 75 |
| A result after its window's end, median, s | 0.68, 0.22, 0.20 | 0.21, 0.21, 0.20 |
| Pairs among five machines that stop a given log (counted) | 3 of 10 | 6 of 10 |

The first pair of runs met a busy host. In the others the fourth copy's cost does not show: we had expected a tenth more CPU. A guess at the reason is that four members are sent
an entry in one wake-up, and three in two, because of the member that comes second. That was not measured by itself. The nodes shared one disk and talked over loopback, so these runs say nothing of a network's limit:
a writer sends to three other machines in place of two, and the disks hold a third more.

A crash of all five at that load, from which one never returns, needed no operator in three runs of three, and every answer was right. The first result came 27, 30 and 36 s after its window's end, which
was about the moment of the restart, and results were on time again after 30, 30 and 40 s. Five of those seconds are the fourth member's time. With three copies no result comes until an operator acts.

## A damaged disk beside an absentee

A tester who wrote none of this cut the power of five real nodes, kept one away, and flipped bytes on another. Every log waited for the absentee, although it went on if that disk was old or wiped instead.
Recovery had counted the damaged member as a second one to wait for. But it is the one bad disk that is allowed, so the two others are honest, and one of them took whatever three had acknowledged.
The log now goes on after the fourth member's five seconds. `FourCopiesTest` has that case, and the wait beside two damaged disks. The model has no damage, so it does not cover this.

## What remains

- Three copies have all four bugs, by the proofs in their entries.
- Two bad disks lose entries if the fourth member is silent for over five seconds, and no mark shows the loss. To wait for ever would bring back the operator: a, b and c look just as after a plain power cut.
- A resumed writer beside a lost machine can leave a tie, and the log then waits for that machine.
- No machine was really resumed in these tests. `TwoVersionsTest` puts the forgotten entries on real bookies by hand, and the simulation has no resume.

## The planted bugs

A fifth of the simulation's seeds now keep four copies. "Ending a log while a member is silent" was then first caught at seed 689, and neither its twin for four members nor "reading by a stale manifest"
within several hundred. Bugs that are found so rarely would pass or fail by chance after any change, so those now have scenarios of their own, in `RestartedBookieTest` and `StaleManifestTest`.

The first scenario for four members still caught its two bugs by chance, and missed both after other changes. With two members down, a hasty takeover also waits for the entry *before* the missing one, and for its write-back.
So "two denials end the log" now meets two members that answer last, and is caught. "Do without two silent members" is hidden by those other waits whenever the members stay down, so it is no longer planted in the simulation. The model has it, as `TWO_ANSWERS`.

"Taking appends after a restart has lost the fence" was caught at seed 293, and after the next changes not within some ten minutes of seeds. It has a scenario too now. "No scrubbing" is next, at seed 344.

Two bugs were also planted under the torture of five real nodes. It caught "a takeover never does without the fourth member", as a cluster that did not recover from `lost-and-crash`.
One run with `old-disk-and-absentee` did not catch "one restarted member's denial ends the log". We did not trace why. The other members may have produced each entry first, or the marks may have shown the loss and made the takeover ask again.
That bug is now also planted under the scenario in which a wiped member answers before the two that still have the last entries, and `PlantedBugsTest` catches it there as a lost entry.
The torture's episode delays no member, so nothing in it makes the denial come first.
So for safety the model, the simulation and the tests on real bookies are the sharper checks.
