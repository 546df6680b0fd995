# One machine could hold most of the failure detector's panel

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation, ten nodes were dealt out to four machines, and one machine failed. Its logs moved only when its nodes' sessions had
expired, and not after 400 ms. The fault came with [the panel](../failover/split-fight.md).

## Cause

The panel's five seats were evenly spaced in the order of the nodes' names. Where nodes are dealt out in turn, that order can put three or
more seats on one machine. Silence counts only while most of the panel answers.

## Fix

At first the seats were spaced in the order of zones and machines. Someone who did not write that showed that rounding still gave three of five seats to a machine with three of seven nodes.
Now they are dealt out to the machines in turn, and among those to the zones in turn.

## Cost

The members are sorted in each round of heartbeats while an owner is silent. A machine that has half of the nodes or more may still have most seats.

## Test

`FailoverScenariosTest.aMachineWithSeveralNodesDoesNotTakeThePanelWithIt` and `aMachineWithFewerThanHalfOfTheNodesDoesNotHoldMostOfThePanel`.

## Review

A second engineer broke the first fix in the simulation. With seven nodes on three machines, the one with three nodes had three of five seats, and results took 8 s when it failed. The present way of dealing the seats was only read.

A third engineer dealt out the seats by hand for several clusters of four to nine nodes. No machine with fewer than half of the nodes got most of them.
