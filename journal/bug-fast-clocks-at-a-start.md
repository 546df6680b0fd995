# Voters that start with fast clocks publish windows of the future

Status: open. Known from reading the code of 0.4.0. Who first saw it was not recorded.

If most voters start with clocks that are ahead, and reach no node that has kept the time, the cluster takes the difference for an outage. It publishes the skipped windows as complete and empty, up to 100,000 of them, or 11 days by default. Events that later belong to those windows are redated.

The voters have the same files and read the same clocks as after a real outage of that length. [The limits](../docs/reference/limits.md#clocks) give the rules that bound the harm.

No fix was tried. The senders' clocks could serve as a further witness. [A fast clock beside an absent voter](bug-fast-clock-with-a-voter-down.md) has the same effect.

`SuspensionScenariosTest.votersThatAllStartWithFastClocksPublishNoWindowOfTheFuture` is expected to fail.
