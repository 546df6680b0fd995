# With two copies of three, five ways led past the guards against a resume

Status: fixed. [Other cases remain](../../../decisions/storage/resumes-by-deployment.md#what-remains).

Found by a review of [the proofs](../../../decisions/storage/resumes-by-deployment.md#review), by someone who had written neither them nor the guards. The proofs held. But the list of what they leave open was too short: in each case below, a machine had the evidence and did not use it.

## The five ways

The members are a, b and c. Each case was built with real bookies in `ResumedWriterTest`, and failed there before its fix. The forgotten entries are put on the members by hand.

| How entries were lost | Cause | Fix | Test |
|---|---|---|---|
| c's disk was slow, and it lagged by 1,024 to 10,000 entries, or 4 to 8 MB. The writer was resumed, and b silent. | c heard the probes, so it seemed in touch. It was sent nothing more, but was told so only once it had been dropped. | Every member is told that has not been sent all that is durable, or has turned some of it away. | `aMemberThatLagsRefuses...` |
| The resumed writer sent its senders' retries to b, which was silent. Then it rolled over. | b's marks showed the forgotten entries. But they were compared with the number of entries *sent* to b, which the retries had raised. | For a member that has not answered, they are compared with what is durable, or what it has confirmed. | `itsNewEntriesDoNotPass...` |
| The members took over 200 ms to say where the log ends. | A roll-over then went on without any answer. So even a writer on a machine without storage could cut entries off. | It needs two answers, and the marks if the third is missing. | `itClosesNoSegmentBefore...` |
| c was down when a segment began, and the snapshot was from its first five seconds. | The writer gave such a member up only after those seconds, and its clock had gone back with it. | It gives it up at once. | `aMemberThatMissedTheStart...` |
| The writer on c was cut off for 5 to 30 s, and lost its log. Then a was resumed, and had forgotten the fence. | Only members timed the link, and a's clock had gone back. The writer's own member has no link to time. | The writer times each link too, and counts no answer that comes after five seconds of silence. | `aWriterThatWasCutOff...` |

## Cost

All of it falls on segments with receipts at two of three, and none was measured. A member that is down at a segment's start costs a roll-over when it returns, however soon. A roll-over beside a silent member reads four more documents, also in three zones.
A writer gives its log up if a silent member has recorded an entry that it never confirmed and that no other has made durable. A takeover follows.

## What we did not build

A member could refuse any append that comes on a new connection, since connections seldom outlast a resume. But one that has carried nothing since the snapshot does, and that is the very link that matters.

The simulation has no resume, and its bookies take no announcements. So it runs none of these guards.

## Review

A tester saw by reading that half of the first fix was dead: nothing noted that a member had turned an entry away. It had had no test. `aMemberThatFailsItsAppendsRefuses...` failed, and passes now.
