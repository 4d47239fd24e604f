# A manual for newcomers: groups of pages, and guides of half the size

## Problem

A model-labelled review found 92,000 words on 41 pages in one directory, no glossary, and half of the bytes in table rows whose cells had no
subject. The guides repeated the Go doc (9,500 words for the root package) and the proto files (5,400), and mixed the rules for a user with
implementation details and with measurements of earlier commits. The changelog named two removed configuration keys only in a table of breaks,
so a user who followed its numbered steps had nodes that refused to start.

## Options

| Option | Result |
| --- | --- |
| Compress the sentences further | Not tried. Compression had caused the problem. |
| Move the details to further reference pages | Not tried. It removes no word, and keeps a second copy of the Go doc. |
| **Keep the rules in the guides, and each option beside its declaration** | Chosen. The figures follow. |

The pages are grouped by reader: start, concepts, guides, operations, reference and internals. This entry covers the following ones, counted by `wc -w`.

| Pages | Before | After |
| --- | --- | --- |
| README | 762 | 746 |
| Changelog | 4,592 | 2,859 |
| Index and glossary | 0 | 893 |
| Installation and tutorial | 1,475 | 1,463 |
| Architecture | 1,822 | 808 |
| Go library | 5,201 | 2,271 |
| Freight | 4,926 | 1,998 |
| Seven other guides | 7,150 | 3,609 |
| Promises | 3,474 | 1,374 |
| Limits | 2,596 | 1,634 |
| Errors | 1,374 | 982 |
| Transaction service | 1,880 | 1,116 |
| Known issues | 624 | 527 |
| **All** | **35,876** | **20,280** |

## Where the text went

| Text | Now in |
| --- | --- |
| Tables of methods, options and fields | The Go doc, the proto files and the TypeScript declarations, which already had nearly all of them |
| Cases of encodings, of `Required` and of `CallFirst` | The doc comments of those functions |
| Executors, batching and lock slots | `doc.go` of `internal/engine` and `internal/engine/shard` |
| Freight's rounds | `freight/doc.go` |
| The checker's method, and the kinds of faults | `doc.go` of `internal/verify` and `internal/bench/faults` |
| Fault runs and feed speeds of earlier commits | [Independent check](independent-check.md), [change feed](change-feed.md) |
| Assumptions about Raft and Pebble | [An entry of their own](library-assumptions.md) |

Some details now stand only in the code: the client's thresholds for leaving a node, the pacing of timer retries, the throttling of procedures
that spin, and the rarer refusals of `load`, whose messages name their cause.

## What did not shrink

- The tutorial is mostly code that a test runs, and the known issues are one paragraph for each expected failure.
- The limits and the error codes are lists of facts. Grouping the limits by their error removed a column, and no limit.
- The changelog keeps the steps of all releases, because a user who skips a release needs them. It lost the fixes.

## Checks

- A script listed every identifier in the new pages that no source file has, and every one that the rewrite had dropped. The first list had only
  removed names, external names and other spellings. The second showed that the TypeScript guide named no operation any more, which was put back.
- Wrong guess: that a limit's row could be shortened without its source. "55% and 70%" beside two errors was read as one error for each number.
  In fact 55% refuses new interactive transactions, and 70% all new ones.
- In a fresh clone, the README's first command started 40 sites on two busy cores in 90 s, including the build, and its booking committed. The tutorial
  gave the printed outputs from its text alone. Both ran with other ports.
- A cluster of 412e638 with four nodes, TLS, `relays` and both interval keys was upgraded by the changelog's steps, without load. It kept its booking
  and its feed. Without step 5 a node refused to start and named the key, and afterwards the old binary refused the directory.
