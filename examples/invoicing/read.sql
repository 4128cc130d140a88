\set d random_zipfian(1,1000,1.01)
\set c random(1,200)
\set r random(1,1000000000000)
\set a random(1,9999)
\set y random(10,28)
BEGIN\;
SET LOCAL search_path=b:d\;
SELECT * FROM customers WHERE lower(email)='u:c@x.com'\;
SELECT i.*, (SELECT jsonb_agg(jsonb_build_object('sku',sku,'amount',amount)) FROM lines WHERE invoice=i.id) FROM invoices i WHERE customer=md5(':c')::uuid ORDER BY created_at DESC LIMIT 10\;
SELECT id,total FROM invoices WHERE status='open' AND due<DATE '2027-01-:y' ORDER BY due LIMIT 10\;
SELECT id FROM invoices WHERE created_at>now()-interval '2 seconds' ORDER BY total LIMIT 5\;
COMMIT;
