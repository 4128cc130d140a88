# A proxy's page passed for "stored", and another for "no fence"

Kind: bug. Area: bucket. Status: fixed.

Found by an independent test of e8630075, run by a model.

A load balancer redirected uploads to a maintenance page for 1.5 s. An acknowledged COPY was gone, and its database unreadable. Another redirected reads to a web site whose 404 had the word `NoSuchKey`, and a deposed owner gave an old balance for 7 s.

## Cause

The HTTP library follows redirections, and turns a PUT into a GET. And `answers::check` believed every answer but a few kinds that it knew to be false. An earlier fix had added two such kinds.

## Fix

The default is reversed. Each kind of request has one form of answer, and all else is a failure, which is sent again.

| Means | Takes |
|---|---|
| Stored | 200, no body, and a bucket's ETag that is not the digest of nothing |
| Found | 200 or 206, a bucket's ETag, and no `text/html` |
| Absent, taken, past the end | That status, with an XML document whose root is `Error`. Absence takes the code `NoSuchKey` |

A bucket's ETag has 32 hexadecimal digits, or comes with a request's id. nginx and Apache give a file's time and size. `object_store` cannot be told to follow no redirection, so `stores/src/transport.rs` builds the client.
It reads the library's options for proxies, certificates, timeouts and the user agent. Those for HTTP/2 and for a timeout on reads, which no page named, are now ignored.

## What we did not do

- Demand `x-amz-request-id`. Not every service sends it, and the local bucket of e8630075 does not.
- Demand that the ETag be the body's MD5. It is not under KMS, and it would cost a second hash of every upload.
- Demand the checksum's echo once a bucket has given one. Servers of mixed versions behind one name would then lock a node out.

- Refuse `text/html` on an upload's empty answer. We did at first, and an independent test, run by a model, found that Google's service sends that.

That test also found that the first fix broke every cluster on MinIO. The library's `is_empty` on a request's body is inverted, so empty uploads were refused, and an empty page was taken for any other. Our local bucket's ETags are not MD5, and hid it.

So a proxy that copies S3's answer exactly, or that sends some requests to another bucket, still cannot be found out.

## Tests

`crates/lab/tests/impostors.rs` gives seven kinds of request each of 270 answers: 18 statuses, three kinds of header and five bodies. None may be believed, and the redirections' target must get no request. Its second test sees each request sent again.
