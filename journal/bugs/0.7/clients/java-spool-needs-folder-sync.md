# Java never sent its spool where folders cannot be synced

Status: fixed in 0.7. It does without those syncs, and says so.

An outside test made `fsync` of a folder give `EINVAL`, as some network file systems do. Half of the events stayed in the spool for good.

## Cause

A file is sent only once its name is synced, and every failure counted.

## Fix

Java gives no error's number. So a failure is passed over only while this client has synced a file and never a folder.

## Cost

On such a file system a power cut may undo a rename, as it could with Python and Node.

## Tests

`SpoolRulesIT.aFileSystemThatCannotSyncFoldersServes`.
