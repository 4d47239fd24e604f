# Tests of real nodes in virtual time

## Problem

At 412e638, `go test ./...` took 15 minutes on four cores, and `.ci/run` 30 minutes on 32. Tests of real nodes waited
for timers. A stall of 300 ms causes an election, so CI ran some of them again, one at a time, with the default timers.

## Decision

Run the nodes under `testing/synctest`, on an in-memory network with bounded buffers.

| option | result |
| --- | --- |
| Select the network with a build tag | Not built: a plain `go test` would omit those tests. |
| Pass a network through every configuration | Not built: it adds a test-only field to the public API of nodes and clients. |
| Detect the bubble, after a fixture has enabled detection | Chosen. Production pays one atomic load for each check. It relies on `time.Now` omitting the monotonic reading in a bubble. |

## What failed

- **Parallel bubbles.** The tests passed in one process each, but together they died with "send on synctest channel from
  outside bubble": Pebble's table writer keeps channels in a `sync.Pool`. Bubbles now run one at a time, and two garbage
  collections empty the pools between them. One process for each test would restore parallelism, but lose coverage and debuggers.
- **Four retention tests hung.** A retention run held a `sync.Once` across a request, and a `sync.Mutex` across `OnProgress`.
  That is correct in real time, but a goroutine that waits for either stops the clock. Both waits now use channels.
- **`TestBackupAndRestore` hung in two of three runs of `.ci/run`.** `scan.VisitPages` held a `sync.Mutex` while its
  callback wrote to a full connection. It hangs only if a second shard's page arrives in that instant. It now uses a semaphore.
- **A segmentation fault under `-race`.** In Go 1.26.8, a goroutine that selects on an already expired timer runs that timer
  itself, with a race context that the whole bubble shares (`timer.unlockAndRun`). The first dials of starting nodes did so
  concurrently. They now create no timer. Any other code that waits for expired timers concurrently can meet the same fault.
- **Subtests.** Package testing forbids `t.Run` in a bubble. Cases that share a cluster became steps of one test, so
  `-run` cannot select one, and a fatal failure ends the later ones.

## Figures

Single runs on four cores of a shared host.

| run | time |
| --- | --- |
| 42 tests of the library, one process each, four at once | 23 s in sum, 19 CPU-seconds |
| 139 tests in virtual time, four packages at once | library 71 s, `freight` 46 s, two examples 2.5 s |

`.ci/run` took 20 minutes on 32 shared cores, in a run with failing tests: 22 s to build, 314 s in deterministic and
virtual time, 232 s for the mutants, 199 s in real time, 323 s with the race detector and 108 s in the strict mode.
The aim was 12 minutes. `go test ./...` has not been timed again.

`test/cluster`, `test/deployment`, `test/limits`, `internal/bench`
and `freight`'s parallel cases on a shared cluster still run in real time.

With the race run in virtual time split over three processes, a later run beside other work took 21 minutes, of which one hung test took five.

## The tests of stored formats

On a machine that was 2.6 times slower than ours, eleven tests of `test/format` failed with the race detector, with timeouts of two minutes. They ran up to 36 nodes in one
process. With 32 threads on two busy cores we got the same kind of failure, so we took it for starvation; the failed run left no stack dump that would exclude a deadlock.
The tests now run in virtual time, with the same assertions and timers, in 40 s on two busy cores. One fixture also opens in real time, without the race detector,
because virtual time has no sockets and no asynchronous writes.
