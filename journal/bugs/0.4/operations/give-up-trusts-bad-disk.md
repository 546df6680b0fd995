# `give-up` made the damaged voter trust its own disk

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

An operator gave up a voter that was running but could not open its files. That voter started empty and proven, and formed a quorum with one that lagged. The only good copy was overwritten when it returned.

## Cause

The overrule went to every voter, the one that was given up included. It also let a voter accept a log with holes.

## Fix

`Voter.goOnWithout` leaves that voter out. An overrule no longer covers a log with holes, unless the voter is the only one. A voter that was starting at that very moment could miss an overrule, which is fixed too.

## Cost

If the logs of all three voters have holes, `give-up` no longer starts them.

## Test

`DamagedVoterTest.theVoterThatIsGivenUpIsNotTheOneToTrustItsDisk`, and `VoterSearchTest`.

## Review

Someone else read the fix and its test, and found no way round it. They ran no new attack on it.
