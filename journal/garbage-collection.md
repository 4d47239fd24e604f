# Garbage collection and the loop

## Problem

At 40,000 `plain` bookings a second on 32 cores, 1 to 5% of bookings took over 250 ms although a third of the machine was idle. Each node
has one processor, and collected about every 3 s, for a median of 185 ms.

A processor without a runnable goroutine marks the heap. In Go 1.26 it stops for a runnable goroutine or a network event (`pollWork`), but
not for a timer. A loaded loop sleeps until its next tick, so during a collection each 2 ms sleep lasted until the marking was preempted,
after 10 to 20 ms. A call needs several iterations at its leader and at a follower.

## Change

During a collection, a kernel timer (`timerfd`) produces a network event every millisecond.
