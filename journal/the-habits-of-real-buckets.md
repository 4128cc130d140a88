# Living with DNS, keys that end, and a bucket that checks the date

Kind: decision. Area: bucket. Status: current.

Tests by a model put proxies with S3's documented habits before the local bucket, which had no TLS, checked no signature and never closed a connection. No real bucket was reached.

| Habit | Before | Now |
|---|---|---|
| A connection ends after 100 requests, and DNS then fails | Every node stopped within 10 s | Commits go on |
| An agent renews the keys in `~/.aws`, and the old ones expire | Every node stopped in the same second | The longest wait was 0.2 s |
| A signature that is 15 minutes off is refused | A node whose clock jumped was locked out | The same 0.2 s |
| A delete fails for single keys, with status 200 | Taken for a broken connection: two minutes, and then a wrong message. A key in another spelling was a panic | Named in 2 s |
| A private authority | `AWS_CA_BUNDLE` was ignored, with the same two minutes | It serves |
| Object Lock wants a checksum, and a KMS key has a region | A backup was refused | It is made |

## Which library

| Option | Verdict |
|---|---|
| AWS's whole SDK for S3 | Very large, for five kinds of request. It retries and believes answers as we must not |
| Our own client, on `reqwest` | We parse most answers ourselves already. But users' settings for proxies, encryption and addressing would all have to be written again |
| `object_store` builds requests, `aws-sigv4` signs them, and `aws-config` reads profiles | Chosen. It adds 20 crates, and changes no feature of those that we had |

`object_store` signs only by the machine's clock. To sign again only while there is a skew would have left a path that nobody runs, so it now signs nothing. Its SHA-256 is reused, and is sent as the checksum too.
Under cachegrind, `check-bucket --duration 8s` took 857,000 instructions for each of its 1,970 requests before, and 877,000 after, start and forecast included. That is one run of each, in the dev profile.

It still fetches the keys of a web identity, a container or a machine, because `aws-config` takes those settings only from the process's environment, and a backup's two buckets may differ. Logins are left out, since they need two more of AWS's clients, and a program can stand in.

## Keys and dates

A refusal that may be about the signature renews the keys or corrects the clock, and the request is sent once more. It has had no effect, so "already exists" still cannot mean our own first try. Only refusals move the clock, or one server with a wrong date would spoil requests to all the others.

My first version asked an issuer at most once a second, for any reason. But a role's keys are asked for every second anyway, and answered from memory, so a refusal never got its turn. `a_roles_keys_that_are_refused_before_their_end_are_renewed` found that.

## Addresses

Always to use a kept answer first would never wait. But a quiet node makes a connection every 100 s, and S3 takes servers out by DNS. So a connection waits 20 ms for a fresh answer, and not at all while look-ups are failing.
Kept addresses are in memory only, so a node cannot start without DNS. Nor can it dial a peer that advertises a name.

## The local bucket

`--secure-bucket`, `--requests-per-connection` and `--slow-connections` give it these habits. They are off by default, so that figures stay comparable and tests do not pay for TLS. The signatures were also tried against MinIO and versitygw.

Month-end ran with `bench --nodes 3 --merchants 500 --rate 1000 --duration 15s`, in the dev profile, on 32 cores with a load of over 50. Every answer was right. The times show only that TLS makes no large difference, and no figure of a release build has it yet.

| The bucket | Nodes' processor time (µs a transaction) | p99 of payments (ms) |
|---|---|---|
| As usual | 766, 618, 691 | 386, 237, 241 |
| `--secure-bucket --requests-per-connection 100`, alternately with those | 659, 653, 688 | 248, 249, 238 |
| The same, and `--slow-connections 10` | 706 | 295 |

A slow connection goes back into the pool once its request has lost to a hedge, and is used again. Closing it might win that last row back, and has not been tried.

**Between nodes,** six of them sent each other 1,117 bytes for each of 29,729 transactions, by `ss`, with TLS and pings but without TCP's headers. The manual's estimate of that bill comes from this one run.

## Not done

The outages that last as long as [one server of the bucket is dead](bug-a-part-of-the-bucket-answers-nobody.md) remain.
