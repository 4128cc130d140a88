# A bucket without order was accepted, and a wrong setting was called unreachable

Kind: bug. Area: bucket. Status: fixed.

**Order.** A node's first check tried only create-if-absent. A bucket that lists in another order, as S3's directory buckets do, took every write,
and a later node missed the newest snapshot. The check now also lists seven keys whose order by bytes is not that of numbers, of a dictionary or of folders:
by the start of a name, after a key, and with a limit. That costs seven PUTs and two LISTs, beside the other checks. One sample proves little, so the S3 client
also refuses any later listing that is out of order or begins too early.

**Settings.** S3 answers 400 to an expired token and to a signature for another region. We took every 400 for a passing fault, tried for two minutes,
and blamed the network. A 400 with a code is now a refusal, unless the code is about that one transfer, such as `BadDigest` or `RequestTimeout`.
A request to the wrong region's endpoint gets a 301 with no `Location`. Our list of refusals had 301, but the library drops that status, so it never matched.
We now read the answer first, and name the region that it gives. A node that is starting ends within two seconds of a refusal. A running one goes on trying, as before.

The tests are in `crates/lab/tests/unsound_buckets.rs`.
