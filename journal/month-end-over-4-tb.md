# Month-end on 200 nodes over 4 TB

Kind: check. Area: speed. Status: done.

## The questions

They were written before the machines were borrowed. One machine has neither the disk nor the cores for any of them.

1. Does a database of 110 GB load, and at a steady speed? The largest so far had 20.
2. Do 200 nodes over 4 TB keep each kind's p99 under 250 ms for ten minutes at 60,000 tx/s, with every answer right?
3. What do a pause, the loss of twenty nodes and a restart of all cost at that size?
4. At what rate does it miss, and what is the limit then?
5. Added after the fourth was answered: do 50 larger nodes on the same machines go further, since they send fewer packets?
6. On one quiet machine of 32 cores: does each round of `scale restart` keep promise 5, and on one partition?
