# A clean stop sometimes logged an error

Status: three causes are fixed. The run that first showed it did not keep the line, so we do not know which it had.

`LogsIT` demands that a rolling restart logs no error, and failed once in CI. Its message listed all lines of the log, and was cut before the one that mattered. It now lists only the errors.

A loop that stopped and started three nodes at random moments, under load on busy cores, gave one error in about 90 stops: `ClosedByInterruptException` in BookKeeper's journal.
BookKeeper ends that thread by an interrupt, which now and then lands in a write. Nobody has been told that this write is durable, so nothing is wrong.
With that filtered out, about 200 more stops gave the same in the thread that syncs, where our own code had wrapped the exception. The filter now looks at the causes too.

The logs of other tests had two more of the kind, from ZooKeeper: a leader that is interrupted during an election, and a client whose session has expired. Magpie reports both in its own words.

We then read the list of errors that ZooKeeper's server and BookKeeper's journal can log, and ran another such loop on a folder in memory. It gave one more error in 128 stops: "Unexpected remote address when removing cnxn".
ZooKeeper lists a new connection before it counts it, and a voter that ends a term may close it between the two. Only the count for that address is then wrong, and Magpie sets no limit on it.
The filter drops that line. It also drops the one for bytes that arrive on a connection which has just failed, which we know only from the code.

A list of expected errors can never be shown to be complete. Silencing the libraries during a stop would be, but would also hide a disk that fails just then.
So a node that has been told to stop logs its libraries' other errors as warnings, with their stack traces (`StopWarnings`). Magpie's own errors stay errors.
The nodes that keep running still depend on the list.

`ExpectedErrorFilterTest` and `LoggingTest` show both parts. `LogsIT` is unchanged.
