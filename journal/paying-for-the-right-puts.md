# Fewer PUTs for thin logs, and more for the sequencer

Kind: decision. Area: committing. Status: current.

## The problem

200 nodes at 60,000 tx/s paid $127 an hour for requests, and three nodes at 200 tx/s paid $1,700 a month. Nearly all of it was for logs that wrote
every 30 ms, however little they had. Meanwhile every payment waited for two objects of the one sequencer, which wrote every 7 ms and had at most 8 in flight.

## Measured

With `sim forecast`, on the simulated clock, one seed each. Work takes no time there. Before the change it gave $131 an hour and $1,674 a month for the two cases above.

The sequencer alone, for three nodes at 5,000 tx/s, with [carrying](carrying-batches.md). The p99 of writes and payments, in ms:

| Shortest gap | In flight | Payments for each object | 20-80 ms | `s3` | Its PUTs a second |
|---|---|---|---|---|---|
| 7 ms | 8 | 4 | 130, 151 | 177, 203 | 116 |
| 5 | 8 | 4 | 130, 149 | 175, 201 | 114 |
| 7 | 16 | 4 | 131, 154 | 173, 198 | 114 |
| 3.5 | 16 | 2 | 118, 140 | 163, 186 | 195 |
| 3.5 | 32 | 2 | | 163, 191 | 199 |
| **3.5** | **16** | **3** | 126, 146 | 169, 193 | 156 |

The last row also has the logs' wider gaps. A decision waits for the second quickest of the objects that list it, so more objects send its second copy sooner
and give it more chances. A sealer now makes 16 seals in place of 8.

The logs alone:

| | Longest gap | p99 of reads, writes, payments | Logs' PUTs a second |
|---|---|---|---|
| 20 nodes at 6,000 tx/s, 1 ms a hop, with the quicker sequencer | 33 ms | 109, 147, 171 | 671 |
| | 57 | 130, 165, 196 | 391 |
| 3 nodes at 200 tx/s | 33 | 105, 120, 210 | 88 |
| | 55 | 126, 140, 225 | 55 |
| | **60** | 132, 138, 219 | 53 |

So on thin logs a third of the bill costs 25 ms. We took that, since the protocol's waits stay under 250 ms. `--batch-window 5ms` buys the time back.
A client that is alone, whose last batch held one item and has been stored, waits for no company. That adds 2 PUTs a second to the three nodes.
A few clients in a closed loop do wait longer than before.

Together with carrying, 200 nodes at 60,000 tx/s went from 111, 164 and 184 ms at $131 an hour to 135, 172 and 194 ms at $81. The aim was $80, and that run is too short for snapshots.
Eight nodes went from 91, 148 and 164 ms at $17 to 81, 120 and 136 ms at $20, and from 17 to 46 MB/s of uploads.

## Not built

- **Confirming reads with a GET.** Reads have 120 ms to spare, and a log that has any writes would send its PUTs all the same, so it would add to the bill.
- **Telling participants a decision directly.** A payment has 11 hops, and this is none of them. It would save one hop for writes that wait behind a payment, and double the sequencer's messages.
- **A shorter gap while a prepare waits.** [It was tried before](pacing-thin-logs.md): at 200 nodes a prepare is nearly always waiting.
