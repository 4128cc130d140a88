//! Sessions with more settings than a written case could list.

use anyhow::Result;

use crate::pair::Servers;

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
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trigger_may_name_a_setting_for_each_row() -> Result<()> {
    let servers = Servers::start().await?;
    let set_up = "CREATE TABLE t (id int); CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN \
            IF current_setting('guard.row' || NEW.id, true) IS NOT NULL THEN RETURN NULL; END IF; \
            PERFORM set_config('guard.row' || NEW.id, 'on', true); RETURN NEW; END $$; \
        CREATE TRIGGER guard BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION guard()";
    let look = "SELECT current_setting('guard.row0'), current_setting('Guard.Row1999'), current_setting('guard.row2000', true)";
    let too_long_to_travel = format!("SET app.long = '{}'", "x".repeat(5000));
    let mut script = vec![set_up.into()];
    script.extend((0..2000).chain([0, 1999]).map(|id| format!("INSERT INTO t VALUES ({id})")));
    script.extend([look, "SHOW guard.row7", &too_long_to_travel, look, "RESET ALL", look].map(String::from));
    script.extend((0..300).map(|id| format!("SET app.n{id} = 'on'; RESET app.n{id}")));
    script.push("SELECT current_setting('app.n0'), current_setting('app.n299')".into());
    servers.in_new_databases(0).await?.compare_script(0, &script).await?;
    Ok(())
}
