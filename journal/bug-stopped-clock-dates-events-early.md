# Python and Node date events too early after some suspends

Status: open. Found by the author of those clients, with [the fix for other suspends](bug-suspend-dates-events-later.md).

- If the system's clock stands still during a suspend, events between the resume and the next greeting look as old as those before it.
- If that clock steps forward before the first greeting, the step looks like a suspend, and earlier events keep the wrong time.

Such events count in too early a window, or are redated if it has closed. In each case the client's two clocks read just as in another, where its choice is right. Python on Linux could tell the second apart by `CLOCK_BOOTTIME`. That was not tried.

It has no test.
