# `bootstrap` connected one node to every other

## Found

In model-labelled [runs on 480 machines](runs-on-480-machines.md), the machine that took the operator's commands had about 3,000 TCP sockets. The others had at most 571 (bugs 125 and 128).

## Cause

**We blamed `status`, but it was `bootstrap`.** The samples rise by 2,500 within 4 s of each `bootstrap`, which the benchmark's script repeats before every run. They rise by about 120 when only `status` runs.
The called node asked each of the 1,440 nodes itself, and kept those connections for 30 s. The other half of the sockets lasted 60 s, and belongs to the machine's tunnel: a later run counted 1,487 in the node and 3,003 on its machine. With the fix the node had [at most 347](runs-on-480-machines.md#fourth-set-of-machines).

## Fix

One node of each site with more than eight nodes fetches that site's reports and applies its plans. The search for it is that of `status`. The rules of the creation are unchanged: every member reports, the first one last, and a plan names its directory's token.
A delegate returns the name of each node that it asked, so a delegate with another `cluster.toml` cannot answer for the wrong node.

| rejected option | reason |
| --- | --- |
| Close each connection after its request | One node still makes 1,440 handshakes, twice. |
| Forward single requests through the delegate | The client port's HTTP/1.1 needs a connection for each concurrent request. With two for each site, every silent node would add 2.5 s. |

## Cost

Two more round trips. If a delegate fails during its request, the command repeats its step. The admin service has three new fields, and a delegate of an earlier release makes the command wait.

## Test

`TestBootstrapConnectsToOneNodeOfEachLargeSite` in internal/admin, with 360 nodes. Without the delegation, the called node connects to all of them, and with it to at most 11.
