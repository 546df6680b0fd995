# A sender with a slow clock counted as punctual after an outage

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Six seeds of the simulation gave a result too late after the faults had ended: 59120669, 770021968, 59070584, 59094576, 59114473 and
770020105, at commit `d1b29dd`.

## Cause

In the first two, a session became punctual because none of its events had been redated since the last seal. While an outage keeps a window
open, nobody's are. The next window then waited for that sender.

In the other four the judge was wrong. A new owner may wait 4.5 s for a sender that is behind, and `Simulation.demandRecovery` allowed less
than that if the last takeover came just before it called the cluster well.

## Fix

A seal that comes over 200 ms after its grace makes no session punctual, and neither does the next one. A first attempt doubted only the
next one, and left 59120669 failing: there the late seal was the first that the session had met.
[A seal of several windows](../windows/late-sender-passes-for-punctual.md) can still make such a sender punctual, which was found later and is open.

The judge keeps its limit. That gives way only while a group that was taken over at most 4.5 s ago has yet to seal the window and has a sender
whose watermark is behind. The result must then be shown within 500 ms, where the old limit left at least a second after the grace. With an earlier form of that change, all six seeds passed on `d1b29dd` with these
two changes alone. Later changes give them other stories.

## Cost

A session that begins during an outage counts as punctual up to two windows later than before.

## Test

`GroupStateTest.aLateSenderBecomesPunctualOnlyByMeetingASealThatWasOnTime`.

## Review

The judge first allowed five seconds after the takeover of any log, whether or not a group had anyone to wait for. A second reader found
that laxer than the documents, and narrowed it as described above. On `d1b29dd` with the fix of punctuality, five of the six seeds pass the narrower judge.
Seed 59094576 does not, and was traced later. A new owner waited for its 4.5 s after an outage of 20 s, as it may, for a sender that had skipped some numbers. That commit's groups forgave such a gap at a seal that was on time,
but the judge did so at any seal, and so saw nobody to wait for. Neither forgives it since [the fix for missing batches](../ingest/missing-batch-counts-as-done.md), and with that the seed passes on that commit too.
