# An old disk in an external BookKeeper lost acknowledged entries

Status: fixed.

Found by the authors, who had described it as a limit. The checks from outside of commit d1b29dd counted it as a bug.

## How it showed

The documents admitted it. With the last ten entries on two bookies, one of them put back and the other away, a takeover ended the log ten entries early.
After a first fix it still did so if BookKeeper's auto-recovery had closed the ledger first. And a bookie whose old disk had forgotten a fence acknowledged an append of the deposed writer.

## Cause

Magpie left recovery and fences to BookKeeper, which believes whatever a bookie's disk says.

## Fix

Each ledger records the ZooKeeper registration of each member, which names the run of that bookie. Only that run is believed, as with Magpie's own bookies.

- Magpie's own recovery finds the end, and believes a denial only from that run. Writers leave a ledger when a member registers again.
- An end in BookKeeper's metadata counts only as a lower bound. Where a segment turns out to be longer, its log's owner copies the rest to the bookies that now hold the ledger and corrects the end, so that BookKeeper repairs all of it.
  The same goes for a segment that its writer has left by a roll-over.
- An acknowledgement counts only if it comes from that run. A first review held that every append would have to wait for ZooKeeper. But a connection leads to one run for as long as it lasts, so one question for each connection is enough.

Ledgers that are closed from the start would have kept auto-recovery away. But a wiped bookie would then no longer hold back its answers about them.

An external ZooKeeper that goes back is caught by [the storage nodes' marks](second-line.md), if the storage is Magpie's own. If not, that is [a bug of its own](../voters/external-old-metadata.md).

## Cost

A new ledger costs a read of each member's registration, and a takeover a read of each member's cookie and one more for each denial. Appends over a new connection wait for ZooKeeper once. BookKeeper must keep its metadata in ZooKeeper.

A log waits for an absent bookie if another member has restarted since its segment began. Auto-recovery no longer ends that wait. The bookie must return, or an operator must decommission it.

## Test

In `ExternalBookKeeperTest`: `aBookieWithAnOldDiskIsNotBelieved`, `aLedgerThatBookKeeperClosesOnTheWordOfAnOldDiskLosesNothing`, `aBookieIsAwaitedUntilItIsDecommissioned` and `aBookieThatHasForgottenAFenceAcknowledgesNothing`.

## Review

A reviewer ran BookKeeper's own auto-recovery, which closed an open ledger and moved it off a dead bookie; the next takeover lost nothing and did not wait (`autoRecoveryMovesAllLedgersOffADeadBookie`).
By reading, a new ZooKeeper session of a bookie counts as a restart, so the wait that is named under Cost can also follow an outage of that ZooKeeper.
