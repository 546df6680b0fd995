# `MagpieSequencesReused` misses a token's first refusals

Status: fixed. Found by an outside test of the alerts.

On a secured cluster, 50 batches got 409 within 4 s. The token's series first appeared with the value 50, so Prometheus saw no increase, and nothing fired, in 2 of 2 runs. Without tokens the alert fired.

`RefusalCounts` begins a series at zero only for callers without a token. A token's begins at its first refusal, anew after each restart.

The rule now counts the whole value of a token's series that was not there in the day before. To begin each token's series at zero would have taken one series for each token, reason and node.
The price is that a new Prometheus alerts for ten minutes on refusals from before its start.

`PrometheusIT.theFirstReusedSequencesOfATokenRaiseTheAlert` failed before.
