# An upgrade was finalized beside a member that had just died

Status: fixed. An outside test of the operator's tools saw it once.

`POST /v1/upgrade/finalize` gave 200 just after a member was killed, where 409 is promised. Nothing was lost, but that member could no longer go back to the earlier release.

A member counted as up if it had an entry in the metadata, and that outlasts its process by six seconds or more. Now the very run that wrote the entry must answer within a second.

That costs one request to each member. One that the asked node cannot reach now counts as down.

`FinalizationTest.aMemberWhoseSessionHasOutlivedItIsDown` fails without the fix.
