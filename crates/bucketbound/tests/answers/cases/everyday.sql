## an upsert finds a partial index by any spelling of its condition
CREATE TABLE t (id int PRIMARY KEY, customer int, live boolean DEFAULT true, gone boolean DEFAULT false, kind text DEFAULT 'a')
CREATE UNIQUE INDEX ON t (customer) WHERE live AND gone = false AND kind = 'a'
INSERT INTO t VALUES (1, 7)
INSERT INTO t VALUES (2, 7) ON CONFLICT (customer) WHERE kind = 'a' AND NOT gone AND (live = true) DO NOTHING
INSERT INTO t VALUES (2, 7) ON CONFLICT (customer) WHERE live AND gone = false AND kind = 'a' AND id > 5 DO NOTHING
? INSERT INTO t VALUES (2, 7) ON CONFLICT (customer) WHERE live = false AND gone = false AND kind = 'a' DO NOTHING

## buckets of integers and floats
SELECT n, width_bucket(n, 0, 120, 4), width_bucket(n, 120, 0, 7), width_bucket(n / 10.0::float8, 0.1, 1.1, 10) FROM generate_series(-1, 121) n
SELECT width_bucket(1, 1, 1, 4)

## tuning takes only values of its kind
SET work_mem = 'lots'
SET random_page_cost = 'x'
SET work_mem = '1.5 GB'; SET work_mem = 4096; SET random_page_cost = 1.1; SET jit_above_cost = -1
RESET work_mem; RESET random_page_cost; SET jit_above_cost TO DEFAULT
