# A job that was given back cost its worker the next one

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** A worker claimed job A under a savepoint, rolled back to it, claimed B and did it. Its COMMIT got 40001, so B was done again: 1 to 21 of 60 jobs were.

**The cause.** COMMIT compares the answers of undone statements too, since the client has heard them. Another worker had done A meanwhile.

| Option | Why not |
|---|---|
| Do not compare an undone SKIP LOCKED | It is what PostgreSQL does under READ COMMITTED. But the client may write what it read from A, and then no order of the two transactions explains them |
| Keep the whole lock after ROLLBACK TO | Writers would wait, and deadlock, where PostgreSQL's do not |
| Check A before handing out B, and keep it only from then on | No job is done twice, but a worker gets 40001 without any fault |

**The fix.** Such a row keeps nobody waiting, but SKIP LOCKED passes over it until the giver's transaction ends. That differs from PostgreSQL, and costs only time.
If somebody changes A by its key meanwhile, the giver still gets 40001, as for any row that it has read without a lock.

**The tests.** `a_worker_that_has_given_a_job_back_commits_its_next`. The comparison with PostgreSQL now sends NOWAIT in place of SKIP LOCKED while another connection has given a row back.
