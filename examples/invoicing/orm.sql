\set d random_zipfian(1,1000,1.01)
\set c random(1,200)
\set r random(1,1000000000000)
\set a random(1,9999)
BEGIN;
INSERT INTO b:d.invoices(customer,total,due) VALUES (md5(':c')::uuid,:a,current_date) RETURNING id \gset
INSERT INTO b:d.lines(invoice,qty,amount) VALUES (:id,1,:a) RETURNING id;
INSERT INTO b:d.lines(invoice,qty,amount) VALUES (:id,2,:a) RETURNING id;
INSERT INTO b:d.lines(invoice,qty,amount) VALUES (:id,3,:a) RETURNING id;
COMMIT;
