# A suspend dated the buffered events of Python and Node later

Status: fixed.

Found by the author of those clients, before their release.

## Cause

An event held only its monotonic time, and got the offset of the greeting that was current when its batch was cut. The monotonic clock stands still in a suspend, so the next greeting's offset is larger by that time.
Events from before the suspend then counted in a current window, and nothing called them redated.

## Fix

An event also holds the system's time. If a greeting shows that either offset has moved by over 100 ms, `ClusterClock.adopt` dates each buffered event by the former offset,
plus the step that the system's clock had made by its recording, but by no more than the new offset. A step without a suspend leaves the two offsets equal, and so changes nothing.

Two cases cannot be known, since the client's clocks read just as in another case. Both err to the early side, so that an event whose window has closed is counted as redated:

- If the system's clock stood still too, events between the resume and the next greeting look like those from before the suspend.
- Before the first greeting, a step forward of the system's clock looks like a suspend. Earlier events then keep the wrong clock's time, as in Java.

`CLOCK_BOOTTIME` would be simpler, but Node has no access to it, and Python only on Linux. To date each event by the last known offset would misdate all that follow a resume until a node answers.

The Java client reads the system's clock in `record`, and never had the fault.

## Test

`ClientRulesIT.bufferedEventsKeepTheirDatesThroughSuspends` runs all three clients. Without `adopt` it fails for Python and Node, and passes for Java. `aStepOfTheSystemsClockIsNotTakenForASuspend` guards the other side.
