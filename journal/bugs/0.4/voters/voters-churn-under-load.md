# On busy processors the voters kept deposing their leader

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Five nodes shared two cores under load, and all were killed and started again. No link was harmed, yet the leader resigned four times "because its links are poor",
and there were five terms where one would do. Each election failed the recoveries that were under way.

## Cause

Both limits were fixed: a probe was late after 100 ms, and a follower left its leader after 500 ms of silence. In that run the voters' own timers were late by 100 to 450 ms
several times in every ten seconds, and each voter took that for a fault of another.

## Fix

`Stalls` keeps the third greatest lateness of a voter's last 100 ticks, so that a single pause counts for nothing. A probe is late only after twice that time.
A follower waits four times that long for its leader, but at least 500 ms and at most 1.5 s. Two runs of the same case then had one term each, and no resignation.
The next result still took 59 and 73 s in them, against 54 s before, on a machine that was busy with other work. So the elections are gone, but we have not shown a quicker recovery.

## Cost

While processors are that busy, a paused leader is noticed up to a second later, and a leader with a slow link may stay. Stalls of over 1.5 s still end a term.

## Test

`LeaderFitnessTest.aVoterThatKeepsWaitingForAProcessorNeitherResignsNorLeavesItsLeaderSoSoon`.

## Review

A second engineer read the fix. It only lengthens two waits, and a follower's stays within the 1.5 s that the leader already allowed, so it bears on no promise of safety.
With seven nodes on three cores for 45 s, the four-node cluster among them kept its leader.

## Run again

It still showed in 0.3.0 on three cores. After [elections began to leave out voters with late probes](large-packets-stall.md#the-second-fix-the-others-decide), one run on three cores had one term and no resignation. One run does not show that it is gone.
