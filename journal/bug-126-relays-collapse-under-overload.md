# Overloaded relays collapsed

## Found

By model-labelled runs on 480 machines with bounded connections. `mix` at 20,000 bookings a second fell to 2% of that, although `plain` carried the rate. Fresh quotes were the suspect.

## Reproduction

In simulated time, a high cost for each byte makes the relays the bottleneck at a low rate. Unless stated, each figure below is from one run of seed 1:

```sh
go run ./internal/simulation/cmd/loadbench -sites 6 -machines 8 -cores 1 -kibibyte-cost 700us -proposal-interval 20ms \
  -records-per-site 1000 -timeout 3s -warm-up 3s -duration 7s -verify=false -rate 800
```

The counts, and the 377 below, are from shorter runs of 2 and 4 s.

| messages and elements for each offered booking | 400/s, healthy | 800/s, collapsing |
| --- | --- | --- |
| Calls and replies | 31 | 10 |
| Last-commit queries and answers | 35 | 76 |
| Outcomes, mostly closed timestamps | 121 | 48 |
| Route probes, credit probes, inquiries and their answers | 1 | 41 |

## Causes

- **No window covered a relay.** A pair of a coordinator and a shard has a few calls a second, so it needs about a second to measure a queue. The least credits of all pairs add up to seconds of the relays' work.
- **Most traffic needs no credit.** A refused quote had already started a round of queries to all coordinators, and a late answer was asked for again at three replicas every 150 ms. Closed timestamps did not depend on the load at all.
- Above 400 ms of queueing, every pair's probes started, and kept the queue long.

## Fix

An executor has one more window for each site behind relays, over the sum of its calls there. Its delay is that of the fastest call to at least two groups, so one overloaded shard does not limit its site.
Queries and closed timestamps for such a site are at least half that delay apart, and a query is repeated two delays later.

| goodput at the offered rate | 400/s | 500/s | 800/s | 2,400/s |
| --- | --- | --- | --- | --- |
| Before | 377 | 166 | 74 | 48, and 0 in the last 5 s |
| **After** | 392 | 506 | 618 | 602 |

On 12 sites of 10 machines at 350 µs a KiB, 1,000 offered gave 542 before and 984 after. 4,000 gave 86 and 1,442.

| 4 sites of 6 machines, 1 ms a KiB, 2,000 offered | goodput in seeds 1 to 4 |
| --- | --- |
| Before | 148 in seed 1 |
| Only the site's window | 191, 230, 274, 281 |
| Only rarer periodic messages | 292, 607, 383, 498 |
| **Both** | 589, 651, 662, 603 |

## What failed

- **The site's window alone** shrank to nothing, because the traffic without credit kept the queue long: 75 at 2,400 offered.
- **A window that treats all delay as congestion** was best where bytes are the cost: 718 at 2,400 offered. But with 500 µs a socket write it gave 231 of 400, where the old code gave 373.
  The delay there is that of the longer bundle intervals, which fewer calls do not shorten. Real machines are of that kind. A tolerance of 100 ms gave 365 of 400 and 434 of 900, and **180 ms** gave 377 and 541, against 495 before.
- **A tolerance that also keeps the burst** reacted too late to a step of the load: 502 at 200 ms and 292 at 350 ms. The burst now ends at the first delay.
- **One interval for all sites** gave a seventh more goodput, but one overloaded site would have delayed the quotes of all others.

## Cost

At 2,000 a second on 48 uneven machines without an overload, booking p50/p99 was 193/351 ms before and 194/353 ms without the tolerance. In an overload, quotes take up to 3 s, and some expire.

## Open

- Goodput dips to about half for 1 to 2 s after a step to several times the capacity, and later varies by as much over several seconds.
- **Closed timestamps still grow with coordinators times shards** while the relays keep up: 117 elements a booking on 48 machines at 400/s. One for each site, which its relay copies to the shards, needs another rule for the `From` of each stream. That is neither modelled nor built.
- A relay still forwards a frame whose caller has given up. It cannot read frames, so only the short queue bounds that work.

**The question for a run on many machines:** on 480 machines, does `mix` at 20,000 and 60,000 a second keep four fifths of its best goodput, and which kind of message then takes the relays' time?

## Tests

`TestOverloadedRelaysCollapse` in internal/simulation/loadbench and `TestSiteWindowRefusesOnlyIfSeveralGroupsAreLate` in internal/engine/admission, each with a mutant.
`TestClosedTimestampsDoNotGrowWithTheShards` was expected to fail until [a later change](closed-timestamps-for-each-site.md).

Once closed timestamps were sent for each site, the first test passed without the rarer periodic messages: 476 a second against 737. At eight times the capacity it is 198 against 627, so the test has that case too.
