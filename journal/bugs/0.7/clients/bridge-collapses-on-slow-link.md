# Over a slow link, a Kafka bridge with a backlog filled the link with retries

Status: fixed in 0.7. It limits the bytes that are under way.

An outside test of the connectors gave 128 partitions a backlog, and the bridge a link of 10 Mbit/s. It sent 234 MB in 194 s, and settled 21,136 of 640,000 records.

## Cause

Every partition uploaded 850 KB at once. Each got so little of the link that its try timed out, and it uploaded again beside the first copy.

## Fix

`UploadRoom` lets 1 MB be under way at first. The room grows with each answer that takes at most half a second longer than that of a batch alone, and halves with each slower one. Batches of up to 16 KB never wait.
A fixed room was not built: one that suits this link would cap a fast one.

The first fix halved the room at any answer that took over a second. An outside test of it delayed all answers by 1.05 s, and the bridge fell from 20,000 records a second to 4,000.

## Cost

A backlog begins one batch at a time, and the room doubles with each round. While a group has no owner, its slow answers shrink the room for other partitions' large batches too.

## Tests

`UploadRoomTest`.
