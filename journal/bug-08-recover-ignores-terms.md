# `recover` ignored terms, and deleted the replica with the commits

## Found

By the model-labelled storage tester. After ordinary faults, `recover` chose a deposed leader's longer log over a later term. After a reported loss it chose a replica with 7 entries over the complete one with 58.

## Cause

The server never copied `LastTerm` into the status, except on replicas with a loss. The unit test filled the field itself, and the simulator had a selection of its own, so no test ran the conversion.

## Fix

Package `replicastatus` converts the status for the server and for the simulator, whose operator now calls `admin.PlanRecovery` and `admin.CheckRecovery`. A replica's position is the term of the last leader that served and the count of that leader's entries, over the whole log.
If a replica that is not the best has committed entries which its leader lacks, or a node of the previous release reports no term, the command refuses until `--from` names the source.

## Twins

The generation and the replicas are now read under one mutex. See also bug-16 and suspicion-12.

## Failed attempts and wrong guesses

The report's fix, a copy of Raft's last term, is the mutant `recovery-prefers-refusing-leader`: a leader that refuses service still logs entries, so the replicas with the loss have the later term.

## Cost

The status scans the entries that a replica has not applied. The operator API has five more fields.

## Tests

`TestRecoveryPrefersLongerLog` and `TestRecoveryPrefersRefusingLeader` in test/hazards, each with a mutant.
