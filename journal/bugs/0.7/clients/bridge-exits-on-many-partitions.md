# A Kafka bridge with 2,400 partitions exited at each start

Status: fixed in 0.7. It splits its commits.

An outside test of the connectors started one bridge on such a topic. It exited within seconds, with the broker's "unexpected error", and saved nothing.

## Cause

The marks of all partitions went into one commit, which a broker writes as one batch of at most 1 MB.

## Fix

`Commits.split` ends a commit at 256 KB. Partitions are independent, so nothing rested on one request.

## Cost

More requests, for a bridge with over about 500 partitions.

## Tests

`CommitsTest`.
