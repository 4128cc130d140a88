# The manual's retry loop paid twice

Kind: bug. Area: sessions. Status: fixed.

Found by an independent test of e8630075, run by a model.

Django runs `on_commit` hooks as it leaves `atomic()`, which was inside the loop's `try`. A hook's query got 40001 during a failover, and the loop ran the payment again. One killed node doubled 3 to 20 payments of about 550. No test ran any loop of docs/frameworks.md.
The same tests found that the loops retried nothing on psycopg2, that Django's reported a false "insufficient funds" with provisional answers, and that the steps for django-tenants lost its public tenant.

## Fix

Rails's `after_commit`, SQLAlchemy's listeners and Hibernate's synchronizations run at the same place. Each loop now learns that its transaction has committed before any hook of the user's runs, and never retries after that. It logs the hook's error and returns, since a caller would take any error for a failed payment.

Each loop takes an idempotency key, and with one retries 40003 and lost connections too. The key is optional, so that programs with the old loops' calls still work. Once a try is in doubt, a later try's error proves nothing, so the loop raises the doubt instead.

Django's loop rolls back by itself, so that it sees the ROLLBACK's 40001. The page no longer recommends provisional answers for the other frameworks, but for SQLAlchemy.

An independent test of that fix, run by a model, broke it in two ways. A COMMIT with 40003 runs the *rollback* hooks of Rails and SQLAlchemy, and a hook's 40001 then hid the doubt: 11 calls of 1,539 paid twice. The loops now look through all of an error's causes.
And work that caught a 40001 was rolled back in silence, and reported as paid. Each loop now ends the work with `SELECT 1`, which fails in such a transaction, and waits for no bucket.

A second such test followed our advice to set the tenant's path inside the work. The key is stored before that, so it went to the last tenant's database, and a payment was made twice. The page now says where to choose the tenant.

## Tests

`crates/bucketbound/tests/clients/loops.rs` pastes each block of the page into a program. Four of those pay from one row, with a hook that always gets 40001, while the owner and then their own node are killed. Django and SQLAlchemy run in `./test`, on psycopg 3 and psycopg2. Rails, Prisma and Hibernate run in `./test applications`.
