# A suspension notifies every root in one step

**Source.** A model-labelled review of the code. With one renewed hold and 50,000 running transactions, the owner of a reserved term might stall past the second in which it must return.

**Verdict.** Not a loss or a wrong answer, and not reproduced at that size. In the simulator's harness, the step took 67, 90 and 296 ms of real time in three runs, on an overloaded machine.
At worst the interim leader revokes the term, and the holds abort as they did before terms were reserved.

**Not changed.** A budget would let a one-shot root run on in a suspended term, and so needs a new state of the roots. The stall grows with their number, so several times as many could reach the second.
