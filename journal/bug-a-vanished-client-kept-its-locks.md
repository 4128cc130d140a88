# A vanished client kept its locks for a quarter of an hour

Kind: bug. Area: sessions. Status: open.

**Found by** an independent test of the clients, run by a model. A client's machine fell silent while its statement ran, or before a notification. Its advisory locks and temporary tables outlasted the promised two minutes.

**Cause.** We relied on keepalive probes, and the kernel sends none while data is unacknowledged.

**Fix.** A session that waits for its socket asks the kernel when the client last answered, and how many tries have gone unanswered. It costs one timer for each connection, which fires every minute or two.
We first tried `TCP_USER_TIMEOUT`. It also ended a live client that did not read, as a dump that is piped into a slow restore does not.

**Still open.** The kernel probes a client that has long stopped reading only every two minutes, so if that one then vanishes, it is given up within four. Systems other than Linux keep their kernel's own bound.

An independent test of this fix, run by a model, lost a session to a cut of 60 s that a3d88760 outlasted. The two minutes count from the client's last answer, so they include idle time and the kernel's wait before its next try. The probes of an idle connection count in the same way.

**Tests.** `a_client_that_vanishes_before_its_reply_is_given_up` and `a_client_that_does_not_read_is_kept_until_it_vanishes`.
