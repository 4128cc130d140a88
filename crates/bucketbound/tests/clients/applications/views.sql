-- Views that are more than one SELECT over joined tables, and some whose tables have changed under them.
SET search_path = audit, public;
CREATE TABLE rates (currency text, rate numeric);
INSERT INTO rates VALUES ('EUR', 1.1), ('GBP', 1.3);
CREATE VIEW public.ranked AS
    WITH sums AS (SELECT customer, sum(total) AS total FROM public.invoices GROUP BY 1)
    SELECT customer, rank() OVER (ORDER BY total), CASE WHEN total > 100 THEN 'large' END AS size FROM sums;
CREATE VIEW public.both_kinds AS SELECT invoice FROM invoices UNION SELECT id FROM public.invoices WHERE EXISTS (SELECT 1 FROM customers);
-- These two we cannot spell as PostgreSQL does.
CREATE VIEW public.renamed (code) AS SELECT rates.currency FROM rates NATURAL JOIN (SELECT 1.1 AS rate) one;
CREATE VIEW public.grown AS SELECT * FROM rates FULL JOIN (VALUES ('USD')) other (currency) USING (currency) ORDER BY 1;
ALTER TABLE rates ADD since date;
ALTER TABLE rates RENAME TO exchange_rates;
