# Three sentences in the documents were wrong

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`docs/guide/security.md` said that a token cannot be limited to a rate, and that open connections with large headers can fill the heap. `docs/guide/monitoring.md` said that `magpie_published_windows_total`
is the same on each node, but two nodes gave 9 and 1.

## Cause

The first two sentences were older than the limits that they denied. The counter begins at a node's first scrape, so only its increases agree, and those are what Prometheus uses.

## Fix

The sentences are corrected. No behaviour changed.

## Cost

None.

## Test

None, since only text changed.

## Review

Someone else read the change. No frozen promise covers the values of these counters, and every shipped alert and chart uses their increase, so the old sentence was a slip.
