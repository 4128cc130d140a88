# A procedure across databases compared a merchant's enum as text

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** `IF r.status >= 'sent'` was true of `void`, so a void invoice was paid. In the same test, a procedure's `RAISE` hid the "duplicate key" of an earlier `EXECUTE`, so the retry of a committed payment was told that it had expired.

**The cause.** The procedure runs on an image that lacks the merchant's types, and takes their values as text. And the statements whose answers it does not read are sent at its next pause, which a failure never reached.

**The fix.** Such a field of a record is marked, and each statement that names it is checked when it is planned. It may be passed on, shown, cast or tested for equality. Anything else gets 0A000. We did not refuse all such fields, since `r.status = 'sent'` is common and was right. A procedure that fails now hands over its unsent statements with its error, and the first error among them comes first.

**The test.** `a_value_of_a_merchants_own_type_is_passed_on_but_not_taken_for_text` and `a_statements_error_comes_before_what_the_procedure_raises_later`, in `crates/front/tests/front/procedures.rs`.
