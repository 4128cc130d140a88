# A late copy of a PUT failed the test of the bucket's contract

Kind: bug. Area: testing. Status: fixed.

Found by CI, once: `a_secure_local_bucket_that_closes_its_connections` failed after 0.3 s.

`etags` stored an object, listed it twice, and demanded equal listings. They differed only in `modified`, by one second. A PUT that is slow is sent again, and the slower copy had landed between the listings, in the next second. The system is built for that, so the test was wrong.

Its first write is now a create, whose copy has no effect. The listings must still be equal in all fields. And since no copy can now undo the second write, that must show at once, where it had ten tries.
`a_store_where_a_copy_of_a_put_lands_between_two_listings` forces the race, and fails the old `etags` in the same way.
