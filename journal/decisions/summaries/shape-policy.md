# Which tree for which summary

Status: partly overturned. `kary:16` for counts, a chain for latency. Later: [A cluster](trees-on-a-cluster.md) gains far less from it.

## The problem

The project began with a rule of thumb: counter tables want a shallow balanced tree, and quantile summaries a
chain. Early measurements agreed in part. They left open *why*, what to do when a cluster forces several stages on
any tree, and how a merge can know how much error to spend. So the trees became data, and `magpie shapes` folds one
window through all of them. The figures here are from seed 1 at 30 million events; the commands are in
[error-bounds.md](../../../docs/design/error-bounds.md).

## Counts

| Tree | Depth | Widest interval: defaults | 256 keys, Zipf 0.8 | 25,000 equal merchants | Peak, MB | Fold, ms |
|---|--:|--:|--:|--:|--:|--:|
| `chain` | 255 | 0 | 1,226 | 1,677 | 0.8 | 270 |
| `heaviest-first` | 255 | 0 | 9,222 | 1,676 | 0.8 | 240 |
| `chain/16/chain` | 30 | 0 | 0 | 1,387 | 5.9 | 161 |
| `huffman` | 8 to 10 | 0 | 3,638 | 1,598 | 16.7 | 115 |
| `balanced` | 8 | 0 | 0 | 1,387 | 2.8 | 139 |
| **`kary:16`** | 2 | 0 | 0 | 1,356 | 6.9 | 75 |
| `flat` | 1 | 0 | 0 | 366 | 22.4 | 76 |

Flat is provably the best, but no node of a cluster holds all the shards. `kary:16` is flat within a group of 16, the
fastest, and keeps the fan-in bounded in a larger cluster.

**Wrong guess: error grows with depth.** The first comment on the policy said that each level adds n / keep to the
error. That is far too pessimistic: the worst case is the same for every tree. Depth does not even rank the trees. Huffman's, which
minimises depth by weight, loses to a chain of 255, and chains of chains at depth 30 are exact. What matters is
whether each node is a fair sample of the traffic. Both shapes that sort by weight tear the rows apart, and with them the
samples. They stay as settings, and the policy ignores weights.

A merge first kept 1,024 keys, as a shard does. On the reference load `heaviest-first` then had a width of 1,709 and
96 certain merchants. At 4,096 every tree is exact.

## Latency

GK tuples at the root, for 16 regions at spread 16:

| Tree | All slack in every merge | Slack shared by level | Peak with histogram, MB | Fold, ms |
|---|--:|--:|--:|--:|
| `chain` | 19,138 | 19,138 | 1.7 | 108 |
| `heaviest-first` | 19,479 | 19,479 | 1.7 | 89 |
| **`chain/16/chain`** | 76,808 | 38,705 | 11.3 | 77 |
| `huffman` | 145,382 | 50,866 | 30.1 | 69 |
| `balanced` | 155,226 | 53,669 | 6.2 | 67 |
| `kary:16` | 86,381 | 27,153 | 11.7 | 79 |
| `flat` | 12,629 | 12,629 | 62.4 | 185 |

**How to share the slack.** Early measurements used a rule for each shape: everything at once in a chain, a share
for each level in a binary tree, half and half in chains of chains. A plan that is only data needs one rule. Sharing by
height would give each step of a chain 1/255. The tree's Strahler number gives all three rules, and one for Huffman's
tree too, so the executor computes it and hands each merge its share. It also makes the comparison fair: a balanced tree is
2.8 times worse than a chain, not 8.1.

**Wrong guess: lopsided merges shrink best,** so heaviest-first should win. It is 2% worse than a plain chain at spread
16, and 5% better at spread 1, where one shard has a fifth of the events. The policy keeps the plain chain.

**What we give up.** In stages of 16, a flat merge in each stage gives 30% fewer tuples than chains, in the same time.
A stage holds its 16 inputs anyway, so the chain's small peak counts for little there. The difference is 40 KB at the root of
each window, and changes no guarantee. The default stays a chain, whose working memory does not grow with
the size of a group, and `--latency-tree flat` is the setting. If bytes between nodes ever matter, try that first.

Groups get half the slack, and nodes and the root a quarter each. That split was chosen, not tuned. It leaves none
for merging the roots of several windows; that would still be correct, but would shrink little.

## Order of arrival

A chain could merge shards as they arrive, so that a slow one joins last. Then the bytes would depend on timing, and
a fold that is run again after a crash could give other intervals. Not built: folds order their parts by shard. Groups
fold independently, so a slow one still holds up only the stages above it.

## What the checks found

- Jazzer ran 2.2 million inputs through a contribution's decoder, and 2,000 random windows were checked
  against exact answers. Neither found a fault.
- The first run of PIT left 15 of 339 mutants. Nine showed missing tests, among them two checks in the decoder; those tests
  exist now. The other six cannot change an answer: an envelope with an empty body is refused, 65,536 shards are refused,
  a shard set's hash code is 0, a two-level shape returns no node (nothing reads it), and a buffer grows sooner (two mutants).
- In two runs, some rows of `shapes` took five times as long as their neighbours, even in CPU time. It was the first touch of
  fresh heap after exact counting. With `-XX:+AlwaysPreTouch` they agree.
