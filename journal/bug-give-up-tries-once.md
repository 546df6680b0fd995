# `give-up` failed when its node lost a connection to the voters

Status: fixed.

## How it showed

Found by the author of another fix: on crowded cores, `DamagedJournalIT` failed once because `give-up` got `CONNECTIONLOSS`. Its log was not kept, so a reviewer traced the cause by reading. Nothing was lost, and the command could be repeated.

## Cause

The node tried once to write the give-up to the metadata. An election, or a voter that is slow for 200 ms, can end its connection just then.

## Fix

The write is safe to repeat, so the node tries it for five seconds.

## Cost

If the voters stay out of reach, the command fails five seconds later.

## Test

`BadDiskTest.aGiveUpOutlastsALostConnectionToTheVoters` loses one write and one answer, and fails without the fix. The first failure could not be produced again.
