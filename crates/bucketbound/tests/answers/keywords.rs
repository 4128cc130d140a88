//! Every word that our parser knows, and PostgreSQL does not reserve, as the name of a table or a function.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use sqlparser::keywords::ALL_KEYWORDS;

use crate::{pair::Servers, written::play};

/// Plays the lines that `uses` gives for each word.
async fn play_each_word(is_name: fn(&str) -> bool, uses: fn(&String) -> String) -> Result<()> {
    let words = ALL_KEYWORDS.iter().map(|word| word.to_lowercase());
    let words = Vec::from_iter(words.filter(|word| is_name(word) && !word.contains('-')));
    let cases = Vec::from_iter(
        words.chunks(64).map(|it| format!("names\n{}", String::from_iter(it.iter().map(uses)))),
    );
    let servers = Servers::start().await?;
    let plays = stream::iter((0..).zip(&cases)).map(|(number, case)| play(&servers, number, case));
    let (_, problems): (Vec<_>, Vec<_>) = plays.buffered(8).try_collect().await?;
    assert!(problems.concat().is_empty(), "{}", problems.concat().join("\n"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_may_have_any_unreserved_keyword_for_its_name() -> Result<()> {
    let uses = |name: &String| {
        format!(
            "BEGIN; CREATE TABLE {name} (n int); INSERT INTO {name} (n) VALUES (1); INSERT INTO {name} VALUES (2); \
             UPDATE {name} SET n = 3 WHERE n = 1; DELETE FROM {name} WHERE n = 2; SELECT n FROM {name}\nROLLBACK\n"
        )
    };
    play_each_word(|word| !catalog::postgres::is_reserved(word), uses).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_function_may_have_any_unreserved_keyword_for_its_name() -> Result<()> {
    let uses = |name: &String| {
        let may_refuse = if ["json_table", "openjson"].contains(&&**name) { "? " } else { "" };
        format!(
            "CREATE FUNCTION {name}(n bool, m bool, o bool) RETURNS int LANGUAGE sql AS 'SELECT 7'\n\
             SELECT {name}(true, true, true)\nSELECT 1 + {name}(true, true, true)\n{may_refuse}SELECT * FROM {name}(true, true, true)\n"
        )
    };
    play_each_word(|word| values::quote_identifier(word) == word && !values::is_builtin(word), uses).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyword_that_is_a_value_is_not_taken_for_a_table() -> Result<()> {
    let case = "values\nCREATE TABLE \"current_date\" (n int); CREATE TABLE \"user\" (n int)\n\
        ? SELECT count(*) FROM current_date\n? SELECT count(*) FROM user\nSELECT count(*) FROM \"user\"";
    assert_eq!(play(&Servers::start().await?, 0, case).await?.1, [""; 0]);
    Ok(())
}
