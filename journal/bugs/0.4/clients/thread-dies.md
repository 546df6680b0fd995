# A passing error ended the client's thread, and close() then hung

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A full heap for 1.5 s, or one checked exception from a listener, ended the thread. Nothing was sent again, and `close()` never returned. An `Error` from a listener left the thread alive without a timer.

## Cause

The loop caught errors only around single tasks, and not checked exceptions. A task that was cut short left the sender's timer unset. The time limit of `close()` was a timer on the same thread, so a slow name server or closed shared threads defeated it too.

## Fix

The loop catches everything around its whole turn. Before anything else runs, each of its clients restarts: it closes its connections, keeps its batches, flushes and deadline, and sets its timer anew. Listeners and clocks may throw anything. `close()` waits on the caller's thread, and closes the accounts itself at ten seconds. A loop that ends stops its clients.

A class whose initializer runs out of memory is unusable for good, so `build()` initializes all that the client needs later.

## Cost

After an error, all clients that share the thread connect again. `close()` waits 9.75 s for receipts, to leave the thread time to tell the listener.

## Test

`FullHeapTest`, and in `MagpieClientTest`: `aCallbackThatThrowsAnErrorOrACheckedExceptionStopsNothing`, `closingEndsWhileTheClientsThreadIsStuck` and `closingSharedThreadsSettlesTheirClientsAccounts`.

## Review

A reviewer had `FullHeapTest` note the class initializers that ran after `build()`, and it found five. A full heap at the first event, refusal or flush could thus have ended the client for good. They now run in `build()`, and the test demands it.
