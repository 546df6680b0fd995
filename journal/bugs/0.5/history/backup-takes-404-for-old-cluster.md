# A backup took a proxy's 404 for a cluster without summaries

Status: fixed. Found by an outside reading of the operator's tools.

Releases before 0.4 have no `/v1/summary`, so `backup` went on without summaries after a 404 there. Behind a proxy that passes only some paths, it then exited with 0, and the folder had no history.

It now does so only if the cluster's status shows an older format. Otherwise it fails, and names the path. That costs an old cluster one more request.

`InterruptedBackupTest.aRunThatAProxyKeepsFromTheSummariesDoesNotSucceed` failed without the fix.
