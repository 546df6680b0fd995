# A voter's replacement could stay unreachable for good

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`VoterSearchTest` with 120 new seeds failed three times in this way. A voter was replaced by an empty one at a new address while the old process still ran. After the other two had restarted, they waited for the replacement for ever,
and it said that it was electing a leader (P59). No disk but the replaced one was bad.

## Cause

The replacement claims the seat for its address before it begins its run. In between, the old process can claim it back. A voter claimed its seat only as it started and while it served,
so the replacement accepted that, and the others went on asking at the address of a process that had ended.

## Fix

A voter that does not serve also claims its seat, unless it has heard that it is replaced.

## Cost

None.

## Test

`FormerVotersTest.aVoterThatIsElectingTakesItsAddressBack`.

## Review

Someone else only read the fix for an endless fight over the seat, and found none. The old process stops claiming once it hears of the new run, while the replacement now claims in every round.
