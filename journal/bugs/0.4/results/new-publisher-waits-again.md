# A new publisher begins the wait for silent groups again

Status: stated behaviour, not fixed. See the last section; the others tell of the time when it was open.

## How it showed

Found by the author, by reading, and then shown in the simulation. No node could open one group's log, so the window was due as a partial result 8 s after its end. After 6 s the publisher stopped cleanly and handed its log over.
In all of 20 seeds the result took over 14 s, where 11 s are promised (P62). Without the handover it took 8 s.

## Cause

Only the publisher's memory says for how long a group has been silent. A new publisher counts `partial_after` from its own start.

## Fix

None yet. We tried to treat every takeover as [a long outage of the results log](outage-puts-partial-result-off.md), after which silent groups then got as much time as the next deadline leaves, and at least 2.5 s. The failing test then passed.
But a restart of all nodes is a takeover too, and then the groups are silent only because they are still opening their logs. Of 20 such restarts with slow takeovers and windows of 1 s, two now had partial results, against none before.
A partial result stays partial for ever, while this bug only delays one. So we took the change back.

A second attempt put into the offer of the results log for how long each group had been silent. The new publisher went on counting from there, and gave each group at least 2.5 s. The failing test passed, and a restart of all nodes makes no offers.
But a group that is only slow is silent too, and a new publisher has to ask for its part all over again. We made every fold take 750 or 900 ms for some seconds, and stopped the publisher meanwhile.
In eight such runs the first result lacked all 32 shards each time, where four of them had lacked only 2 to 14 before. In one run a second result, which had been complete, was partial. So we took that back too.

To be safe, the count could go on only for groups whose logs nobody has opened. The owners' replies would have to say so, which changes a second message. A publisher that dies would still tell nothing.

## Cost

None.

## Test

`NewPublisherScenariosTest.soItIsIfThePublisherHandsItsLogOverMeanwhile`, which is expected to fail. `aGroupThatNoNodeCanOpenIsGivenUpByTheDeadline` is the same case without the handover.

## How it ended

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A new publisher begins the wait of `partial_after` again. The test is `NewPublisherScenariosTest.aNewPublisherGivesItUpByItsOwnDeadline`.
