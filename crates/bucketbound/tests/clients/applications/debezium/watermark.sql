-- Debezium's statements for one chunk. A rival changes the chunk and misses the closing watermark, and both commit.
CREATE TABLE signals (id text, type text, data text);
CREATE TABLE chunk AS SELECT -1::bigint AS n;
SET application_name = 'Debezium General';
BEGIN;
INSERT INTO signals VALUES ('7-open', 'snapshot-window-open', '');
COMMIT;
BEGIN;
TABLE chunk;
\! psql --dbname shop --command 'UPDATE chunk SET n = (SELECT count(*) FROM signals)'
INSERT INTO signals VALUES ('7-close', 'snapshot-window-close', '');
COMMIT;
SELECT n, (SELECT count(*) FROM signals) FROM chunk;
