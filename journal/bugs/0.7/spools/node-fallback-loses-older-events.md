# Busy Node workers without their process for the disk lost older events

Status: fixed.

**Found by** a second outside test of the spools. Sixteen workers could not start `magpie-spool`, and their handlers held the loop for 100 ms. A kill lost over 200 events that were older than three seconds, the oldest 6.1 s.

**Cause.** `survey` was one call, but awaited each stat and each knock in turn. In the application's own process that took about 48 turns of its loop, and writes waited behind it. The earlier test counted calls, not turns.

**Fix.** It makes all stats at once, and then all knocks.

**Cost.** For a moment it has a socket open for each worker. A lock that cannot be asked counts as held, as before.

**Test:** "a survey takes as many turns of the loop for sixteen workers as for one" in `disk.test.js`.
