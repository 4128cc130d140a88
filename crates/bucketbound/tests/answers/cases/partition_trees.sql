## a table cannot become a partition of one that refers to it (connected to it)
CREATE TABLE payers (id int PRIMARY KEY); CREATE TABLE paid (id int REFERENCES payers) PARTITION BY LIST (id)
? ALTER TABLE paid ATTACH PARTITION payers FOR VALUES IN (1)
CREATE TABLE rest PARTITION OF paid DEFAULT; CREATE INDEX ON paid (id)
SELECT * FROM pg_partition_ancestors('rest_id_idx')
SELECT * FROM pg_partition_ancestors('paid_id_idx')
SELECT * FROM pg_partition_ancestors('payers_pkey')

## An index adopts one that was made ON ONLY a middle level (connected to it)
CREATE TABLE top (a int) PARTITION BY RANGE (a); CREATE TABLE mid PARTITION OF top FOR VALUES FROM (0) TO (9) PARTITION BY RANGE (a)
CREATE TABLE leaf PARTITION OF mid DEFAULT; CREATE TABLE other PARTITION OF top DEFAULT; INSERT INTO top VALUES (1), (20)
CREATE INDEX ON ONLY mid (a); CREATE INDEX ON top (a)
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indexrelid::regclass::text LIKE '%_a_idx' ORDER BY 1
SELECT a FROM top WHERE a IN (1, 20) ORDER BY a
CREATE INDEX ON leaf (a); ALTER INDEX mid_a_idx ATTACH PARTITION leaf_a_idx
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indexrelid::regclass::text LIKE '%_a_idx' ORDER BY 1
