# One valid batch of colliding merchant names stopped a group's thread

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A batch of 50,000 merchants with one hash code kept a group's thread busy for most of a minute. The log moved to a standby, the batch followed it,
and results were partial. Any sender could do this, with or without a token (P37, P60, P63).

## Cause

When a group is short of memory, `WindowCharge.Growth.of` counts a batch's distinct merchants. It kept them in a `HashSet` of byte buffers.
A `HashSet` turns a crowded bucket into a tree only if it can order the keys, and it cannot order heap buffers. So each name was compared with all before it.

## Fix

The keys are strings now, which can be ordered. The other tables whose keys a sender or a reader chooses were read with the same question.

| Table | Finding |
|---|---|
| The registered regions | `Set.copyOf` probes linearly, so 4,096 colliding names cost 8 million comparisons for each batch that lists them. It is a `HashSet` now. |
| The batches that `magpie verify` has seen | Its keys could not be ordered. It is a sorted set now. |
| The exact counts of `magpie verify` | They used a public hash with linear probing. The hash now has a secret seed. |
| The counter tables | Their index has a secret seed already. The public hash only picks cells, where a collision costs no time. |
| `NameIndex`, `RegionName` | They look in one slot only. |
| Sessions, sources, fingerprints, tombstones and fair shares | Their keys can be ordered. |
| The JSON parsers | They keep no table of keys. |
| The cache of range answers | A bucket is searched one by one, but the whole cache holds under 8,400 answers, and only the thread for ranges uses it. |

No summary changed, so the same events give the same bytes as before.

## Cost

None was measured. The count is made only when memory is short.

## Test

`CollidingNamesTest` holds the count to three seconds of processor time. The three smaller changes have no test of their own.

## Review

Someone else read the hash tables of the server, the summaries and the protocol for keys that a sender chooses. Each has comparable keys, a secret hash or a small bound.
