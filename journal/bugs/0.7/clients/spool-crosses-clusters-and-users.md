# A spool gave its events to another cluster, or another user

Status: fixed in 0.7. A folder has its cluster in its name, and only its user takes it.

An outside test, with triggers from other systems' bug reports, had one application report to two clusters. After a restart one counted 200 of 100 requests, and the other none. In another, a command of 0.3 s as root took a service's files, and the service never mentioned them.
A spool that could not be written went unnoticed until the outage.

## Cause

A folder's name had only the language and the source. A folder that could not be listed passed for an empty one.

## Fix

A folder is renamed to have the cluster's id before any of its files says that it was sent. A client that has no id first asks a node. It compares a folder's owner with that of its own lock, and logs each folder that it leaves. At its start it writes and syncs a trial file, and removes all that this made.

Files from before any greeting have no id. To bind them to the URLs was considered, and dropped: it would strand the events of someone who corrects a wrong URL.

## Cost

A restarted client without `cluster` counts inherited events as `spooled` only once a node has greeted. The trial takes three syncs, in the background.

## Tests

`SpoolRulesIT.filesGoOnlyToTheClusterThatWasNamedOrHadGreeted`, `anotherUsersFilesAreLeftAloneAndReported` and `aSpoolThatCannotBeSyncedIsReportedAtTheStart`.
