# A 502 or 504 from a proxy ended the Kafka bridge

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading.

## Cause

Only 421, 429 and 503 counted as passing. The bridge took any other status for a final refusal.

## Fix

`NodeApi` reports 408, 500, 502 and 504 as no answer, so the bridge and the commands try again or turn to another node.

## Cost

A proxy that always gives one of these makes the bridge wait and warn, where it used to exit.

## Test

`ClusterApiTest.aProxyThatGotNoAnswerCountsAsNoAnswer`.

## Review

A reviewer only read the fix, and found no way round it.
