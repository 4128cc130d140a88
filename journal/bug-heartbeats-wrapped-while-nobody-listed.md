# After minutes without a listing, healthy nodes gave each other up

Kind: bug. Area: failover. Status: fixed.

**How it showed.** LIST failed for three or four minutes while PUT worked. Fifteen seconds after it came back, nodes declared their peers gone.

**Cause.** A heartbeat's counter wraps at 64, and one up to 20 behind the last that was seen is taken for a late copy. After 44 to 64 unseen beats, new ones looked so for up to 84 s.

**Fix.** After two minutes without a listing, a node forgets the counters that it has seen. A node that died meanwhile is given up a whole lease later, as before.

**Test.** `no_node_is_given_up_after_minutes_without_a_listing`.
