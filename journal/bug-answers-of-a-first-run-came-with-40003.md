# The answers of a first run came with 40003

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A whole transaction that ran step by step was given an invoice number and then 40003. It had committed, under another number.

**The cause.** COMMIT runs the statements again and revises their replies. When its own reply was lost, the old ones left unrevised.

**The fix.** The session takes those replies back, and reports 40003 on the transaction's first statement, as for any whole transaction. The reference model of a session took any failed statement to mean that no commit followed. It now looks on past one that is under a savepoint.

**The test.** `no_answer_of_a_first_run_comes_with_an_unknown_outcome`, in `crates/sim/tests/crossed/cases.rs`.
