# Files from before a client's first greeting go to any cluster

Status: open. No complete fix is possible without the client's `cluster`, but narrower ones are left to try. Those who wrote [the locks](../../decisions/clients/spool-ownership.md) found it by reading.

A client that names no cluster, and has not reached one, writes its files under no id. The next client of that source and user sends them, also if it belongs to another cluster. They count once, but in the wrong cluster. No file that was ever sent is affected.

## Why no fix is possible

Take two runs. In both a client spools for an address at which nothing answers, and a later one is given another address. In the first run the address was wrong, or its cluster has moved, and the later client must send the files: the guide has promised that since 0.6.0. In the second the address is that of another cluster, which is down, and it must not.
The disk, the settings and all messages are the same in both. Only the user knows which run it is, and `cluster` is the way to say so.

## What would narrow it

Neither was built.

| Option | What it costs |
|---|---|
| Put hashes of the addresses into the folder's name, and leave the files of other addresses alone | It fixes the second run and breaks the first, which needs only a typing error, and no shared folder. |
| Keep in the spool which cluster has greeted at which address | It helps once each cluster has been reached from that host. Every healthy client would then leave a file, which a command that runs as root must not do in a service's folder. |

## A second opinion

A reviewer who did not write the changes tried to break the argument by reading, and could not. The later client could ask the earlier address who is there. That helps if the other cluster is back by then, but it can stay down for longer than the first run may wait. So no client can pass both tests.

But that shows only that two promises conflict, and not that the wrong count must stay. With the first option above, the first run loses nothing: its files wait until someone hands the folder over, as the guide already describes for another cluster. A client could also refuse a spool without a `cluster`. The one costs availability and still fails if two clusters use one address in turn, and the other breaks existing settings. To keep the wrong count is thus a choice between costs, and neither way has been tried.

## Tests

`SpoolRulesIT.whatWasSpooledForAWrongAddressIsSentOnceThatIsCorrected` is the first run, in all three languages. `whatWasSpooledForAClusterThatNeverGreetedGoesToNoOther` is the second, and is expected to fail.
