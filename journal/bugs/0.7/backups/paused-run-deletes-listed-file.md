# A paused backup could delete a file that a later run had listed

Status: fixed in 0.7. A name that was dropped is never used again.

## How it showed

It was a known issue, by reading. The same entry had a window without a summary after a full disk. That is `SummaryWriter.store`, which keeps none while there is no room. Rollups call such a window `not_stored`, and the backup lists it, so I left it.

## Cause

A run unlists a file and then deletes it. In between, another could list the same name again, since a bucket has no lock.

## Fix

The manifest notes the latest end and the highest revision of all files that were unlisted. A new file that ends no later gets a higher revision. Refusing to adopt a file that is there would not do, since a delete may be sent twice.

## Cost

Two numbers in the manifest. A run of 0.6.0 forgets them.

## Test

`BucketBackupTest.aRunThatIsPausedBeforeItDeletesAFileSparesOneThatALaterRunLists`.
