# A COPY of over a megabyte runs as several statements

Kind: bug. Area: sql. Status: open.

Found by an independent test of a3d88760, run by a model.

**How it shows.** A `STABLE` function in a default sees the rows of the COPY's earlier megabytes. With `max(batch) + 1`, each megabyte gets a batch of its own, and there is no error.

**Cause.** `finish_copy`, in `front/src/session/copying.rs`, sends each batch as a statement. Only foreign keys are carried from one to the next.

**What is left to try.** No fix has been tried. The engine could take a run of `Piece::Early` statements and the last one as one, as it does the batches of a staged COPY. That would also end the refusal of statement triggers.
A refusal would not do, since the manual promises a COPY of any size.

**Test.** `known_bug_a_stable_default_sees_the_earlier_rows_of_a_large_copy`.
