# The manual's figures, from one build

Kind: check. Area: speed. Status: done.

The manual's figures came from six commits, and many were single runs on a busy machine. [Those are kept](figures-of-earlier-builds.md). These are of a release build of 342cd4b2, on one virtual machine of 32 cores that ran nothing else.
[The manual](../docs/performance.md) has the commands. Every answer was right, and `demo` balanced its books. We kept the third run, though the host withheld processors from it.

| | First run | Second | Third |
|---|---|---|---|
| **Month-end:** processors withheld | 2% | 0% | **20%** |
| 60,000: p99 of reads/writes/payments (ms); µs; cents a million | 88/144/158; 193; 14.7 | 87/143/156; 173; 14.7 | **533/571/645;** 185; 13.1 |
| 120,000 | 113/184/203; 161; 7.0 | 97/163/177; 159; 7.3 | 100/168/182; 155; 7.3 |
| 160,000 | **465/513/557;** 147; 5.4 | 158/216/**250;** 147; 5.4 | **2,006/2,032/2,078;** 151; 6.0 |
| 200,000: committed; µs | 155,412; 150 | 166,295; 143 | 113,560; 163 |
| Uuid keys at 60,000: p99; µs | 88/145/158; 196 | 87/145/159; 200 | 103/170/193; 214, with 6% withheld |
| **One database:** tx/s; µs | 40,667; 76 | 41,152; 77 | **29,439;** 106, with 1% withheld |
| Under a merchant's role: tx/s; writes' p99 | 32,964; 246 | 36,666; 200 | 33,173; 239 |
| **S3's latency:** p99; reads' p50 | 90/191/**316;** 40 | 97/198/**300;** 40 | 91/209/**305;** 40 |
| **Interactive,** 20,000: p99; µs | 74/183/**269;** 1,035 | 73/179/**266;** 1,022 | 226/**375/580;** 1,023, with 9% withheld |
| 30,000: committed; payments' p99; µs | 28,669; **1,003;** 857 | 29,871; **425;** 807 | 23,058; **3,717;** 994 |
| Provisional, 20,000: p99; µs | 129/133/154; 1,060 | 128/132/152; 1,053 | 125/128/147; 1,040 |
| **A node is killed:** its databases' wait; the others' (s); median refusal (ms) | 1.53; 0.56; 2.0 | 1.52; 0.42; 1.9 | 1.72; 0.56; 2.2 |
| It is paused | 2.88; 0.58; 3.6 | 2.76; 0.61; 2.7 | 2.95; 0.67; 4.2 |
| **Billing,** 8 GiB at 1,500: p99; µs | 92; 226 | 92; 236 | 92; 277 |
| 256 MiB at 1,500 | 110; 602 | 111; 643 | 119; 776 |
| 256 MiB at 3,000 | **267;** 556 | 111; 586 | **340;** 590 |
| **Waking:** the slowest after 1 s, and after 50 s (ms) | **542, 315** | **539, 577** | **619, 521** |
| **Fleet table:** three sums (s) | 0.51, 0.40, 0.36 | 0.43, 0.51, 0.41 | 0.46, 0.48, 0.43 |
| One invoice, three times | 0.34, 0.33, 0.35 | 0.41, 0.37, 0.47 | 0.36, 0.44, 0.38 |
| A sum is later by this when a node dies | 1.16 | 1.13 | 0.87 |

The role had `ALL` on its database and a `write_rate` of 1GB, on `dev --nodes 4 -- --threads=8`. Its load was `bench --addresses ... --user mill --merchants 1 --mix 55/45/0 --style pipeline --begin --connections 3600 --warm-up 5s --duration 8s`, after the same with `--load-only`.
Billing and waking ran side by side, and shared one disk.

**The restart at full size ran once, and we stopped it after 470 s,** while the load was catching up in its second round. So that round has no longest outage, and there was no final audit.
In `twice`, every node accepted connections after 15.2 s, and all databases had answered after 24.8. The longest outage was 26.3 s, none was given up, no node was fenced, and the load had caught up after 86 s. 0.2.0's format had [19 to 23 s](figures-of-earlier-builds.md#a-restart-of-every-node) there, on another machine. In `slow`, the first two were 10.9 and 22.9 s.

On another such machine, a `quick` build of e11d59d8 missed the bound for a paused node, with 3.24 and 3.35 s, and with 7.4 s while the host withheld 27%.

## What is left

- Run the restart to its end, three times, and `scale standby` on a release build. Its `twice` may have got slower at full size.
- One database's third run was slow, though its host withheld little. We do not know why.
- A node that had been quiet for 50 s did not answer within 250 ms. [One run](waking-idle-databases.md) after 100 s did. We do not know whether it was still fetching, or the shared disk was slow.
- Beyond memory a transaction takes 2.7 to 2.8 times the processor time, where we aim at twice.
