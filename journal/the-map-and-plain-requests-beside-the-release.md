# The map and plain requests, beside 0.2.0

Kind: check. Area: speed. Status: done.

Release builds of db2d051f and e8630075 ran in turn on a quiet machine of 32 cores, three times each. Both had the later build's generator, and its bucket except under a role. Every answer was right.
The host withheld up to 5% of the processors in db2d051f's first run, and up to 2% in the others. The limit on open files allowed 19,000 connections. The runs on S3's latency overlapped those of one database.

| | db2d051f | e8630075 |
|---|---|---|
| **`bench --nodes 8 --rate 60000,120000,160000,200000 --duration 12s --warm-up 3s --patience 2s`** | | |
| At 60,000: p99 of reads/writes/payments (ms) | 89/148/166, 87/145/160, 88/146/162 | 87/143/156, 87/143/157, 87/142/154 |
| Nodes' µs for a transaction | 221, 189, 193 | 194, 185, 183 |
| At 120,000 | 150/229/**262**, 102/172/188, 102/170/187 | 102/172/187, 98/165/178, 97/163/178 |
| µs | 173, 168, 169 | 165, 163, 160 |
| At 160,000 | **2,224/2,296/2,306, 441/483/539, 461/501/559** | **466/514/557,** 212/**268/306,** 160/207/**250** |
| Thousands committed; µs | 135, 159, 159; 169, 153, 152 | 157, 160, 160; 151, 149, 142 |
| At 200,000, where every p99 was over 2 s: thousands committed; µs | 128, 154, 159; 174, 158, 152 | 147, 157, 165; 157, 154, 147 |
| Cents for a million, at 60,000 and at 120,000 | 14.7, 14.8, 14.8; 6.9, 7.3, 7.3 | 14.8, 14.8, 14.8; 7.1, 7.2, 7.3 |
| **`bench --nodes 8 --connections 18000 --warm-up 3s --duration 8s --limit 10s --style pipeline --begin`** | | |
| Thousands committed | 134, 162, 152 | 169, 174, 177 |
| µs, where we aim at 115 | 166, 152, 159 | **142, 137, 133** |
| Payments' p99 | 348, 234, 272 | 216, 208, 206 |
| **`bench --nodes 3 --node-flags=--threads=4 --merchants 1 --mix 55/45/0 --connections 6000 --warm-up 2s --duration 8s`** | | |
| tx/s, where we aim at 40,000 | 28,171, 37,458, 33,820 | 43,412, 45,343, 44,063 |
| µs | 124, 93, 102 | 76, 72, 74 |
| The same load on `dev`, with `--user` naming a merchant's role | 20,099, 20,579, 20,355 | 20,949, 20,861, 21,148 |
| **`bench --nodes 8 --rate 30000 --interactive --warm-up 3s --duration 10s --patience 5s`** | | |
| Thousands committed | 23.8, 28.6, 28.1 | **27.0, 28.0, 28.7** |
| Payments' p99, where we aim at 270 | 3,797, 1,338, 1,563 | **1,702, 1,266, 1,067** |
| µs, where we aim at 400 | 983, 887, 897 | **924, 890, 878** |
| With `--answers provisional`: thousands committed | | 29.9, 28.8, 30.0 |
| Payments' p99, where we aim at 190 | | **358, 1,388, 294** |
| µs | | **811, 864, 819** |
| **`bench --nodes 3 --rate 200 --latency s3 --merchants 1000 --warm-up 5s --duration 25s`** | | |
| Reads' p50/p99 (ms), where we aim at 45/130 | 117/182, 119/185, 117/179 | 39/89, 40/93, 39/84 |
| Writes' p99 | 201, 205, 196 | 210, 204, 202 |
| Payments' p99 | 314, 303, 321 | 289, 291, 291 |
| Dollars for a million | 3.63, 3.65, 3.61 | **4.19, 4.15, 4.17** |

- **A driver's pipeline takes about 14% less processor time, where we aim at a third.** As text, the gain is about 4%. Neither build holds 160,000 tx/s within 250 ms.
- **One database takes 30% more,** by the medians. A merchant's role gains nothing here, since it may have only 128 transactions under way for each thread that it connects to.
- **Interactive transactions did not get cheaper,** and 30,000 of them saturate this machine with either build. So these runs cannot show what their shorter waits gain. [An earlier build](figures-of-earlier-builds.md#eight-nodes-on-one-machine) had 740 µs on another day's machine, and we have not traced the difference.
- **Light reads take a third of the time,** for a bill that is 15% higher.
