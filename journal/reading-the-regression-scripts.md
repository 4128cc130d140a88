# Reading the differences in PostgreSQL's regression scripts

Kind: check. Area: testing. Status: done.

[An earlier entry](fewer-refusals.md) counted 159 statements with another answer, or that only one side ran, and did not list them. They have now been run again and read,
with those that give another error or order. The scripts are those of 15.20, which has more of them, and the server was 15.18.
`./test scripts` repeats it in a minute or two, and fails on any difference that is not in `answers/known_differences.txt`. So does `./test`.

At first a listed line could give any answer, or end its script. Now each is held to a digest of our answer, a line that no longer differs fails the test, and so does one more refusal.
Pinning them showed 30 dead entries. The table below is as it was read, and the file says which lines still differ.

| Of 43,680 statements | Before | After |
|---|---|---|
| The same answer, or the same error | 30,941 | 30,953 |
| Refused | 12,490 | 12,526 |
| Another answer | 116 | 107 |
| Accepted, where PostgreSQL fails | 64 | 43 |
| Failed, where PostgreSQL answers | 28 | 11 |
| Another error, or another order of rows | 41 | 40 |

## What was wrong

- [A table made from the catalogs listed itself](bug-a-new-table-listed-itself.md).
- [Two kinds of view were dumped as text that would not restore](bug-our-own-dumps-did-not-restore.md).
- [A label could be used before its commit](bug-a-label-was-used-before-its-commit.md).
- [`COPY ... FREEZE`, mixed collations and locks on a materialized view were taken](bug-writes-that-postgres-refuses-were-taken.md).
- `normalize(x, NFC)` was said to name an unknown column. It is refused.

The scripts of citext, pgcrypto (without PGP) and uuid-ossp were run too, and showed that [three functions heeded case](bug-patterns-on-citext-heeded-case.md).
So were 115 of the scripts above with each `EXPLAIN` taken off its query, and with partitions, inheritance and geometry turned into plain tables and text, so that
what follows them is not lost to a refusal. Those 31,993 statements showed no new wrong row. One query of ten million rows took over a minute, which ended its script.

## Those that remained

None gives other rows of an application's tables, beyond what PostgreSQL leaves open or has since put right. Lines are those of the prepared scripts. Four more in `timestamp` and
`timestamptz` come and go, since they count rows that were stored within the same hundredth of a second.

