# Securing six ports

Status: partly overturned. One TLS hook for all of Netty's, and tokens in a file. Later: Sessions now have [limits for each source and each token](../ingest/session-memory.md).

A node listens on six ports. Two are ours, one is BookKeeper's and three are ZooKeeper's. All had to
turn strangers away, and a takeover had to stay as quick as it was.

## One hook instead of each library's TLS

| Option | Why not, or why |
|---|---|
| BookKeeper's own TLS | A connection starts in the clear and asks to upgrade, so a stranger reaches the frame decoder, which buffers megabytes. |
| ZooKeeper's own, for its clients | A second configuration, with its own defaults, to keep in step. |
| A TLS proxy before plain loopback ports | Those ports stay open to every user of the machine. |
| Netty's `ChannelInitializerExtension` | Chosen. It sees every channel of the process, so the peer links, the bookie, its client and ZooKeeper's client port get the same TLS from the first byte. The log's code did not change. |

These were weighed by reading; only the last was built. Its best property is its default: a Netty port
that is added later is closed until someone opens it. Its danger is that Netty looks for extensions once,
and only logs their failures. So a secured node refuses to start if the hook was not loaded, and the work
is done in a channel initializer, whose failure closes the channel. The price is static state: one
node to a process.

The quorum and election ports use blocking sockets, so there ZooKeeper's TLS is given our keys. Its code
showed two traps. It shakes hands on the one thread that accepts votes, so a stranger who drips bytes
could stop elections. And closing a JDK TLS socket waits for its writer, who may be waiting for a paused
peer. `VoterTls` shakes hands first, on other threads, and closes without lingering.

From stopping the leading voter to the next write through another node, on a busy machine:

| | Plain | Secured |
|---|---|---|
| Paused | 0.74, 0.74, 0.80, 0.87 s | 0.78, 0.82, 0.90, 0.92 s |
| Killed | 0.28, 0.41, 0.43 s | 0.48, 0.52, 0.69 s |

Between nodes, names are not checked. Any node may read and write any log, so telling one from another
would protect nothing, and would break when a machine changes its address.

## Tokens in a file

Tokens in ZooKeeper would spread by themselves. But `give-up` and `status` are needed most when there is
no quorum, and a node that has just started would then know no token. Signed tokens need no list, but
cannot be revoked without one. A file is also what secret managers deliver.

The scope follows from the method, and the few public routes say so. A route whose author never thought of
tokens is therefore closed. The check comes before the body, or strangers could fill the room for bodies.

I first also took the token as a Basic password, so that a browser would ask for it. The dashboard got
its own form, and a browser sends such a password with requests that other pages make, so it went.

## Strangers

A limit on connections is itself a way in: fill it with idle ones. So connections wait in a `Lobby` until they
have shown a token or a certificate, and when that is full the oldest goes.

## Handshakes and cost

When one of five nodes dies, 1,200 clients connect anew. Resumption is on (`openssl s_client` reports
`Reused`), but is little help then, because a ticket is good only at the node that gave it. Sharing ticket
keys was not worth weakening forward secrecy. So the full handshake has to be cheap: ECDSA P-256,
one certificate in the chain, and BoringSSL, which the libraries already brought along. One node of
`SecurityIT` runs on the JDK's engine, which is the fallback; its cost was not measured.

Five nodes and 6,000 clients on a 32-core machine that ran nothing else, plain and secured in turn:

```sh
./magpie bench [--secure] --nodes 5 --window 5s --warmup 15s --duration 15s
./magpie bench [--secure] --nodes 5 --window 5s --warmup 10s --duration 15s --rate 1M --mode kill
```

| | Plain | Secured |
|---|---|---|
| Nodes' CPU s per million | 2.97, 2.18, 2.44 | 2.86, 2.81, 3.08 |
| Clients' sending threads | 0.87, 0.61, 0.70 | 0.92, 0.93, 0.98 |
| Median freshness, ms | 658, 607, 614 | 632, 628, 655 |
| Ack p99, ms | 345, 34, 36 | 47, 46, 53 |
| Largest node, MB | 1,790, 940, 925 | 974, 1,162, 1,145 |
| Freshness after a kill, ms | 1,367, 1,716, 1,562, 1,972, 1,525, 2,075 | 1,937, 1,721, 1,695 |
| Slowest ack in a kill run, ms | 1,345, 1,053, 1,057 | 1,263, 1,194, 1,082 |

