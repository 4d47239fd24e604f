# Each interim leader started a new wait for the owner

**Source.** A model-labelled review of the code. Repeated elections beside a silent or slow owner could keep its locks for ever under the lazy policy.

**Verdict.** Real, and the cause of [the endless elections of a slow owner](bug-145-slow-owner-causes-endless-elections.md), whose fix makes successive interim leaders share one wait.
`TestSlowOwnerIsAwaitedRepeatedly` requires under the lazy policy that the lock is free. The wait never decided an outcome, so no answer was wrong.

A replica keeps that wait in memory. One that restarts begins its own second, so each restart of a follower can add one.