| Count | Why | Where |
|---|---|---|
| 17 | Bugs of 15.18, which served as the reference. Our answer is the one in 15.20's `expected` files, or a plan where 15.18 fails to make one | gist 195; join 1111 1117 1565 1571 2194 2229 2238; jsonb 1848 1851 1876 1877 1938 1941; subselect 411 414 616 |
| 13 | The order of rows without `ORDER BY`, or among ties, and so which row a window function or a `FETCH` comes to. PostgreSQL leaves it open | cluster 261; groupingsets 65; rowsecurity 1725 1733; window 24 34 78 262 480 850 855 1230 1408 |
| 11 | Numbers that each server picks for itself: oids (and an order by them), sizes, the temporary schema's name, a sequence's `log_cnt` | advisory_lock 5; create_index 4689; indexing 498 514; mvcc 22; sequence 140; stats 20 458 471 479 486 |
| 36 | The catalogs describe machinery that we lack: TOAST tables, statistics, the triggers behind foreign keys, `attmissingval`. Two of these copy the rows about TOAST into a table | alter_table 795 799 1775 1783 2449 2461 2475 2488; cluster 80; create_index 4625 4643; fast_default 253 264 272 309; json 126; jsonb 1112; polymorphism 647 652; rowsecurity 1747 1754; rowtypes_alter 1313; rules 899; stats 310 315; stats_ext 131 303 344 370 405 429 714 850; strings 577 587; tablespace 77 |
| 43 | The catalogs list few of the built-in functions, operators, casts, views, indexes and settings, and give a column of a type that we lack as text | btree_index 40123 40134; collate.icu.utf8 1; create_aggregate 202 229 240; create_am 100; indexing 72; misc_functions 111; misc_sanity 47 60; opr_sanity (all 21); privileges 1362 1612; rules 778 782; sequence 15; sysviews 56; type_sanity (all 5) |
| 5 | `OWNER TO` and `AUTHORIZATION` take a role that does not exist, as a dump from elsewhere needs, or a role is dropped though it owns something | create_role 79; dependency 40 45; publication 819; security_label 22 |
| 1 | A string goes on after a block comment at the end of its line | strings 14 |
| 25 | `DROP ROLE` cannot look into every database, so nothing stops it, and later lines miss the role | dependency 16 17 21 24 25 28 29 109 111 113 115 116; event_trigger 163 177 280 283; matview 232; merge 1567; privileges 1750 1751 1753; publication 1158; rowsecurity 1791 1796 1805 |
| 16 | We ask for more. Temporary tables, `DROP OWNED` and `REASSIGN OWNED` need `CREATE` on the database. A write through two views needs its privilege on every column that the outer one uses. An upsert fails on a hidden row before its `WHERE`, and a grant before its columns are found | cluster 194; database 23 27; dependency 58; maintain_every 10 11; privileges 1121; rowsecurity 821 2154; updatable_views 692 709 723 729 745 1799 1801 |
| 7 | Types and catalogs have no lists of privileges, and `pg_toast` and most predefined roles do not exist | create_index 4750 4757; privileges 1422 1858 1859 1863 1864 |
| 5 | `pg_shdepend` is empty, a policy may be spelt as it was written, and what a superuser creates is shown as `postgres`'s | privileges 1542 1547 1672; rowsecurity 1766 1785 |
| 5 | A failed `CREATE INDEX CONCURRENTLY` leaves no invalid index here, and `REINDEX` has nothing to do | create_index 4010 4328 4596 4598 4605 |
| 2 | We give the right answer where PostgreSQL meets a limit of its own: a long pattern, and `money` in a recursive `UNION` | regex 110; with 35 |
| 2 | A planner's setting that we ignore takes `NaN`, and a search path of one space is shown as empty | guc 151; namespace 7 |
| 9 | We fail, and change nothing, where PostgreSQL goes on: a table moved into `pg_catalog`, temporary objects written in a read-only transaction, a cursor's error at `DECLARE`. One `LATERAL` join that 15.18 cannot plan goes over our memory limit, or on a busy machine outlasts the test's minute | alter_table 2431 2433 2435; join 2244; sequence 286 290; transactions 91 92 267 |
| 32 | Both fail, with another SQLSTATE. Most are psql's `:variables`, which the test sends as they are, in a transaction that has failed: we say 25P02 before we parse. The others have two mistakes, or name a function in `pg_temp` | advisory_lock 21; copy 98; copy2 88; matview 131; mvcc 41; stats 140 141 143 145 146 157 178 180 233 235 246 248 260 264; temp 170 179; tuplesort 291 296; txid 79 80 101; vacuum 224; window 1784 1785; xid 133 134 155 |
| 4 | Reached once stored code ran, each of a kind above: two oids, a function in a schema of a role that does not exist, and the name of a TOAST table | stats 133 135; event_trigger 188; stats_ext 247 |
| 2 | A `DELETE` whose trigger updates each row's parent. We visit rows by key, so parents go first and it succeeds. In PostgreSQL earlier updates have moved the parents behind their children, and it fails with 27000 | triggers 1271 1273 |
| 8 | Reached once rows were values. 15.18 reads an older row as if it had the column's new type, which the script marks as wrong. We give the row as it was made | rowtypes_alter 30 74 96 97 148 311 330 1138 |
| 1 | `GET DIAGNOSTICS` into a row fails when it runs, and not when the function is made | plpgsql 4707 |
| 1 | The whole row of a function that returns a table's rows is described as `record`. Its value is right | returning 153 |
| 17 | Reached with partitions, each of a kind above: plans after a comment, which the test takes for queries, and plans that 15.18 fails to make | inherit 777 780; partition_join 140 144 166 171 181 185; partition_prune 19 63 66 67 82 94 97 98 99 |
| 15 | Likewise: the order among ties, owners, statistics, and the old row that 15.18 misreads | merge 1037 1060; privileges 1272; rowsecurity 388 404 409 421 425 432 438 444 450; rowtypes_alter 40; vacuum 92 95 |
| 35 | We take what PostgreSQL will not do to a partitioned table, such as `CONCURRENTLY`, `USING INDEX` or some uses of `ONLY`, and later lines see the result. A failed build leaves no invalid index to attach | alter_table 3060; cluster 228; create_index 4102 4497 4550; foreign_key 1454 1464 1853; generated 516; indexing 35 95 96 97 101 264 267 270 274 276 277 292 295 296 297 301 303 304 682 684 685 882 883; tablespace 237 238 246 |
| 5 | An index that is made `ON ONLY` a middle level is completed by a later index on the top one. |  indexing 174 178 179 184 188 |
| 5 | Details of partitions in the catalogs: comments that PostgreSQL loses at a change of type, an index's ancestors, the table that a result column comes from | alter_table 1755; partition_info 95 96; privileges 718 728 |
| 4 | A transaction's number is not PostgreSQL's | txid 62 68 72 76 |
| 7 | Definitions of partitions that fail with another SQLSTATE | alter_table 2960 2961 2971; create_table 118; generated 515; indexing 70 759 |
| 16 | We change a published table that has no key, since we send its old rows whole, or whose row filter we had refused. Two later lines see the result | publication 138 145 613 631 635 639 650 653 656 659 1111 1114 1117 1120 1136 1140 |
| 7 | Changing a publication needs `CREATE` on the database, which we check before its name. One bad name gets another SQLSTATE | publication 83 792 793 798 800 801 813 |
| 4 | Each server numbers its own transactions | xid 116 122 126 130 |
