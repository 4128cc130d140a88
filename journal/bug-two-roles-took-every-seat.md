# Two roles could take every seat, the platform's too

Kind: bug. Area: security. Status: fixed.

**How it showed.** Two merchants' roles each opened connections until they were refused. After that only the administrator could log in to that node, so billing stopped there.

**Cause.** A role gets half of the seats, and nothing bounded two of them together. Any fixed share has that fault for some number of roles.

**Fix.** When no seat is free, the merchant's role that has most gives one up: for a role that has under half as many, and for the platform while merchants have over half of the seats.
Keeping seats empty for the platform would have wasted them where it has no use for them, and done nothing for a third merchant.

**Cost.** On a full node a session can be ended with 57P01, which PostgreSQL would not do. An idle one goes first. Up to 512 may be on their way out beyond `--max-connections`.

**A refused login took a seat too.** The other session was ended before the login's `CONNECTION LIMIT`, database and settings were checked. A login on a full node now stands without a seat until it has
passed all those, and counts towards the limits meanwhile. It is among the 512, of which one role may have half, so more logins than that at once get 53300.

**Tests.** `no_roles_keep_the_platform_or_another_merchant_from_its_seats` and `a_refused_login_costs_no_other_merchant_a_seat`.
