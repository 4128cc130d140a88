# Refusals and delays that came with other fixes

Kind: bug. Area: committing. Status: open.

Two independent tests of 302133f3, run by models, found these. None needs a fault, and none stores anything wrong. No fix has been tried.

| What happens | Since | Cause, and a fix to try |
|---|---|---|
| `HAVING grouping()` over a subquery that calls a writing function gets 0A000 | f65f5e8a | Reported, and not tried again after 81e43d61 |
