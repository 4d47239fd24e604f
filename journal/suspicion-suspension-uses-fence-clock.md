# The owner and the interim leader wait on different clocks

**Source.** A model-labelled review of the code. The owner of a reserved term waits 2 s on the fence clock, and the interim leader 1 s of elapsed time.

**Verdict.** A jump of the fence clock ends a suspension early. That aborts holds, and gives no wrong answer.

The check stepped all wall clocks of an eager cluster forward, in the simulator's harness: by ten amounts from 0 to 10 s, at two instants, with and without an election. It then committed a renewed hold.
In all 40 cases the commit's answer, the later outcome and the record agreed.

| step | without an election | during one |
| --- | --- | --- |
| up to 1.3 s | committed | committed |
| 1.6 s | committed | aborted at one of two instants |
| 1.9 s | committed | aborted |
| 2.2 s and more | expired | aborted or expired |

**Not changed.** The holds themselves expire on the fence clock, so a wait in elapsed time would save them only from steps between about 1.6 and 2.2 s.
