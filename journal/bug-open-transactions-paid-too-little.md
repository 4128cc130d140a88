# An open transaction paid too little for its pages

Kind: bug. Area: security. Status: fixed.

**How it showed.** A transaction that wrote in small statements held 150 MiB of a share of 144.

**Cause.** A running statement is charged 5,120 bytes for a page, which is what it takes. Between statements the charge was 4,096, and an eighth to spare.

**Fix.** It is 5,120 there too. Only a thirty-second is added to spare, so that one transaction does not keep another from memory that it never uses.

**Cost.** Such a transaction meets 53200 an eighth sooner, and its pages are counted four times as often.

**Test.** `an_open_transaction_pays_for_its_pages_as_the_allocator_rounds_them`, in `operations`.
