# A window closed unmarked while a new sender's batch was in a silent link

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed.

Found by a developer, with a new scenario.

## How it showed

The link between a node and a group's owner fell silent just before a window's end, and that node took a new sender's first batch. In 19 of 30 runs the window lacked over half of its events, and was not `cut_short`.

## Cause

A node announced only batches that it had not yet passed on. And a report, like a batch, took a relay only after the direct way had failed, which takes longer than a window waits.

## Fix

`BatchForwarder` announces the numbered pieces of a message that has had no answer for 100 ms. A report without an answer after 50 ms also goes through one relay.

We did not send the pieces themselves through a relay so early. An overloaded owner is as slow to answer, and would get everything twice.

[What stays open](new-senders-held-unseen.md#what-stays-open) is the last 150 ms, and spans.

## Cost

While an owner takes over 100 ms to answer, a node sends it up to ten small reports a second, from 200 ms before the end of the pieces' window. The CPU cost was not measured.

## Test

`NewSenderFaultScenariosTest.itsWindowCountsTheBatchOrIsMarked`, with `CUT_LINK`. On three real nodes, twelve new senders posted 400 ms before the end while packets to one owner were dropped. Before the fix, 4 of 4 windows lacked 2 to 10% unmarked. After it, all four were marked.
