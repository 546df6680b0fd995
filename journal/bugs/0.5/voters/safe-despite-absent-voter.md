# `/-/safe-to-stop` overlooked a voter that had never joined

Status: fixed. Found by an outside test of the operator's tools of 0.4.0.

## How it showed

One of three listed voters never started, and was given up. `status` showed no node as down, and `/-/safe-to-stop` gave 200. Stopping a second voter then ended the quorum, and starting it again did not help, in 2 of 2 runs. A voter was overlooked too if four of five founded the cluster, or if `add-voters` named a host that never started.

## Cause

`StatusSurvey` listed only members, and a node becomes one by joining. `SafeToStop` goes by that list.

## Fix

The status lists every holder of a seat. One that is no member appears as a voter that is down. Absent storage nodes without a vote [are members from the start](../../open/absent-founder-three-copies.md).

## Cost

None.

## Test

`FourCopiesIT.noVoterMayStopWhileAnotherHasNeverJoined` had been expected to fail. It now also sees the answer turn once the voter starts.
In the tester's case, the stop is now refused.
