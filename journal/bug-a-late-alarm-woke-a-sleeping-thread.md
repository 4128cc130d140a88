# A late alarm woke a sleeping thread

Kind: bug. Area: speed. Status: fixed.

**How it showed.** In `tenants_are_hostile`, on a busy host, a node died as the scheduler's count of running threads went below zero.

**The cause.** To wake a thread, the scheduler takes it off the list of sleepers, counts it as running, lets go of the lock, and only then rings its alarm.
That was sound until [rounds](one-thread-for-each-kind-of-work.md) added a nap, which also ends by itself. A napper could wake, find itself counted, work, and go to sleep before the alarm rang.
The alarm then woke it a second time, uncounted.

**The fix.** A thread sleeps on for as long as it is on the list. `a_late_alarm_does_not_wake_a_thread_that_is_counted_as_asleep` rings such alarms.
