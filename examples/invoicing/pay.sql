\set d random_zipfian(1,1000,1.01)
\set c random(1,200)
\set r random(1,1000000000000)
\set a random(1,9999)
\set e random_zipfian(1,1000,1.01)
BEGIN\;
SAVEPOINT s\;
INSERT INTO b:d.events(kind,body) VALUES ('pay',jsonb_build_object('r',:r))\;
RELEASE s\;
UPDATE b:d.invoices SET status='paid' WHERE id=(SELECT id FROM b:d.invoices WHERE status='open' AND customer=md5(':c')::uuid ORDER BY created_at LIMIT 1) RETURNING id,total\;
UPDATE b:e.customers SET balance=balance+:a WHERE no=1 RETURNING balance\;
COMMIT;
