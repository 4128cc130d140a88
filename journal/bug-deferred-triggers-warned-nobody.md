# Deferred triggers warned nobody

Kind: bug. Area: sessions. Status: fixed.

An independent test of a3d88760, run by a model, heard none of the warnings that a deferred trigger raised, and `currval` missed what it drew. The answer of the statement that fires those triggers was dropped.

It is now `Run::unanswered`. A whole transaction gets its notices and values with its last answer on that database, so they come a little before PostgreSQL's would. An interactive one gets them with COMMIT.

The test is `a_client_hears_what_deferred_triggers_raise_and_draw`.
