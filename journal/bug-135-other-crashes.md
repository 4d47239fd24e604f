# B135: crashes that the monitor did not report

The [first fix](bug-135-crashing-procedure.md) left four cases, which a model-labelled review listed. In each, a timer or a retry ended one node after another.

## An index function

It had no labels. It now gets those of a procedure, with the hash of the record as the input, and a refusal is a panic that the index already contains. A change of the record ends the failure.
A label for the whole index would cost nothing for each record, but one bad record would then mark every later one as failed. The cost is 0.9 µs and 7 allocations for each call, as for a procedure, except for freight's indexes.

## A node from `node.Start`

It started no monitor, because a process has one crash output, and that seemed to be the program's. One monitor now serves all nodes of a process. Go cannot tell whether a program has set the output,
so an earlier `debug.SetCrashOutput` is replaced, and a later one wins. A library in another program's executable gets no monitor.

## A lack of memory

The kernel's kill looks like an operator's, so no kill may blame a call. The node instead panics with the labels of the call just before the kill, which the monitor reports like any crash.
Heap profiles have no labels, so the node joins two profiles: the outermost application function of a labelled goroutine must have allocated most of the live heap, and the process must have grown by a quarter
of its limit during that call. If two calls qualify, it blames neither. A stack's default bound of 1 GB was above many limits, so a recursion was killed before it overflowed; the bound is now a quarter of the limit.

The first version charged a function's memory to its only running *input*. A model-labelled check showed that 26 ordinary calls with equal inputs then crashed a node, and were refused for good.
One long call beside short ones that fill a cache had the same fault. Each call now has a number, and runs below one of eight functions that the number selects, so the heap profile spreads the memory of many calls over eight stacks.
Memory that a call allocates on another goroutine has no such frame, and blames nobody.

With a threshold of 537 MB, these were the resident bytes at the panic, on a busy machine:

| the call fills | MB |
| --- | --- |
| pieces of 1 MiB, a map, or one slice of 1.5 GB | 537 to 541 |
| a slice that grows by `append` | 555 to 769 |

The margin to the kill is 11%, so the last case can come too late. Its copies cannot be preempted, and the goroutine profile stops the world. A search for the suspect from half of the threshold did not help:
it gave 554 to 1,447 MB, and was removed. The threshold came from `GOMEMLIMIT`; no cgroup has killed a node in these runs. An embedded node has no such check, because the memory is the program's.

## `os.Exit` stays open

| option | verdict |
| --- | --- |
| The runtime's exit hook | The linker refuses the reference to `internal/runtime/exithook.Add`. |
| A table of running calls in shared memory, which the monitor reads after an exit | It does not show which call has exited. The other requests retry together with the bad one, so they would also be in flight at the second exit, and be refused. |
| A seccomp filter that turns the exit into a signal | Child processes inherit it, and it cannot be removed for an intended exit. |

## Tests

`TestCrashingIndexFunctionIsRefused`, the cases `embedded` and `memory` of `TestCrashingProcedureIsRefused`, and `TestOnlyTheOneCallThatHasTakenTheMemoryIsBlamed`.
`TestKilledNodesBlameNoRunningProcedure` guards the innocent. `TestProcedureThatExitsIsRefused` is expected to fail.
