# Placement and failover changes on forty machines

## Question

Do [placement by lateness](leader-placement.md) and the failover changes remove the tail of `uneven` at 60,000 bookings a
second on machines whose hosts withhold processor time? One machine cannot carry that rate, and its pauses are our own
imitation. So 412e638 and the new code run in turn on one set of 40 machines of 8 cores, with five more for the generators.
