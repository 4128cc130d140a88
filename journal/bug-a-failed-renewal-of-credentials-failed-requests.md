# A failed renewal of credentials failed requests

Kind: bug. Area: bucket. Status: fixed.

The S3 library renews temporary credentials in their last five minutes, under a lock that every request takes. If the issuer failed, so did the request.
If it hung, all requests waited with it, and the node would lose its lease with valid credentials in hand.

Requests now use the credentials that were last issued. At most once a second, one task asks the library for newer ones, and gives it ten seconds.
We kept the library's sources, since it knows four of them. It does not tell us when credentials expire, so expired ones are still sent. The bucket refuses those, and the request is retried.

`requests_go_on_while_credentials_cannot_be_renewed` has a mock issuer on loopback fail, hang and recover. No real issuer was tried.
