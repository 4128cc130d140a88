//! Sessions with more settings than a written case could list.

use anyhow::Result;

use crate::{pair::Servers, wire::Request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_undone_setting_is_empty_however_many_there_are() -> Result<()> {
    let servers = Servers::start().await?;
    let undone = |hundred: usize| {
        let sets =
            String::from_iter((0..100).map(|number| format!("SET app.n{} = '1'; ", 100 * hundred + number)));
        format!("BEGIN; {sets}{}", ["ROLLBACK", "COMMIT; RESET ALL"][hundred % 2])
    };
    for mut pair in [servers.pair(0).await?, servers.in_new_databases(1).await?] {
        let mut script = Vec::from_iter((0..6).map(undone));
        script.extend(
            [
                "CREATE FUNCTION seen(name text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(name, true); END'",
                "SET app.actor = 'ann'",
                "SELECT current_setting('app.n49', true), current_setting('app.n599'), current_setting('app.never', true)",
                "SELECT seen('app.n49'), seen('app.n599'), seen('app.never'), seen('app.actor')",
            ]
            .map(String::from),
        );
        pair.compare_script(0, &script).await?;
        let too_many = Vec::from_iter((6..20).map(undone)).join("; ");
        assert_eq!(pair.ours.send(&Request::parse(&too_many)).await?.state, "54000");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "SET LOCAL guard.row")]
async fn known_bug_a_session_runs_out_of_names_for_settings() {
    let sets = String::from_iter((0..2000).map(|number| format!("SET LOCAL guard.row{number} = '1'; ")));
    crate::written::differs(&format!("BEGIN; {sets}COMMIT")).await;
}
