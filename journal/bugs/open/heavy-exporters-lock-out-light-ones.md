# A few heavy sources of spans could lock out the light ones

Status: partly fixed. With [an index over the log](../../decisions/spans/span-index.md), a named source's memory no longer grows with its spans. The rest of this page is from before that, and still holds for spans without a source.
`SessionsTest.heavyExportersWithoutASourceLeaveALighterOneAllThatItNeeds` is expected to fail.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and the test then showed it. Some sources in turn sent spans until they got 429. After that a source with a single span got 429 too, for up to six minutes (P67).

## Cause

Since [each span is remembered](../0.4/spans/spans-in-other-company.md), the table is what an overload of spans fills first. A source could take two thirds of what was free, and nothing is forgotten early,
so each left the next a third. Its last batch was not counted at all, and neither was a new source's first. About five sources used up the rest.

## Fix

The batch itself now counts towards its source's share. Once less than an eighth of the room is free, the share falls with the square of what is free, and it ends where a sixteenth is left.
That sixteenth is a reserve for sources that would hold under 1/2048 of the room, which is about 320 spans on a heap of 2 GB. Such a source is refused only when its token's share or the room is used up.

The first fix had no reserve, and its least share was 1/4096. The heavy sources ran the room down to what a few least shares needed, so about 35 names could keep every span out of a group.

## What is left

After ten heavy sources in turn, a source that wants a quarter of an equal share is still refused, until their spans expire. By calculation, it now takes over 128 names to use up the whole room. A hundred were tested.
Senders that share one token leave [a fifth to the other tokens](../../../docs/guide/security.md#limits-for-each-token), as before.

The fix for regrouped spans caused this bug, since the table used to hold whole exports. That fix stays, because the old bug was a wrong answer and this one is a refusal that the sender sees.

## Why no rule of admission can fix it

A group has room on its heap for R spans (P63), about 700,000 on 2 GB. It must know each for six minutes: if it forgot one sooner, it could not tell that span's retry from a new span of the same source and time, and would count one twice or reject the other (P80).
So within six minutes nothing that was taken can be given back.

Let sources 1 to n come one after another, each sending until it is refused, and let source i get x(i) spans in. These add up to R at most. Suppose that some x(i) is less than x(1).
Take a second run that is the same, except that source i wants only x(i) + 1 spans. The group has seen the same things when that last span comes, and refuses it, although source i has sent less than source 1 did. That breaks P67.
To keep it for n sources, a group must therefore refuse the first of them at R/n, on an idle cluster and before it knows whether any other will come.

P67 excepts only very many names. For a hundred, one source would get 7,000 spans in six minutes, or 19 a second, where one API server has 500 requests. A lawful export of 100,000 spans could be saved only for n up to 6.
Beyond that its rest would get 429 until it was too old, and be lost (P25). That is [a worse bug](../0.4/spans/large-export-never-saved.md) than this one, so no such limit was built.
Shares that fall more slowly than ours could be tuned to pass the test with ten sources. They would take most of a lone source's capacity, and the same bug would show with more sources.

The argument does not cover fingerprints that are kept outside the heap, so a fix is possible. The log already has them, and an index over it would leave only the limits that all batches have.
It was not tried. The owner would have to put batches aside while it reads entries at a sender's will, trimming would have to spare those entries, and a mistake in either would count spans twice.

## Cost

With the first fix, forty equal sources got 1,797 spans a second where they had got 1,845, and 1,431 for 1,476 with a token. The reserve takes another 4% and 6%: an empty table of 21 MB took 674,300 of their spans where it had taken 704,800,
and 529,800 for 561,000 with a token. The rates in the documents were scaled by that, and not measured again. One source gets as much as before.

## Test

`SessionsTest.heavySourcesThatComeInTurnLeaveRoomForLightOnes` tests the first fix. `fortySourcesThatSendSingleSpansLeaveRoomForOneMore` and `aHundredHeavySourcesInTurnLeaveOneMoreRoomForHundredsOfSpans` failed without the reserve.
`heavySourcesThatComeInTurnLeaveALighterOneAllThatItNeeds` was expected to fail until the index came.

## Review

Someone else only read the first fix, and found nothing beyond what is left above. Only new spans are held against a share, so the retry of a saved span is never refused for it.

A third engineer checked the argument, and built nothing. It passes over one choice: a group could forget the heaviest source's spans early, and answer 429 to every span of that source that is no newer, be it a retry or not.
That counts nothing twice and refuses the heaviest first. But a retry would no longer be "recognised, and answered with success" for six minutes, as [the documents](../../../docs/guide/opentelemetry.md#retries) promise, and a late span of that source would never be saved (P25).
A token could also shut out another's source by flooding under its name (P68). So that only moves the break, and the conclusion stands. It also stands if a lighter source is owed no more than an equal share.

A tester who did not write the reserve filled one group of real nodes, on heaps of 200 MB, from 60 sources in turn. Ten light sources then had their spans saved, five of them after a crash of all nodes, where the build before refused all ten. Every retry was recognised, and each span counted once.

With the reserve, heavy sources were refused while `magpie_sessions_fullness` was only 0.87, and `SessionMemoryTest.exportsOfManyTokens` failed. The gauge now also holds a token's largest source against its present share.
A tester who did not write that change only read it, and found that the rule for refusals is the same as before.
