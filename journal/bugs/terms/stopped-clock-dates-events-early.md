# Python and Node date events too early after some suspends

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Found by the author of those clients, with [the fix for other suspends](../0.4/clients/suspend-dates-events-later.md).

- If the system's clock stands still during a suspend, events between the resume and the next greeting look as old as those before it.
- If that clock steps forward before the first greeting, the step looks like a suspend, and earlier events keep the wrong time.

Such events count in too early a window, or are redated if it has closed.

## Fix

A receipt states the cluster's time, but only a greeting corrected any date. An event now gets at least the offset that a receipt had proved by its recording.
In both cases the client also warns, at the next greeting, that events may be dated too early, and by how much. A suspend of under half a second gets no warning.

## What remains

No rule can date the other events rightly.

- Let both clocks stand still for a minute between two answers of the cluster. An event just before that and one just after it have the same readings, and true times a minute apart.
- A hypervisor pauses a machine for an hour, and an agent then sets its clock. Or the clock was an hour behind, and is set. Every clock of the guest reads alike, `CLOCK_BOOTTIME` too, but earlier events are an hour apart.

The client keeps the earlier date, since the result then counts the event in `redated_events` if that window has closed.

## Test

Three tests each in `test_clock.py` and `clock.test.js` failed before. `test_an_event_between_the_resume_and_that_receipt_is_dated_rightly` is expected to fail. No real machine was suspended.
