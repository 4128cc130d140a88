# A backlog was too large to follow

Kind: bug. Area: operations. Status: fixed.

`import --follow` joins many of the source's transactions into one, which may write 64 MiB of pages in each database. It guessed that 2,000 rows would fit.
But an UPDATE of a short column can rewrite a wide row. Forty such transactions, on rows of 2 MB, gave 54000. A new run would read the same backlog into the same batch. Nothing was lost.

No count of rows or bytes can tell how many pages a statement writes. So a batch that meets a limit is now read from the slot again, with half as many transactions.
Each batch that commits lets the next be a little larger. The limit of 2,000 rows has gone.

`a_backlog_that_is_too_much_for_one_transaction_is_applied_in_several` holds that. Its steps, run by hand on the build before, gave the 54000.
