//! What is left when a COMMIT fails, or is never reached.

use lab::client::Failure;

use super::{behind, function, on_three_nodes, two_after};

#[test]
fn a_deferred_triggers_draw_is_kept_across_databases() {
    on_three_nodes(async |cluster| {
        let set_up = format!(
            "CREATE SEQUENCE s; {};
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON noise INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()",
            function("late()", "trigger", "RAISE 'see case %', nextval('s')")
        );
        let (mut client, _) = two_after(cluster, &set_up).await;
        let both = "INSERT INTO noise VALUES (1); UPDATE mill.public.balance SET cents = 0";
        assert_eq!(client.say(both).await, "P0001");
        client.say(&format!("BEGIN; {both}")).await;
        assert_eq!(client.say("COMMIT").await, "P0001");
        assert_eq!(client.say("SELECT nextval('s')").await, "3");
    });
}

#[test]
fn no_id_is_told_that_a_question_takes_back() {
    on_three_nodes(async |cluster| {
        let audit = function("audit()", "void", "DELETE FROM noise; PERFORM current_setting('work_mem')");
        let (mut first, mut second) = two_after(cluster, &format!("CREATE SEQUENCE s; {audit}")).await;
        assert_eq!(first.say("BEGIN; INSERT INTO noise VALUES (nextval('s'))").await, "");
        let rest = "INSERT INTO noise VALUES (nextval('s')) RETURNING n; SELECT audit(); COMMIT";
        let Err(Failure::Refused(refusal)) = first.0.query(rest).await else { panic!("it asked nothing") };
        let next = second.say("SELECT nextval('s')").await;
        assert!(
            refusal.answers.iter().all(|answer| answer.rows[0].text(0) != Some(&next)),
            "{next} was given twice"
        );
    });
}

#[test]
#[should_panic(expected = "both were given the row")]
fn known_bug_returning_takes_no_lock_before_an_unreached_commit() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "SELECT").await;
        let claim = "UPDATE balance SET cents = 0 WHERE cents > 0 RETURNING cents";
        let stopped = format!("BEGIN; {claim}; SAVEPOINT s; SELECT 1 / cents FROM balance; COMMIT");
        assert_eq!(first.say(&stopped).await, "22012");
        first.say("ROLLBACK TO s").await;
        let told = behind(cluster, (&mut second, claim), (&mut first, "COMMIT")).await;
        assert_eq!(told, ["", ""], "both were given the row");
    });
}
