# Relayed streams ignored the real round trip

## Found

By a model-labelled review. With the default configured round trip of 0, a real one of 180 ms changed the path at every frame of a sparse stream.

## Causes and fixes

[Late paths](late-paths.md) had already made the timeout follow the measured delay, while a path answers. These remained:

| cause | fix |
| --- | --- |
| A silent path reset the timeout to the configured round trip. | The last measured delay stays. |
| A frame was given up after 1.5 s, and a destination returned to its first path after 2 s. At 400 ms it never reached its last path. | Both times grow with the round trip, the first up to 5 s. |
| A source left a path that was 25 ms slower than another, also among delays of 800 ms. Each change repeated its frames: 592 copies of 400. | The margin is at least a quarter of the lowest delay: 400 copies. |
| At 64 MiB, the stream that was sending gave up its frames, and not the stalled one. | The largest gives them up. |

## Open

Recovery on links with little spare capacity still misses its target, as the known issue `overload-misses-targets` says. It was not worked on.

## Tests

`TestDistantSiteLosesFrames` and `TestLatePathsRepeatFrames` in internal/network/relay, and `TestStalledPeerEvictsOtherFrames` in retransmit, each with a mutant.
