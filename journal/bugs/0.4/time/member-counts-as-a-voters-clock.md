# A member at a voter's address counted as that voter's clock

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected by reading, and then shown in a test. Two of three voters were gone, and a member without a vote had the address of one. When its clock and the last voter's were set an hour ahead, the time leapt, though no quorum of voters had agreed.

## Cause

The poll for the time knew the voters by their addresses alone.

## Fix

An answer counts only if it comes from the node that holds the seat.

## Cost

A node that has not yet learnt of a handover hears one voter fewer until it does.

## Test

`StrangersTimeTest.aMemberAtAVotersAddressDoesNotMakeAQuorumForALeap`.

## Review

Someone else read it, and found no honest voter whose answers it drops, but for the moment after a handover.
