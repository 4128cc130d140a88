# A node schedules its own tasks, and each database's writes have one lane

Kind: decision. Area: speed. Status: current.

## The problem

The same code cost 201 µs a transaction at 60,000 tx/s and 139 at saturation, so a third of it was not work. One database stopped at 24,800 tx/s with
half of its node's threads idle. The profile is flat, so only a change that touches all of it can gain much.

## Method

The machine was compiling under a load of 35 to 80, and has no hardware counters. Callgrind crashed on the node, so we have no counts of instructions.
Builds of `--profile quick` ran at the same time on the same six cores, each with its own bucket and generator, for 8 s. The figures are the nodes' processor time.
Every answer was right in every run.
