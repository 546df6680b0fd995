# A drill at other addresses took the seats of the running cluster

Status: partly fixed.

## How it showed

A seat had been handed over. The voters' disks were copied and started on other machines, with configurations that listed only the copies. Within four seconds the real voters listed the copies' addresses, and real nodes were sent to a store without their last writes.

## Cause

The copies' files of seats outranked their configurations, so they called the real heir. They had not served yet, so they looked like the real voters at new addresses, and nobody checked whether the old addresses still answered.

## Fix

A voter refuses the questions of a node that has served, and claims a seat from another address, if that seat's holder has answered within five seconds. A replacement with an empty disk is still heard at once.
A real voter that is down during the drill can still lose its seat to its copy, since that is just how a move looks. So keep a drill off the cluster's network.

## Cost

A voter that moves with its data waits for up to five seconds.

## Test

`BranchTest.aDrillAtOtherAddressesDoesNotTakeTheSeatsOfTheRunningCluster`.

## Review

The engineer who had found the bug broke this fix in two ways. It judges only the asker's own seat, but an asker that is let in is believed about all seats.
So if one real voter has been down for five seconds, or one voter of the drill starts empty, the real voters again list the drill's addresses for every seat. In the second case all three also took themselves for replaced, and stopped serving.
Each seat would have to be judged by itself, and so would each run that is passed on. That was not tried, since the proof for twins among five voters rests on passing runs on.
`BranchTest.norDoesOneInWhichAVoterStartsEmpty` is expected to fail.
