# A new consumer group must be told what to do with a topic's history

Status: in force. Without `--since`, a group that has no offsets refuses a topic whose records are over a minute old, and `--since now` promises what Kafka's `latest` does.

## The problem

An event that misses its window counts in the oldest open one. So in 0.5.0, a first start without `--since` poured a topic's whole history into the present. An outside review found this by reading.

| Option | Result |
|---|---|
| Make `now` the default | A start that used to count every record would skip some without a word. |
| Require the option at every first start | It also breaks starts on an empty or new topic, where nothing can go wrong. |
| Require it if the topic has a history | Chosen. It costs three requests to Kafka at a group's first start. |

A topic has no history if each partition is empty, or its first record is dated within a minute of the bridge's clock. Up to a minute of records can thus still be redated, as after a restart of the bridge.
A history whose first record happens to carry the present time passes too. `--since earliest` asks for the old behaviour.

## What `--since now` promises

Every record from the offset that the bridge logs counts. [No bridge can do more](../../bugs/terms/bridge-since-now-gap.md): unless a topic has `LogAppendTime`, Kafka keeps no time of writing, so an oddly dated record just after the start looks like one just before it.
The bridge still takes the rightly dated records below that offset, since a script that starts a bridge and then produces relies on it.
