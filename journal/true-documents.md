# Contradictions between documents

A model-labelled audit of 9e281f6 listed 13 pairs of statements that contradicted each other. The stronger one stays only where the code keeps it.
This was a reading of the code and of the bugs' entries. Nothing was measured.

| item | contradiction | evidence | resolution |
| --- | --- | --- | --- |
| X1 | The README gave the cleanup bound one exception, and the manual three. | `lazy` has no bound by design, and the fence clock omits a pause. | Weaker: the README names all. |
| X2 | The README had no conditions on durability and freshness. | A loss of two disks is [now reported before any answer](bug-14-late-evidence.md), but is still a loss. | Weaker: the README has the conditions on disks, and the maximum staleness. |
| X3 | Three sites for every record, against two voters during a replacement and one copy after a recovery. | A replacement [keeps three voters](bug-75-two-voters-during-replacement.md). A recovered group [serves from two copies](suspicion-05-recovered-group-has-one-copy.md), or from one if no other site answers. | Stronger for a replacement. The README names the exception of `recover`. |
| X4 | Spinning procedures cause no elections, against a failing test. | That test failed at 9e281f6. | That release's changelog now says that they can. [Testing](../docs/internals/testing.md) has the test's present result. |
| X5 | A timer is never early, or early by the difference between correct clocks. | `Readings.GetInterval`: a majority of the clocks, and so a correct one, has reached `Earliest`. | Stronger: both pages say that none fires before a correct clock has reached its time. |
| X6 | Clock error causes no wrong result, against an early expiry with two wrong sites. | The same function outvotes [any minority](bug-45-two-wrong-clocks.md). | Stronger for a minority. Operations now says that deadlines need a correct majority. |
| X7 | Damaged data is never served, against two exceptions. | A checksum covers only what was written, and `recover` may keep a damaged checkpoint's readable tables. | Weaker: the promise names both. |
| X8 | An error changes nothing, against recorded errors. | `Insertion.RecordError` commits its value and no other write. | The promise is about the request's writes, and names the record. |
| X9 | A rejection is final, but not that of a child or of 0.1.0. | `RecordError` records nothing in a subtransaction. | Weaker: the promise names both. |
| X10 | A page of booking changes has 3,000 or 10,000. | `maxPageChanges` is 3,000. | `freight.proto` is corrected. |
| X11 | After `id_expired` the first `Book` may still commit, or never does. | A floor never falls, so the first request is refused too. | Stronger: `freight.proto` is corrected. |
| X12 | Three definitions of a healthy cluster. | `summarizeNodes` counts clock doubt, cuts, data problems and missing voters. `isDegraded` exempts `overload`. | `admin.proto` and the page of commands have the whole definition, and the changelog the exemption. |
| X13 | Addresses change with a rolling restart, but not those of an added node. | The former [now holds](bug-97-address-change.md). `Cluster.setTopology` takes an added node's addresses from its committed change. | Weaker for added nodes: the page of configuration names them. |

The README's rows on crashes, skew and long bookings had only the best run, without its load. They now have the worse runs too. The page of performance called every run verified, although two were not.

`TestKnownIssuesMatchExpectedFailures` in `test/manual` keeps the README's known issues equal to the tests' expected failures.
