# Where the time goes at the full size

Kind: check. Area: speed. Status: done.

## The questions

They were written before any machine was borrowed. One machine has neither the disk nor the cores for them, and its processes all stall together.

1. On sixteen machines, which step of a payment grows between 60,000 and 180,000 tx/s? That run also tries the script and the report.
2. Do 200 nodes over 4 TB, with uuid keys and [a map of owners](the-map-of-owners.md), keep each kind's p99 under 250 ms for ten minutes at 60,000 tx/s? What do the requests cost, and how many groups move?
3. In the load, the start, a restart and the drain after it, when have half of the machines finished, 90%, and the last? What do they spend their time on, and why are the last ones last?
4. What does the loss of the busiest owner cost, and at what rate does it all break?
