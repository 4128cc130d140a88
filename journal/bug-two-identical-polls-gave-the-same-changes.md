# Two identical polls in one statement both gave the changes

Kind: bug. Area: history. Status: fixed.

It was a lead from an independent reading of the feed, by a model. A statement runs again after each call that its session makes, and finds the rows by the call's arguments. So a second call with the same arguments got the first one's rows.

Each run now notes its polls, and a second gets 0A000, as one with other arguments did. The slot stays where it was. Polls from several sessions at once were right already.

The test is `identical_polls_give_a_change_once`.
