# The billing example reported "insufficient funds" for an invoice that was then paid

Kind: bug. Area: operations. Status: fixed.

**How it showed.** A paused node held a payment unread, and the connection was dropped. The retry found too little money, a deposit came,
and the node woke and committed the first try. The example also raised 40001 for an invoice that an earlier try had paid.

**Cause.** It reported the last try's failure as the invoice's. Besides, it waited for ever on a paused node, and debited the payer
when the payee had no account.

**Fix.** Each payment also inserts an attempt's number. Before the example reports a refusal, it inserts that number itself and looks
whether the invoice is paid, so no request that is still on its way can commit. Remembering the doubt in memory would not have outlasted
the caller's own restart. A refused invoice can be paid later, under the next number. Every other failure is `OutcomeUnknown`. A try is
given up after 20 s, and a missing account fails the transaction.

**Cost.** One more row for each payment, one more trip for a refusal, and one for each earlier refusal of the same invoice.

**Test.** `the_example_reports_a_failure_only_once_no_earlier_try_can_commit`, in `clients`.

**An attempt to break it,** by someone who did not write it. Six callers that hung up after 0.4 s paid between three merchants who were often short, while two nodes were killed or paused 13 times.
All 767 invoices that it called paid were, none of the 505 that it refused was, and each balance agreed.
