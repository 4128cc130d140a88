# Uploads carried no digest

Kind: bug. Area: bucket. Status: fixed.

Over TLS and on loopback we sent `UNSIGNED-PAYLOAD`, on the theory that neither lets a bit flip. That was wrong: TLS ends at a proxy or a sidecar.
A proxy that flipped one bit of one batch had it stored and acknowledged. The envelope's own checksum noticed only at recovery, when it was too late,
and every database of that node stayed out.

| Digest | Who checks it | |
|---|---|---|
| SHA-256 in the signature | Any server that checks signatures | **The default** |
| `x-amz-checksum-crc64nvme` | Newer servers. An older one ignores the header without a word | Far cheaper, but not safe as a default |
| `Content-MD5` | All | Slower than SHA-256 on processors that have instructions for that, and our library does not send it with a PUT |

We did not time them. If a variable turns the signing of bodies off, uploads carry the CRC-64, so no setting leaves them bare.

The local bucket checked no digest either, so no test could have shown the loss. It now checks every one that a request claims.
A server that checks nothing was still accepted, as an independent test of a3d88760, run by a model, pointed out. Now a node that starts, and a backup, send each server three uploads with a wrong bit,
beside the other probes, and refuse the bucket if one is stored. See `a_node_refuses_a_bucket_that_checks_no_digest`.

The test is `an_upload_that_is_damaged_on_its_way_is_sent_again_whatever_the_settings`, in `crates/lab/tests/unsound_buckets.rs`.
