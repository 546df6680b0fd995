# A publisher that is resumed from a snapshot names an old result as the latest

Status: fixed. With three copies one case remains, for which there is no fix.

## How it showed

A tester who wrote none of the code resumed the publisher's process with CRIU, among five real nodes with four copies and five voters. It had published nine more windows since the snapshot, and nobody had taken its log.
For 6 s it and one other node gave the old window as `latest`, and 404 for the nine (P42). A shorter run showed it in two resumes of three, for 1 and 4 s. Nothing was lost, and no result changed. 0.3.0 has the same code.

## Cause

A publisher confirms its latest window by proving that its epoch is current. A resumed one has the same epoch and an older window. The copies outvote it only when it writes.

Its storage noticed the resume within a second and closed its writers. But the publisher learned of that only at its next append, and went on confirming until then.

## Fix

A publisher whose writer is closed now confirms nothing, and ends its tenure. We first did only the former. The tester then saw results stop for over three minutes, in one of about 35 resumes:
the publisher waited for parts that the groups had dropped, so it never came to the append that would have failed.

With both, the tester's reproduction of the hang went on in four resumes of four, each time through the new end of the tenure.

That left the time until its storage notices, which takes one mark. The tester saw that in three resumes of eight, for about a second. A publisher without the role `storage` noticed only at its next append.

So the proof now also asks the members of the results log how far that reaches (`EndCheck`), without fencing it. The publisher may have forgotten three things:

| It has forgotten | What shows it |
|---|---|
| Entries of its ledger | A member has more entries than the writer has made. |
| A roll-over, or its own next takeover | The old members synced the new manifest's tail before anything counted in the new segment. During a roll-over, the members of both ledgers are asked. |
| That a pending entry was acknowledged, and shown | Nothing does. So the proof waits until those entries are durable, and names them. |

Three of four members had synced whatever was shown. Two of those are among any three that answer, and only one can have gone back. A writer that is found out fails, so its tenure ends at once.

The question goes out beside the one to the voters, and takes one round trip. A member that has restarted answers from its disk, so no single failure makes `latest` unavailable. It now gets 503 while two members of the results log are out of reach, when no result can be published either.

Recording each window in the metadata before it is shown would do too, but would [put the voters on a result's path](../../../decisions/results/reserved-windows.md).

## Three copies

A result may be on the resumed machine and on one other, B. So the proof hears all three, and gives the third 200 ms if it seems to be up. It is then stale only if B is silent and C has missed every result since the snapshot.
To the publisher and to C, that is exactly the same as a plain failure of B, without any resume: they have the same state, and get the same messages. So no rule can refuse the first and answer in the second, unless a further machine hears of each result, which is a fourth copy.

Since then, a publisher that has heard only two members [asks the voters too](../../terms/resumed-writer-beside-cut-link.md), and says 503 if it cannot. A review by someone else [found](../../0.5/storage/resume-guards-had-gaps.md) that its own next entry could hide what B had recorded there, and that is fixed.
It also asked whether the other nodes could be the witness, since they hear of each result. On three machines those are B and C. If C has heard of a result, its voter has as a rule also taken B's next mark, so that would gain a second at most.
To say 503 whenever B is silent would take `latest` away for as long as any one machine is down. So it stays stale in just the cases in which [its writer loses entries](../../../decisions/storage/resumes-by-deployment.md#what-remains). With receipts at three copies it never is.

## Test

`TwoVersionsTest` has real bookies with forgotten entries, a forgotten segment, and members that are down or have restarted. `PublisherTest` shows that the publisher confirms nothing without that proof.

The tester's reproduction with CRIU then gave no old `latest` in three resumes. That is weak evidence, since some runs had shown none before.
