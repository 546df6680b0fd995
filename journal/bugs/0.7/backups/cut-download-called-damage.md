# A download that broke off was called damage

Status: fixed in 0.7. A short read is tried again, and then fails as a read.

## How it showed

An outside test against S3's documents cut a download in half. `restore` called the sound file damaged, and with `--skip-damaged` the cluster's only restore had 0 of 2,000 events.

## Cause

Java 17's `HttpURLConnection` takes a closed connection for the body's end, and nothing compared the length. The same mistake was in two more places: a folder's file that could not be read counted as damaged, and `verify --archive` counted a failing store as a fault.

## Fix

`S3Store` counts the bytes, and asks with `HEAD` if the answer states no length. A restore and `verify` throw on any read that fails. A backup still fetches an unreadable file again, which does no harm. [The decision](../../../decisions/history/s3-calls.md) has more.

## Cost

A file on a bad sector must be moved away before `--skip-damaged` goes on.

## Test

`S3StoreTest.aShortDownloadIsTriedAgainAndThenFailsAsARead`, `BackupTest.aFileThatCannotBeReadIsNotSkippedAsDamageButIsFetchedAgain` and `ArchiveCheckTest.aReadThatFailsIsNoFaultOfTheArchive`. The tester's script now gets all 2,000 events.
