# One wrong clock and one restart dated all later points tomorrow

**Found by** a model-labelled tester, on three sites. One clock was a day ahead for 8 s while another site restarted. Every later point was dated tomorrow, so `--at` refused every later moment, and retention deleted none of them.

**Cause.** With a bare majority of readings, one clock sets a bound of cluster time. The bound is true, but useless as a label, and the collector forced each label above the previous one for its binary search.

**Fix.** Three parts, because the same happens when all clocks are wrong, as on one machine.

- No point is taken while the bounds are further apart than a restore accepts. The changes wait in the shards, and `status` names the cause.
- A label is raised only by what a restore tolerates. After a larger step back, the point starts a new range of times, and later points name its number. A restore searches each range.
  It refuses a time that is in two of them or after the last point, because nothing says which clocks were right. The exact label of a point still selects it.
- Retention also needs the period to have passed on the collectors' monotonic clocks, which each point sums. By reading, a jump of all clocks by more than the period used to delete the whole backup but its last round.

**Rejected by reading.** To narrow the bounds from the previous reading would lose no point, but a paused virtual machine stops both of its clocks, and would then label a point too early.
To let later labels overrule earlier ones is wrong when the clocks go back by mistake: yesterday's time would restore today's state.

**Wrong guess.** That two matches are always ambiguous. The last point before a jump matches for 10 s more, which refused correct times after a short error. Such a match now yields to any other.

**Cost.** While a bare majority disagrees, the backup stalls, also with one wrong clock among two sites. Time without a running job no longer counts towards the retained period.
A segment's header, of the unreleased version 4, has the optional fields `clockStart` and `elapsedNs`.

**Tests.** `TestWrongClockInBareMajorityMislabelsNoPoint`, `TestCorrectedClocksOfAllSitesLoseNoOtherMoment`, `TestTimeIsSelectedAfterClocksWentBack` and `TestRetentionIgnoresWrongClocks`.
