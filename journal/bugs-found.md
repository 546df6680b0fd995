# Bugs that the tests found

## After a restart of the whole cluster, every log waited for ever

- **Symptom:** with all three nodes up again, status said that each log was "waiting for storage node n1 or
  n2 or n3". Nothing was lost, and nothing was published.
- **Cause:** a restarted storage node answers "I may have lost it" with BookKeeper's `DataUnknownException`.
  The client of the V2 protocol does not know that code, throws, and drops the connection. Recovery took it
  for silence. With one node restarted the other two decide, so only a restart of all showed it.
- **Fix:** that answer travels under a code which V2 does know, "no such ledger".
- **Test:** `RecoveryIT.aCrashOfAllNodesLosesNothingAndChangesNoResult`, and the log's own fault tests.

## Damage to a running voter's log could spread

Found by reading, as were the next two.

- **History:** part of a voter's log is zeroed while it runs. ZooKeeper takes zeros for the end of a file
  and goes on with the next. As leader, the voter sends that log to a follower that is far behind, whose
  good disk then has the hole too. As a deposed leader it cuts its log back and loads it again, hole and
  all, and still counts as proven. (Writing the test showed that ZooKeeper 3.9.6 does notice a gap inside
  an epoch. It misses the lost end of an epoch, or of the whole log.)
- **Cause:** we checked the files when a voter starts, but ZooKeeper also reads them later.
- **Fix:** a leader sends its tree instead of its log. Every later reading must reach the last synced
  write, without holes, or the voter restarts.
- **Test:** four cases of `DatabaseTest`, which failed first. They drive the database, not whole voters.

## A power cut could make good voters look damaged

- **History:** the cut keeps the first and last sectors of a write, but not one between. ZooKeeper forgives
  a write that ends early, but this one fails its checksum. With two such voters, both wait for an operator.
- **Fix:** `LogEnd` drops a last write that lacks a whole sector. A flipped bit is still damage.
- **Test:** `DatabaseTest.aLastWriteThatLacksASectorWasNeverFinished`, which failed first.

## Three size and shape claims lacked a condition

- "No tree beats the flat merge" is false for a key that the flat merge cuts. Take leaves x = 2, y = 5 and
  z = 4, and keep one key: the flat merge gives z the interval [0, 4], and a chain [4, 6].
- "A merge with slack has at most P tuples" is false up to 1,024 values, where nothing is compressed. Two
  leaves of 500 give 1,000 tuples, and P is about 440.
- "A key above 1/1,025 is listed" needs names of 48 bytes at most.

Only the text was wrong. No published bound was affected.
