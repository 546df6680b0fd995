# `MagpieSequencesReused` misses a token's first refusals

Status: open. Found by an outside test of the alerts.

On a secured cluster, 50 batches got 409 within 4 s. The token's series first appeared with the value 50, so Prometheus saw no increase, and nothing fired, in 2 of 2 runs. Without tokens the alert fired.

`RefusalCounts` begins a series at zero only for callers without a token. A token's begins at its first refusal, anew after each restart.

No fix was tried. The rule could count a new series too, or the node could begin each token's at zero.

`PrometheusIT.theFirstReusedSequencesOfATokenRaiseTheAlert` is expected to fail. Its series is written as a node gives it today, so a fix in the node needs another test.
