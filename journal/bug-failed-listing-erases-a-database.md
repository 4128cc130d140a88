# A listing that failed with status 200 was taken for an empty folder

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** S3 and proxies can answer a LIST with `200 OK` and an error in the body. When that happened to the listing of a
database's snapshots during a takeover, the new owner found none, served the database as absent, and published that. `verify` passed.
The listings of leases, nodes, pins and databases could be misread in the same way.

**Cause.** The S3 library takes any XML, and most HTML, for a listing with no keys. It also ignores `IsTruncated`.

**Fix.** `stores/src/answers.rs` sees each answer before the library does. A listing must be a whole `ListBucketResult` that says
whether it is truncated, has a token if it is, and has only keys under the prefix that was asked for. Any other answer to a LIST, and
an error document or a web page in answer to any request, is a failed request, and is sent again. A download that has an ETag is an object,
and is left to its checksum. The listing is still parsed once, so this costs nothing.

**Tests.** `only_a_whole_listing_is_taken_for_one` and `a_failure_with_status_200_fails_any_request`, in `lab/tests/false_answers.rs`.
