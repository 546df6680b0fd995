# Before an upgrade was finalized, one restart marked a minute of whole windows

Status: fixed in 0.6, where [`cut_short` follows from facts](../../../decisions/windows/cut-short-from-facts.md).

In 0.5.0 it was: partly fixed.

Found by an outside test of upgrades, on real nodes.

## How it showed

In format 9, four of six senders stalled for under five seconds, and a node was restarted meanwhile. All 14 whole windows after that were `cut_short`, with no source behind.

## Cause

No checkpoint of that format holds the roster. So a new owner entered what the last seal owed as one sender without a name. No batch could pay that debt, and it stayed for as long as the doubt.

## Fix

If the seal names all the sources that were behind, the new owner enters their own sessions, and only the rest of the debt stays without a name.

## What remains

The marks stay if a group had over ten sources behind, or if a source's shards lie in several groups, of which only the first names it. Finalizing the upgrade ends that.

## Cost

A seal gives a live sender's usual events, which may be more than it owed. By reading, the difference can hide the debt of spans without a source, if those have been silent for two windows and the new owner has replayed none of them.

## Test

`UnfinalizedMarksScenariosTest`, whose case with several groups is expected to fail. The first case no longer shows on real nodes.