The first plain run was disturbed by another tenant of the host. By the medians TLS adds 17% to the nodes' CPU,
and against the two quiet runs about a quarter; three short runs cannot say more. Every answer was right, and
no event was redated.

The secured runs had time for only one kill each, because the restarted node was not ready before the last
window. That first kill, of the same node, took 1.70 to 1.94 s against 1.37 to 1.56 s. So a takeover seems
to cost about 0.2 s more, though the kills fell at different moments. A start is slower too: on a busy
machine, reading the keys and loading the engine took 0.6 s before the first port opened.

## Checks

`./magpie torture --secure` passed every promise twice, with 34 faults each: on three nodes (seed
1447719837, 12.3 million events) and on four (seed 275767066, 11.5 million).

To see that `SecurityIT` can fail, I made the caller's certificate optional, once on Netty's ports and once
on ZooKeeper's quorum and election ports. It failed both times.

## Under attack

A review then attacked three secured nodes on loopback, each with a heap of 1 GB. Nothing got past a
token or a certificate. What gave way were the limits: they counted bytes on the wire, not what those cost.

| Who | Did | Before | Now |
|---|---|---|---|
| Anyone | Sent 16 KiB of tiny headers, and never ended them | Each took a hundred bytes. The node ran out of memory after 1,792 connections, in 11 s | 64 headers and 8 KiB. It outlives 8,000 such connections |
| Anyone | Asked for the dashboard's files, and never read | Filled the room for unread answers, so that real readers were cut off | Strangers have room of their own |
| A reader | Stalled 64 replays of events with one long name | Each made all of a step's columns into batches, thirty times as large. Out of memory | Batches are made a few at a time; fewer replays on a small heap |
| A reader or a sender | Took every connection | Nobody else got in | A scope gets three quarters |
| A sender | Sent 400 gzipped exports of 16 KB | The next export waited 23 s, in the queue that readers use too. Hanging up made room for more | 4 s. Parsing has its own threads, and a queue bounded in length and time |
| A sender | Exported while one log was slow | One waiting batch kept the whole export in memory, uncounted | Only that batch stays |
| A web page | Pointed its name at a plain node on loopback | It was the same site, and could give a node up | `Host` must be local |

Four more needed only a slip by the operator:

- Under `umask 077`, `token revoke` wrote a file that only its caller could read. A node under another user
  would warn, and keep the revoked token.
- `api_certificate` could come from `ca`. Nodes do not check names, so any server of that authority could pose as one.
- `setup` took the authority's files for those of a host called `ca`, and would have shipped the key.
- `install.sh --no-systemd` let the caller's group read the node's key.

Each has a test. My first one for unread answers passed on the old code, because its reader was too quick
ever to need room.

What held: tricks with paths and methods; a ticket from the client port shown to the inner ports; a node
with the wrong name, which never saw the client's token; tokens in logs; `listen = "0.0.0.0"` without
`[security]`.

Two holes stay open, and both need a token. A connection with the largest head and a small body begun
takes 45 KB, where the limit reckons with 32, so about 20,000 would fill 1 GB. And a sender can fill a
log's sessions, which are kept as long as the events. The cure for both is a quota for each token.

## What it cost on two cores

Medians of three runs in turn, with their ranges, at `644caa0`. Three nodes and the load shared two cores, so fixed
costs weigh heavily. [The journal](security.md) has early runs at 3 million events a second, where TLS
took a larger share, and with kills.

    ./magpie bench [--secure] --rate 100k --sources 200 --window 5s --warmup 30s --duration 20s

| | Plain | Secured |
|---|---|---|
| Nodes' CPU seconds for a million events | 13.1 (12.8 to 14.1) | 14.3 (13.0 to 15.5) |
| Clients' sending threads, the same | 0.63 (0.59 to 0.78) | 0.72 (0.67 to 0.80) |
| From a window's end to its result | 943 ms (941 to 953) | 961 ms (865 to 1,007) |

## The tests at every port

`SecurityIT` asks the kernel for every port on which a secured cluster listens. Each must turn away
`curl` or `openssl s_client` with no credentials, and with those of another cluster. Then, under load,
every port gets noise, also from the holder of a node's key, and a crowd of slow senders, while a node
is killed. Every receipt is then checked. `SecuredApiTest` covers scopes, revocation, compression bombs
and readers that never read.
