# A follower stopped at a bulk update

Kind: bug. Area: operations. Status: fixed.

An independent test, run by a model, found that one UPDATE of 100,000 rows stopped `import --follow` with 53200 on a node of 1 GiB. a3d88760 took that, and stopped before 150,000.

Each statement had come to [check its own count](bug-a-follower-showed-half-a-payment.md), which made it longer and gave it a result. A node held them all at once.

A lone transaction of over 10,000 statements now goes in pieces of plain statements, and the command checks their counts before it sends COMMIT. Such a node then took 250,000, and refused at 310,000.
Smaller queries of the longer statements had not helped. Merging rows into one statement would go further, but could meet a unique key in another order than the source did.

The test is `a_bulk_update_arrives_at_a_small_node_whole_or_not_at_all`.
