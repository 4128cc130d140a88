# A revised answer disagreed with a list of databases

Kind: bug. Area: sessions. Status: fixed.

`twins_come_and_go` failed in 2 of 60 seeds: one pipeline counted no databases in one statement, and two in the next. No release had this.

A transaction that lists the databases again moves its pins to the present, and then checks that the list is the same. The move could now revise answers that had not been sent.
If the check failed, the client got 40001, but also the revised answers before it, beside a list from the earlier moment.

We first suspected the cheaper census, which was as new, and found nothing wrong in it. The sign was that three statements had only two answers.

Once a transaction has a list, none of its answers is revised. Both seeds then passed. The story is the test.
