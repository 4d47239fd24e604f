# A renewed hold survives an election

**Problem.** On 40 machines with no injected fault, 1,338 of 100,000 holds were lost ([failures at peak](failures-at-peak.md)). A coordinator's leader that stalls for 300 ms is replaced,
and its successor revoked the whole term, although the process and its roots were intact. Hosts that withhold processor time cause such stalls.

## Options

| option | result |
| --- | --- |
| The successor adopts the roots: they stay on their node and forward their commits | Not built. The successor must decide for roots that it cannot see, with a second path for commits, releases, rounds, skips and every request on a handle. |
| Followers wait 1 s before they replace a leader with holds | Not built. Fresh quotes would wait that second for a silent site. |
| The successor begins transactions of its own while the old term stays open | Not built. Revocations and releases have one term for each coordinator, so the returning owner could not revoke the successor's transactions. |
| **The successor begins nothing and returns the leadership** | Built as rule N8. One process still makes all decisions of a term, so the term is like one whose log has stalled. It needs one log record and no message. |

A handover needed nothing: it already waits for the interactive transactions, which `TestHandoverAbortsHold` now checks. Only a drain stops that wait, and then the roots end with their process.

## What the design had to add

- A new leader used to revoke in memory, because its empty entry proved that the old term was over. With a reservation that proof is gone, so the revocation counts only once it is applied.
- A leader that stepped down abandoned its calls, and relied on the revocation. In a suspension none may follow, so one-shot roots abort in two phases.
- The term is reserved at a renewal, whose answer waits for an entry anyway. Short sessions and one-shot transactions therefore write no record, and their coordinators fail over as before.
- A new transaction that met the interim leader waited 888 ms in the test. It now goes to another coordinator, in under 150 ms.

**A wrong guess.** The return seemed to need a message from the owner. The existing request for a handover already waits until its target has caught up.

## Evidence

The model has 6,114 states and no torn outcome, and each of its six clauses is necessary. A hold survived a pause of 1 s at all 22 phases of the timers, and is lost without the reservation.

The simulator had no failure in 190 ordinary seeds, or in 183 with more sessions and with pauses and partitions of 0.4 to 1.4 s, in which owners resumed 323 terms.

On real processes, `long-bookings` ran with five nodes and 3,000 holds, and two of the nodes were stopped for 0.9 s each. Both versions ran at once on four shared cores.

| seed | holds lost before | holds lost with N8 | p99 of bookings, before and with N8 |
| --- | --- | --- | --- |
| 1 | 1,162 | 0 | 1,025 and 1,001 ms |
| 2 | 1,100 | 0 | 1,000 and 927 ms |
| 3 | 1,087 | 0 | 914 and 967 ms |

With 5,000 holds beside `--uneven-machines 1`, neither version lost one in a run of 30 s, so those pauses do not reproduce the loss. The run on 40 machines was not repeated.

## Cost

If a coordinator with renewed transactions goes silent, its locks last 1 s longer, also those of one-shot transactions. Requests on its handles wait for that second. A process that has
ended costs one more log entry: in one pair of runs of `coordinator-crash` with 1,000 holds, the last lock was free in 0.65 s, against 0.45 s before. The cleanup bound is unchanged, because no round is sent in a suspension.

## Operations reserve the term too

Only `Renew` reserved the term, so a session that its own operations renewed did not survive a pause of 0.7 s. An operation now reserves it once the transaction is older than a third of the deadline.
Reserving at every operation was rejected by argument: each short session would delay its coordinator's failover by 1 s. The clients send their first `Renew` earlier than that, so their failovers are unchanged.
`TestSessionRenewedByOperationsSurvivesElection` was an expected failure, and now has a mutant.

A reset connection still aborted renewed holds, until [a later change](bug-151-reset-aborts-renewed-holds.md).
