# Some writes of a saturated database wait for five seconds

Kind: bug. Area: speed. Status: open.

`bench --nodes 2 --merchants 1 --connections 2500` on a host that was short of processors gave invoices a p99 of 5.2 s, with about a thousand retries, while payments in the same database had 0.3 to 0.5 s.
It happened in three of four runs of 7aed8a29, and in one of five of a build that gave the database a lane. Every answer was right.

The cause is not known. Our guess is that runs which lose their processor put the database in debt, that its budget is then too small to plan an invoice in place, and that those invoices queue for threads.

It came again, at about 4 s, in one run each of two later builds on a busy host. One of them also refused 34 writes after 4 s.

The constants fit the guess. A tenant in debt has 10,000 steps, and checking a statement's grammar costs 1,500 and 150 for each token of its outline.
The thing to try is to give such a tenant the full budget again, a few times a second, when the small one runs out.
