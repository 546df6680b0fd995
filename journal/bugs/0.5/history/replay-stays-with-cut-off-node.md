# `replay` failed at a cut-off node, although a good one was named

Status: fixed. A tester saw it in passing.

The command chose its node by asking for the status, which a cut-off node still gives, and then kept to it, since printed rows cannot be taken back.

It now turns to the next node for any group of which it has printed nothing. A group that breaks off midway still ends it with status 1. It costs nothing.

`ReplayCommandTest.itTurnsToAnotherNodeIfOneGivesItsStatusButNoEvents` failed before.
