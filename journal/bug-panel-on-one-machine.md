# One machine could hold most of the failure detector's panel

Status: fixed.

## How it showed

In the simulation, ten nodes were dealt out to four machines, and one machine failed. Its logs moved only when its nodes' sessions had
expired, and not after 400 ms. The fault came with [the panel](bug-split-fight.md).

## Cause

The panel's five seats were evenly spaced in the order of the nodes' names. Where nodes are dealt out in turn, that order can put three or
more seats on one machine. Silence counts only while most of the panel answers.

## Fix

The seats are spaced in the order of zones and machines, so each gets them in proportion to its nodes.

## Cost

The members are sorted in each round of heartbeats while an owner is silent. A machine that has most of the nodes still has most seats.

## Test

`FailoverScenariosTest.aMachineWithSeveralNodesDoesNotTakeThePanelWithIt`.
