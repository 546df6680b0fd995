# Bugs that the tests found

## After a restart of the whole cluster, every log waited for ever

- **Symptom:** with all three nodes up again, status said that each log was "waiting for storage node n1 or
  n2 or n3". Nothing was lost, and nothing was published.
- **Cause:** a restarted storage node answers "I may have lost it" with BookKeeper's `DataUnknownException`.
  The client of the V2 protocol does not know that code, throws, and drops the connection. Recovery took it
  for silence. With one node restarted the other two decide, so only a restart of all showed it.
- **Fix:** that answer travels under a code which V2 does know, "no such ledger".
- **Test:** `RecoveryIT.aCrashOfAllNodesLosesNothingAndChangesNoResult`, and the log's own fault tests.
