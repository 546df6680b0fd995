# `give-up` could make another cluster's voter trust its disk

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected from reading, and a test then showed it. A node with an empty data folder listed a voter at an address where another cluster's voter now ran, and waited because it had just started. `give-up` on the first node made that voter trust its disk.

## Cause

Requests name their cluster only once the sender has joined one, and a node that has not joined accepts any. The vouch itself said nothing about whom it meant.

## Fix

The vouch is now a request of its own. It names the voter, and lists all voters as the operator's node knows them. A voter accepts it only under its own id, and only if most of that list has the ids and addresses that it knows itself.

## Cost

`give-up` through a node whose list of voters is mostly out of date does nothing. Ask a voter instead.

## Test

`BranchTest.theGiveUpOfAnotherClusterVouchesForNoVoterOfThisOne`.

## Review

Another engineer only read the fix, and found no fault.
