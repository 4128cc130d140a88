# A poll in a WITH query that was read twice was refused

Kind: bug. Area: history. Status: fixed.

An independent test of 302133f3, run by a model, got 0A000 for it.

SQLite evaluated the call for each reader, and the second evaluation was taken for [another poll](bug-two-identical-polls-gave-the-same-changes.md).

A poll that reads no outer row now keeps its rows for the whole statement, however often SQLite copies it. Two calls are still refused, and so is one that is made for each row of an outer query.

The test is `a_poll_in_a_with_is_made_once_however_often_it_is_read`.
