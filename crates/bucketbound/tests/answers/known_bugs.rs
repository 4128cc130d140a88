//! Open bugs, as cases that get another answer than PostgreSQL's. When one is fixed, its case moves to `cases/`.

use crate::written::differs;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "FETCH ALL")]
async fn known_bug_a_definers_cursor_is_read_as_its_owner() {
    differs(
        "CREATE ROLE lender; CREATE ROLE caller; CREATE TABLE t (who text); INSERT INTO t VALUES ('lender'), ('caller')\n\
         GRANT SELECT ON t TO lender; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (who = current_user)\n\
         CREATE FUNCTION lend(c refcursor) RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN OPEN c FOR SELECT who FROM public.t; RETURN c; END'\n\
         ALTER FUNCTION lend OWNER TO lender\n\
         BEGIN; SET LOCAL ROLE caller; SELECT lend('c')\n\
         FETCH ALL c",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SELECT current_setting")]
async fn known_bug_a_setting_of_stored_code_that_failed_is_null() {
    differs(
        "DO $$ BEGIN PERFORM set_config('app.actor', 'ann', false); RAISE 'no'; END $$\n\
         SELECT current_setting('app.actor', true)",
    )
    .await;
}
