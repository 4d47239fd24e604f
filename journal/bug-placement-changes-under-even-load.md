# Placement changed under an even load

## Found

In model-labelled [runs on 480 machines](runs-on-480-machines.md#third-set-of-machines). In five minutes, half of the machines logged 208 changes of relays, 57 moved replicas and 7 splits. Moves still started 45 s after the load.

## Causes

1. **A relay was replaced once it had been slow for 2 s.** That was the reason for 98 of the 134 changes whose log lines we have, and 26 others undid such a change. Every loaded virtual machine is slow for some seconds.
   The successor looks better only because it is not yet a relay, and it must open about 75 connections. One site replaced the same relay four times in 90 s.
2. **The balancer's threshold of 70% lay inside the ordinary spread.** Over 30 s of an even 60,000 bookings a second, the machines of two cores were 49, 60 and 74% busy at the 10th, 50th and 90th percentile, and none exceeded 88%.
   So nearly every site had a source above 70% and a target 15 points lower. On such a source a shard counts with 2.5 times its executor's time, so one that used 16% of a core was split for good.
3. **The mean of 30 s outlasts the load.**

## Fixes

- A relay whose paths are only slow is replaced after 20 s. The sources leave those paths after 100 ms anyway. Silent paths still take 2 s, and a site still gets another relay after 5 s if most are strained.
- A machine that is less than 90% busy gives work only to one that is 50 points less busy, such as a new one. A saturated machine, a busy executor and a shard that itself uses 40% of a core act as before.
- A node whose last survey has under two thirds of its mean load is no source.

| option, judged on the recorded utilizations | result |
| --- | --- |
| The target must keep twice the source's idle share | A source at 78% still finds a target, so about half of the moves remain. |
| Compare the source with the site's mean | A new machine beside eleven busy ones would get nothing. |
| Double the interval between a site's changes of relays | The first three changes remain, of about five. |

## Result

In [one pair of runs](runs-on-480-machines.md#fourth-set-of-machines) on the same 480 machines, changes of relays fell from 109 to 15, moves from 44 to 12 and splits from 8 to 4. The p99 of bookings fell from 1,328 to 543 ms.
The three fixes were not measured apart.

## Cost

A site with machines at 80% and 35% stays so. A relay on a bad machine is bypassed for 18 s longer, during which the others carry its share. Leaders still leave a slow machine within a second, because a booking waits for them.

## Tests

`TestSlowRelayIsReplacedOnlyIfItStaysSlow` in internal/network/relay lost all three relays before the fix. In internal/builtin/balancing, `TestEndedLoadStartsNoOperation` and the three cases "ordinary spread" of `TestSelectOperation` failed.
