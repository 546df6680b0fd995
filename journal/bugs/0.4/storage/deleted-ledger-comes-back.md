# A deleted ledger came back with entries from before its deletion

Status: fixed. It cost disk space until the next sweep, and no data.

`SharedFilesTest.aLedgerThatOutlivesTheOthersIsMovedOutUnderItsReaders` passed in all our runs, and then timed out in CI. It appends to a ledger, deletes it, and waits for its space.

An acknowledged entry goes to its ledger's file within 250 ms, but deletions are carried out every 100 ms. A deletion that came first found nothing to delete, and the entries then made the ledger again.
On our disk the test's appends take longer than 250 ms, so the ledger was always open by then. On a faster disk it is not. We could not look at the failed run, so that is inferred from the code.

A deletion now waits until the ledger's entries are indexed. `entriesThatCameBeforeADeletionDoNotBringTheirLedgerBack` appends just one entry, and timed out before the fix. The old test is unchanged.

The lesson for tests: run them on a faster machine too, as in a folder in memory, and not only on a slower one.
