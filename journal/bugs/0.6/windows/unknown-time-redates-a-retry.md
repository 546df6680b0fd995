# An owner that could not tell the time did not wait for a batch that it had refused

Status: fixed in 0.6. Such a refusal now holds the open windows for a sender's longest pause.

`ClockScenariosTest.anOwnerThatWakesDoesNotRedateEventsWhoseWindowsMayBeOpen` failed with its second seed: one event was redated. Later commits shifted the draws, and then it passed with 40 seeds, but the cause remained.

A node that has been paused and reaches no voter refuses batches that seem to be dated ahead. It took that for ordinary backpressure, and waited about a second after its last refusal.
But every new batch is refused for as long as this lasts, so senders pause for up to two seconds. Mostly the next refusal renewed the wait. Here one group had none for 1.5 s, and sealed the window 200 ms before the retry came.

The limit of a hold is unchanged, and so is every run without such a refusal.

The failing seed passes at its commit with this change. `ClockScenariosTest.anOwnerThatCannotTellTheTimeWaitsForTheOneBatchThatItRefused` sends a single batch, and failed with one of its four seeds before the fix.
