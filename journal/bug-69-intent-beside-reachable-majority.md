# An intent outlasted the cleanup bound beside a reachable majority

**Found by** the model-labelled history tester. A site kept only the links to its two followers. The intent of a booking that it had aborted stayed at a far
shard for all 15 s observed.

**Cause.** An abort is not logged, so a follower can end an intent only with a closed timestamp above its release time, and only an inquiry at the leader logged
the entry that advances it. The detour tried the same four third nodes for ever. Two twins: the leader's unasked prompts counted as answers, so behind a link
that was cut in one direction the shard never asked the followers; and an inquiry with a question logged no entry.

**Fix.** A follower forwards an inquiry without its questions and with the shard term 0, which every release ignores as a route, so the wire is unchanged. Only
a later closed timestamp counts as an answer. Every inquiry at an idle leader logs an entry. A detour tries all connected nodes, those that share a group with
the peer first. Relaying the leader's whole answer through the follower was considered and not built: the detour already carries it, and the bound needs only
the entry.

**Tests.** `TestFollowerKeepsInquiry` and `TestPromptCountsAsAnswer` fail at 9e281f6. The first version of `TestDetourTriesOnlyNearestNodes` required a commit
across the cut and passed without the fix, so it now requires the detour itself. The entry for an inquiry with questions has no test of its own.

**Cost.** An otherwise idle coordinator logs up to 20 entries a second for each shard that asks about a lock holder.
