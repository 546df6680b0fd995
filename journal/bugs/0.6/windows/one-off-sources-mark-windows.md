# Sources that were heard only once marked a healthy cluster's windows

Status: fixed in 0.6. No source is expected to go on sending, so its silence marks nothing without a fault.

An outside review of 0.5.0 sent 1,000 spans a second, each with a new `service.instance.id`. Of 30 complete windows, 12 and 22 were marked.

Each source was expected to send its one event in every window, so thousands were always behind, and any moment of doubt made them owe over 1%. Which doubt it was had not been traced, and we did not trace it either.

With [the new rule](../../../decisions/windows/cut-short-from-facts.md), one run of the same script marked none of 48 windows. It ran with `otlp.grace` at 0, so that it had the grace of the original.
`RosterTest.sourcesThatAreHeardOnceAreAffirmedWithoutAFaultAndStayWithinTheBudget` covers the roster's part.
