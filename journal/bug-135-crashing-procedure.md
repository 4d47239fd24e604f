# B135: one request or timer crashes node after node

Model-labelled checks on real processes found it. A timer whose procedure panicked on a goroutine of its own caused 30 exits of 3 nodes in 30 s. A crash in a remote call caused 7 to 20 exits for one request.

## Cause

Go cannot intercept such a panic, or a stack overflow. The node took the knowledge of its cause with it, so each retry ran the procedure again.
The [first fix](crashing-requests.md) counted lost nodes in the clients. It missed timers, remote calls, load balancers and stock clients.

## Options

| option | verdict |
| --- | --- |
| Count lost nodes in the timer service and in calls too | Two more patches. A timer's count dies with its node, and a stock client stays unlimited. |
| Store each attempt of a timer before it runs | It doubles the commits of timers, covers no request, and blames every timer that was in flight. |
| Read the crash output at the restart | The restart takes 2 s, and the retry arrives within 10 ms. |
| A monitor process reports the crash before the node exits (chosen) | It needs nothing from a client. |

## Fix

Each call of an application's procedure sets profiler labels with its name and the hash of its input. Goroutines inherit them, and with `GODEBUG=tracebacklabels=1` the runtime prints them in a crash.
The crash output goes to a socket with the least buffer. The monitor stops reading after the labels, so the node blocks in its next writes with its connections open, until every node has the report or 2 s have passed.

The nodes then refuse that procedure with that input. The first fix rejected this option because one bad input would disable the procedure for everyone; the hash avoids that.
An input can differ between attempts, so two crashes with different inputs within 10 minutes refuse the procedure entirely. A refusal ends with the executable, not after a time, because a timer would then crash a node in each period.

The clients' count stays for exits without crash output: `os.Exit`, the kernel's out-of-memory killer, and nodes embedded with `node.Start`. It keeps its gaps there. A [later fix](bug-135-other-crashes.md) closes some of them.

## Results and cost

The request, the timer and the remote call now end one node each.
Each node has a second, idle process. A call of an application procedure has four more allocations, which took 0.6 to 2.2 µs on an overloaded machine. Freight's and the built-in procedures have no labels.
Two bad requests within 10 minutes disable a procedure until the operator acts.

## Tests

`TestCrashingProcedureIsRefused` in `test/deployment` fails without the refusal. The tests of `internal/server/quarantine` cover the rules of the list and the parser.
