# A job that failed could never be recorded

Kind: bug. Area: committing. Status: fixed.

An independent test of the core, run by a model, had a function take a job with SKIP LOCKED and raise an error under a savepoint. The worker recorded the failure, and got 40001 whenever anything else had been written.

A failed step was kept without the rows that it had taken. Its replay skipped them, and so did not fail.

The owner now sends those rows with the error, under a reserved seed among the revised answers, which the last release passes over. The test is `a_job_that_has_failed_can_be_recorded`.
