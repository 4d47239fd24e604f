# Runs on 480 machines

## Questions

The fixes of bugs 124 to 131 have run only in the simulator and as processes of one machine, which cannot carry 1,440 nodes under load.

1. Is the cluster ready within 60 s after `bootstrap` and after a full restart, with one machine paused for its first 10 s (T23)? How long does `status` take, and how many connections has a machine?
2. What does `mix` commit at 9,000 to 60,000 bookings a second and at three times the best rate, and does the cluster recover afterwards (T9, T23)?
3. Which kinds of message and which functions take the time of relays and coordinators?
4. If the load holds: what do a site's outage and a power loss of all machines do?
