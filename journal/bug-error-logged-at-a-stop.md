# A clean stop sometimes logged an error

Status: two causes are fixed. The run that first showed it did not keep the line, so it may have had a third.

`LogsIT` demands that a rolling restart logs no error, and failed once in CI. Its message listed all lines of the log, and was cut before the one that mattered. It now lists only the errors.

A loop that stopped and started three nodes at random moments, under load on busy cores, gave one error in about 90 stops: `ClosedByInterruptException` in BookKeeper's journal.
BookKeeper ends that thread by an interrupt, which now and then lands in a write. Nobody has been told that this write is durable, so nothing is wrong.
With that filtered out, about 200 more stops gave the same in the thread that syncs, where our own code had wrapped the exception. The filter now looks at the causes too.

The logs of other tests had two more of the kind, from ZooKeeper: a leader that is interrupted during an election, and a client whose session has expired. Magpie reports both in its own words.

A list of expected errors can never be shown to be complete. Silencing the libraries during a stop would be, but would also hide a disk that fails just then.
