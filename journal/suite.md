# Every run of `suite`: hard cases, and PostgreSQL

Kind: check. Area: speed. Status: done.

**`suite` wrote the rest of this page for `a4399f5`, on an Intel Xeon, and has not been run since.** That build's reads were 20 ms slower. Most cases ran once, for 8 to 45 s, and the last of a repeated flag counts.
[The journal](earlier-benchmarks.md#against-the-bars) holds them against their bars, and says how far to trust them.

PostgreSQL 15 has [every WAL flush delayed by 20-80 ms](postgres-as-a-rival.md). It wins on latency: its reads take 2 ms, since they wait for no bucket, and its payments take one flush where ours take two round trips.
It loses on throughput, and above all on a hot row.

<!-- `bucketbound suite` writes from here -->

## Results

Latencies are for reads / local writes / payments. Of several rates, a row
shows the highest that held the p99, and a p99 in bold did not hold.

| Case | Bar | Committed tx/s | p50 ms | p99 ms | Server µs | Peak MiB | PUTs per 1,000 | $ per million | Answers |
|---|---|---:|---:|---:|---:|---:|---:|---:|---|
| Month-end, literals inline | 60,000 tx/s; p50 90 / 90 / 160 ms; 250 µs; 40 PUTs | 59971 | 75 / 75 / 145 | 164 / 164 / 180 | 252 | 1905 | 27.8 | 0.14 | right |
| Unnamed statements in a pipeline | 60,000 tx/s | 59990 | 76 / 76 / 145 | 164 / 165 / 180 | 252 | 1592 | 24.5 | 0.12 | right |
| Prepared statements | 60,000 tx/s | 59990 | 76 / 76 / 145 | 164 / 164 / 179 | 239 | 1602 | 24.5 | 0.12 | right |
| One database | 10,000 tx/s | 10017 | 71 / 71 / 71 | 98 / 99 / 99 | 198 | 460 | 10.1 | 0.05 | right |
| One fee row that every payment updates | 6,000 payments a second | 59894 | 76 / 76 / 154 | 167 / 167 / 182 | 236 | 1426 | 13.9 | 0.07 | right |
| Zipf 1.0 | No collapse | 80016 | 96 / 97 / 161 | 180 / 182 / 189 | 244 | 1686 | 18.4 | 0.09 | right |
| Payments over 10 databases | No collapse | 39947 | 80 / 80 / 167 | 174 / 175 / 188 | 437 | 1558 | 33.8 | 0.17 | right |
| First requests to 20,000 cold databases in 5 s | No collapse | 31266 | 75 / 75 / 141 | **160 / 160 / 179** | 322 | 668 | 92.8 | 0.71 | right |
| Interactive, 1 ms of thinking per statement | 10,000 tx/s; p99 400 ms local, 700 ms across two | 9994 | – / 152 / 370 | – / 304 / 492 | 1171 | 1409 | 145.5 | 0.73 | right |
| 16 clients read one row and write it back | Nobody starves | 1992 | 74 / 74 / 137 | **149 / 150 / 187** | 526 | 266 | 212.1 | 1.07 | right |
| 0.5% of bucket requests take up to 1 s | p99 under 300 ms | 59886 | 76 / 77 / 151 | 227 / 227 / 268 | 211 | 1459 | 24.8 | 0.12 | right |
| One node killed | Its databases back in 5 s, others in 2 s, p99 in 15 s | 59949 | 77 / 77 / 147 | **375 / 377 / 473** | 268 | 1515 | 24.6 | 0.14 | right |
| One node paused for 25 s | Its databases back in 20 s, others in 2 s | 30000 | 89 / 89 / 159 | **11706 / 11665 / 13599** | 375 | 1505 | 44.8 | 0.36 | right |
| Every node restarted in turn | Nothing fails; no pause over 2 s | 19981 | 73 / 73 / 140 | **264 / 272 / 459** | 369 | 2954 | 85.5 | 0.64 | right |
| Overload: 240,000 tx/s offered | 80% of the ceiling commits; prompt refusals; bounded memory | 153814 | 1070 / 1070 / 1145 | **1182 / 1183 / 1198** | 143 | 1813 | 9.4 | 0.05 | right |
| Overload of 2 nodes with 2 threads each | The same | 24963 | 77 / 77 / 138 | 161 / 161 / 178 | 112 | 857 | 14.6 | 0.07 | right |
| One merchant's runaway query | The others hold; it can be cancelled | 59882 | 75 / 75 / 144 | 163 / 164 / 179 | 206 | 1547 | 24.5 | 0.12 | right |
| One merchant floods its node | The others hold | 59951 | 75 / 75 / 145 | 164 / 164 / 179 | 266 | 1514 | 24.5 | 0.12 | right |

- **First requests to 20,000 cold databases in 5 s:** 20105 first requests took 234 ms at p50 and 303 ms at p99.
- **Interactive, 1 ms of thinking per statement:** 1784 tries got 40001, after 90 ms at p50 and 310 ms at p99.
- **16 clients read one row and write it back:** 36 tries got 40001, after 734 ms at p50 and 1893 ms at p99; 16 contenders got 10 to 12 commits each, and waited up to 3025 ms.
- **One node killed:** kill node 0 at 20 s: its 5035 databases waited up to 1.9 s, the others 0.6 s, and p99 was back after 3.5 s; 344 tries got 40001, after 77 ms at p50 and 169 ms at p99.
- **One node paused for 25 s:** pause node 0 at 10 s: its 5095 databases waited up to 16.7 s, the others 7.7 s, and p99 was back after 18.5 s; 1148320 tries got 40001, after 66 ms at p50 and 131 ms at p99.
- **Every node restarted in turn:** restart node 0 at 5 s: its 9909 databases waited up to 0.8 s, the others 0.2 s, and p99 was back after 1.5 s; restart node 1 at 20 s: its 11544 databases waited up to 1.0 s, the others 1.1 s, and p99 did not come back; restart node 2 at 35 s: its 14821 databases waited up to 1.2 s, the others 1.1 s, and p99 did not come back; restart node 3 at 50 s: its 17916 databases waited up to 1.1 s, the others 1.3 s, and p99 did not come back; 700 tries got 40001, after 63 ms at p50 and 259 ms at p99.
- **Overload: 240,000 tx/s offered:** 1730758 transactions never got a connection.
- **One merchant's runaway query:** the runaway query ran 6.7 s and ended, 4 ms after it was cancelled, with refused: 57014 canceling statement due to user request.
- **One merchant floods its node:** the flood got 41222 commits and 0 refusals in 7 s.

![One node killed](suite/kill.svg)

![One node paused for 25 s](suite/pause.svg)

![Every node restarted in turn](suite/restarts.svg)

## Side by side

The highest rate that held the p99, in every run that was made.

| System | Run | Committed tx/s | p50 ms | p99 ms | Server µs | Peak MiB | PUTs per 1,000 | $ per million | Answers |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---|
| Bucketbound | 1 | 140050 | 98 / 98 / 177 | 209 / 210 / 233 | 160 | 1588 | 10.1 | 0.05 | right |
| Bucketbound | 2 | 139518 | 99 / 100 / 177 | 215 / 218 / 245 | 161 | 1591 | 10.2 | 0.05 | right |
| Bucketbound | 3 | 139734 | 90 / 90 / 167 | 193 / 194 / 216 | 164 | 1584 | 10.2 | 0.05 | right |
| Bucketbound, first version | 1 | 139936 | 89 / 89 / 166 | 201 / 207 / 233 | 176 | 1761 | 10.4 | 0.05 | right |
| Bucketbound, first version | 2 | 59867 | 73 / 73 / 140 | 160 / 160 / 174 | 269 | 1712 | 24.6 | 0.12 | right |
| Bucketbound, first version | 3 | 119959 | 80 / 80 / 151 | 187 / 189 / 237 | 185 | 1770 | 12.2 | 0.06 | right |
| PostgreSQL, SERIALIZABLE | 1 | 1001 | 2 / 82 / 81 | 6 / 214 / 139 | 1816 | – | – | – | right |
| PostgreSQL, SERIALIZABLE | 2 | 981 | 2 / 78 / 79 | 5 / 150 / 141 | 1733 | – | – | – | right |
| PostgreSQL, SERIALIZABLE | 3 | 999 | 2 / 88 / 88 | 7 / 183 / 147 | 1890 | – | – | – | right |
| PostgreSQL, REPEATABLE READ | 1 | 17943 | 2 / 95 / 95 | 56 / 195 / 196 | 846 | – | – | – | right |
| PostgreSQL, REPEATABLE READ | 2 | 18084 | 2 / 100 / 100 | 42 / 186 / 186 | 903 | – | – | – | right |
| PostgreSQL, REPEATABLE READ | 3 | 18123 | 2 / 101 / 101 | 74 / 214 / 214 | 880 | – | – | – | right |
| PostgreSQL, REPEATABLE READ, with the fee row | 1 | 48 | 4 / 78 / 89 | **7 / 146 / 296** | 1805 | – | – | – | right |
| PostgreSQL, REPEATABLE READ, with the fee row | 2 | 47 | 3 / 73 / 89 | **6 / 133 / 846** | 1446 | – | – | – | right |
| PostgreSQL, REPEATABLE READ, with the fee row | 3 | 52 | 3 / 78 / 132 | **6 / 166 / 409** | 1444 | – | – | – | right |

![Latency against load, median of the runs](suite/latency-against-load.svg)

## Every rate

Offered → committed tx/s, with the worst kind's p99 in ms.

| Case | Run | Rates |
|---|---:|---|
| Zipf 1.0 | 1 | 30000 → 30019 (182), 45000 → 44947 (182), 60000 → 59901 (183), 80000 → 80016 (189) |
| Payments over 10 databases | 1 | 5000 → 4987 (190), 10000 → 10041 (192), 20000 → 20030 (187), 40000 → 39947 (188), 60000 → 58964 (**2210**) |
| Overload of 2 nodes with 2 threads each | 1 | 20000 → 19982 (177), 25000 → 24963 (178), 50000 → 32185 (**1000**) |
| Bucketbound | 1 | 20000 → 19973 (180), 60000 → 59986 (181), 100000 → 99882 (200), 120000 → 119996 (195), 140000 → 140050 (233) |
| Bucketbound | 2 | 20000 → 20069 (180), 60000 → 59997 (179), 100000 → 99717 (183), 120000 → 120005 (190), 140000 → 139518 (245) |
| Bucketbound | 3 | 20000 → 20008 (178), 60000 → 59907 (179), 100000 → 100024 (183), 120000 → 119958 (188), 140000 → 139734 (216) |
| Bucketbound, first version | 1 | 20000 → 19974 (175), 60000 → 60178 (174), 100000 → 99977 (**963**), 120000 → 119979 (**278**), 140000 → 139936 (233) |
| Bucketbound, first version | 2 | 20000 → 20056 (174), 60000 → 59867 (174), 100000 → 99765 (**593**), 120000 → 119648 (**317**), 140000 → 122610 (**1411**) |
| Bucketbound, first version | 3 | 20000 → 20026 (175), 60000 → 59887 (173), 100000 → 99899 (**726**), 120000 → 119959 (237), 140000 → 143266 (**329**) |
| PostgreSQL, SERIALIZABLE | 1 | 250 → 247 (147), 500 → 502 (148), 1000 → 1001 (214), 1500 → 1527 (**320**), 2000 → 1988 (**1325**), 3000 → 2978 (**2056**), 4000 → 3962 (**2128**) |
| PostgreSQL, SERIALIZABLE | 2 | 250 → 257 (144), 500 → 500 (148), 1000 → 981 (150), 1500 → 1502 (**474**), 2000 → 2004 (**1169**), 3000 → 2952 (**2060**), 4000 → 3962 (**2114**) |
| PostgreSQL, SERIALIZABLE | 3 | 250 → 246 (156), 500 → 485 (143), 1000 → 999 (183), 1500 → 1480 (**496**), 2000 → 2015 (**1958**), 3000 → 2965 (**2085**), 4000 → 3932 (**2116**) |
| PostgreSQL, REPEATABLE READ | 1 | 2000 → 1991 (155), 6000 → 5968 (149), 10000 → 9991 (150), 14000 → 13967 (162), 18000 → 17943 (196), 22000 → 21236 (**702**), 26000 → 24144 (**1409**) |
| PostgreSQL, REPEATABLE READ | 2 | 2000 → 1967 (163), 6000 → 6035 (153), 10000 → 9966 (177), 14000 → 14051 (200), 18000 → 18084 (186), 22000 → 20616 (**1065**), 26000 → 23498 (**1644**) |
| PostgreSQL, REPEATABLE READ | 3 | 2000 → 1977 (161), 6000 → 5962 (150), 10000 → 10080 (161), 14000 → 13956 (184), 18000 → 18123 (214), 22000 → 19961 (**1329**), 26000 → 22077 (**2122**) |
| PostgreSQL, REPEATABLE READ, with the fee row | 1 | 50 → 48 (**296**), 100 → 96 (**2230**), 200 → 188 (**2331**) |
| PostgreSQL, REPEATABLE READ, with the fee row | 2 | 50 → 47 (**846**), 100 → 97 (**2294**), 200 → 184 (**2357**) |
| PostgreSQL, REPEATABLE READ, with the fee row | 3 | 50 → 52 (**409**), 100 → 102 (**2053**), 200 → 191 (**2275**) |

## The commands

| Case | Cores | `bucketbound bench` |
|---|---:|---|
| `month-end` | 32 | `--nodes 8 --rate 60000 --duration 205s --warm-up 3s` |
| `pipeline` | 32 | `--nodes 8 --rate 60000 --style pipeline --duration 20s --warm-up 3s` |
| `prepared` | 32 | `--nodes 8 --rate 60000 --style prepared --duration 20s --warm-up 3s` |
| `one-database` | 32 | `--nodes 8 --merchants 1 --customers 100000 --rate 10000 --duration 20s --warm-up 3s` |
| `fee-row` | 32 | `--nodes 8 --rate 60000 --fee --duration 20s --warm-up 3s` |
| `zipf` | 32 | `--nodes 8 --zipf 1 --rate 30000,45000,60000,80000 --duration 30s --patience 5s --duration 10s --warm-up 3s` |
| `payouts` | 32 | `--nodes 8 --parties 10 --rate 5000,10000,20000,40000,60000 --duration 30s --patience 5s --duration 10s --warm-up 3s` |
| `wave` | 32 | `--nodes 8 --wave 20000 --cold --warm-up 30s --rate 30000 --duration 15s --warm-up 15s` |
| `interactive` | 32 | `--nodes 8 --rate 10000 --think 1ms --mix 0/80/20 --connections 6000 --limit 700ms --duration 20s --warm-up 3s` |
| `contended` | 32 | `--nodes 8 --merchants 2000 --rate 2000 --contenders 16 --duration 20s --warm-up 3s` |
| `slow-tail` | 32 | `--nodes 8 --rate 60000 --slow-tail 0.5 --limit 300ms --duration 20s --warm-up 3s` |
| `kill` | 32 | `--nodes 8 --rate 60000 --fault kill@20s --tick 500ms --duration 40s --warm-up 3s` |
| `pause` | 32 | `--nodes 8 --rate 30000 --connections 16000 --fault pause@10s+25s --timeout 2s --tick 500ms --duration 45s --warm-up 3s` |
| `restarts` | 32 | `--nodes 4 --rate 20000 --fault restart@5s,restart@20s,restart@35s,restart@50s --duration 65s --tick 500ms --warm-up 3s` |
| `overload` | 32 | `--nodes 8 --rate 240000 --retries 0 --patience 1s --duration 30s --duration 20s --warm-up 3s` |
| `overload-small` | 32 | `--nodes 2 --node-flags=--threads=2 --merchants 5000 --rate 20000,25000,50000 --connections 16000 --retries 0 --patience 1s --duration 30s --duration 10s --warm-up 3s` |
| `runaway` | 32 | `--nodes 8 --rate 60000 --runaway --duration 20s --warm-up 3s` |
| `flood` | 32 | `--nodes 8 --rate 60000 --flood 1000 --duration 20s --warm-up 3s` |
| `ceiling` | 32 | `--nodes 8 --rate 20000,60000,100000,120000,140000 --duration 30s --patience 5s --duration 8s --warm-up 2s --patience 2s` |
| `baseline` | 32 | `--nodes 8 --rate 20000,60000,100000,120000,140000 --duration 30s --patience 5s --duration 8s --warm-up 2s --patience 2s` |
| `postgres-serializable` | 32 | `--postgres --isolation serializable --merchants 10000 --customers 400000 --rate 250,500,1000,1500,2000,3000,4000 --duration 30s --patience 5s --duration 8s --warm-up 2s --patience 2s` |
| `postgres-repeatable-read` | 32 | `--postgres --isolation repeatable-read --merchants 20 --customers 400000 --rate 2000,6000,10000,14000,18000,22000,26000 --duration 30s --patience 5s --duration 8s --warm-up 2s --patience 2s` |
| `postgres-fee-row` | 32 | `--postgres --isolation repeatable-read --merchants 20 --customers 400000 --fee --rate 10,20,50,100,200 --duration 30s --patience 5s --duration 7s --warm-up 0s --patience 2s --rate 50,100,200 --customers 20000` |

<!-- to here -->
