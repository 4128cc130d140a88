# A node with more than two threads left a request unanswered for 30 s or more

Kind: bug. Area: speed. Status: fixed.

**How it showed.** With no fault, one of several clients that listed 2,500 databases in bursts got no answer, while the same query on
a new connection was answered at once. It also fits the audit of `bench` that took 60 s after a long run.

**Cause.** A [spare worker went on standby](workers-on-standby.md) by blocking inside a task. tokio keeps tasks that have used up their
turn in a list that belongs to their worker, and no other can take from it. They waited until a load called that very worker back.

**Fix.** There is no standby. tokio offers no way to empty that list and then block, so any repair would have been a narrower race.

**Cost.** What standby had saved: on a node with twice the threads that its load needs, a transaction took about 260 µs of CPU
without it and 205 with it. At saturation no worker was spare, so the ceiling does not move.

**Test.** `tasks_that_never_rest_starve_no_kind_of_work`, in `host`, now that a node has [a scheduler of its own](a-scheduler-of-our-own.md).

With all the other fixes, the month-end run takes [7% more processor time](what-the-edge-fixes-cost.md).
