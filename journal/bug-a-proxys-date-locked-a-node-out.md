# One refusal with a proxy's wrong date locked a node out

Kind: bug. Area: bucket. Status: fixed.

Found by an independent test of e8630075, run by a model.

`Signer::mend` took any refusal's `Date` for the bucket's time. A proxy replaces that header with its own. Later refusals bore the same wrong date, so the node saw no skew, and never went back.

A refusal's time is now only tried, for that one request, and is kept once the bucket has taken a signature of that time. S3's own `ServerTime` comes before the header. The test is `a_proxys_wrong_date_on_a_refusal_is_not_kept`.

The same tests found that a host with a capital letter was signed as typed and sent in lower case, so a node could not start. An endpoint's host is now put in lower case first: see `an_endpoint_leads_to_the_bucket_that_is_named`.
