# Tokens in the cluster, partners and the audit log

## Problem

In a model-labelled trial, one carrier's token cancelled another's booking and took its money, and no log named it. A token changed only when an operator copied
`clients.toml` to every node. The goals: a change reaches every node within 2 s, also at 3,000 nodes; no restore or forced recovery revives a revoked token; and the main job loses at most 2%.

## Where the tokens live

Only the third option was built. The others fell to the reasoning in their rows, not to measurements.

| option | why not, or why |
| --- | --- |
| A record that each node polls | 3,000 nodes every 500 ms are 6,000 reads a second at one shard, and that shard gets a link to every node. |
| A record, with a lease that travels down a tree | The only option that bounds the delay under any partition. But the loss of one shard's quorum then locks out every partner at 40 sites, and nobody can revoke during that outage. A forced recovery can also roll the record back. |
| A list at every node that only grows (chosen) | A revocation is a flag that wins every merge, so an old disk cannot undo it. The command sends its change to all nodes once, like `status`, and succeeds with a majority. Twice a second, each node also compares a digest with one of its at most 4 overlay neighbours. |

The price is that a node which reaches no informed node keeps accepting a revoked token. The command names such nodes. Two cases are closed separately:

- **A node that starts, or wakes from a pause,** would accept the token until its next comparison. Requests with a cluster token therefore wait until the node has finished a round that began in the last 2 s.
  The first draft required an answer in that round. That would have locked out all partners whenever a node's few neighbours were down, so a finished round counts, and a silent neighbour is replaced by a random node.
- **A forced recovery** may keep only nodes that missed a revocation. Each token has the generation in which it was issued, and a later generation suspends it. The first idea was to resume when a majority of the nodes answers.
  That is wrong: nodes that were wiped and refilled from the stale survivor count as a majority. Marking the nodes that had received each token from its issuer fixes that, but not old copies of disks. The rule now needs both a majority and a recovery that loses no commit.
  Otherwise an operator runs `token resume`.

A backup has no tokens, and a list belongs to one cluster instance, so a restore revives nothing. It costs a new token for each client.

## The caller

The attributes are appended to the principal, which already travels with a forwarded request. A call carries it only if it may run a procedure, so the operations that make up most of a booking do not grow.
Each executor decodes a principal once. The alternative, a lookup of the token by name at the called node, would fail open or block on a node that has not yet heard of the token.

## What a partner could still reach

Freight's procedures check the caller, because a check in the service would miss the Go client and composed transactions. Reading each interface found five leaks beyond the obvious ones:

| leak | fix |
| --- | --- |
| The generic `ReadFeed` returns the topic `freight` | The library filters each page for its caller. |
| A repeated idempotency key returns the recorded output, such as a booking | The key's hash covers the caller's attributes. |
| The cursor of a filtered listing contains the last record's name | A partner's listing of a voyage reads the index of its own accounts. |
| A tombstone has a status and no account | It gains 8 bytes of a digest of the account. |
| A repeat returns the current record, also after an amendment has moved it to another account | The repeat checks the current owner. |

A hidden holder is `(hidden)`, not empty, because existing clients read an empty `bookingId` as a free window.

## The audit log

Records in a shard would need a quorum, and the commands that matter most, such as `recover`, run without one. So each node appends to its own files and copies each entry to two other nodes.
Successful application requests are not logged: the change feed has their caller. Repeats are counted, and each kind of entry has its own files, so that a client cannot push a command out of the log with refusals.

## Cost

`benchmarks/tokens.sh BINARY 40 10000` ran `mix` on 40 node processes and 32 cores, four times in alternation. The parent of d2535f6a used a file token. That commit used a cluster token with an attribute,
an expiry, a list and a rate limit, and had the audit log. Every run was verified.

| | parent | with tokens and audit |
| --- | --- | --- |
| Goodput, a second | 9,715, 9,713, 9,712, 9,713 | 9,712, 9,712, 9,713, 9,713 |
| p99, ms | 167, 163, 163, 162 | 163, 163, 162, 162 |
| Node CPU for each booking, µs | 1,840, 1,664, 1,621, 1,611 | 1,714, 1,739, 1,627, 1,647 |
| Steal time, cores | 0.48, 0.05, 0.03, 0.02 | 0.09, 0.12, 0.03, 0.02 |
| Bytes between nodes, MB | 1,571 | 1,590 |

The medians of the CPU time differ by 2.3%, which is inside the parent's range and follows the steal time. The last two pairs, with equal steal time, differ by 0.4% and 2.2%. Bytes rise by 1.2%, for the caller in calls and in changes.
These runs compared each list with all four neighbours in every round. A round now asks one, which removes three quarters of that fixed cost; that was not timed. A partner's token, whose quotes need a second round for held windows, was not timed either.
