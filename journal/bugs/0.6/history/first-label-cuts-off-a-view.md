# The first label could cost a new view its first windows

Status: fixed in 0.6, before its release. The cluster's first result with a label now reads the definitions first.

Seed 1646 of the simulation failed with `VIEWS_CATCH_UP`: a view that was confirmed before a result lacked that window. The answer stated the gap.

Where views begin is decided once: at the first label, or at the first window of a definition. The publisher looks for definitions once a second, and not in its first second.
A new publisher came to a label before it had looked, so views began there, and the earlier windows of the definition could never be stored.

That one result now waits for the voters, for at most 200 ms. If they do not answer in that time, it goes out, and such a gap is still possible.
Beginning some windows before every first label was the other way. But a new publisher cannot tell how many, and their events may have expired, which would leave a gap in the built-in view.

`ViewScenariosTest.aViewThatIsDefinedJustBeforeTheFirstLabelLosesNoWindow` failed with three of its four seeds before the fix.
