//! The last release cannot read a heap's catalog. The active format is the process's, so this file has one test.

#[allow(dead_code)]
mod support;

use support::Database;

fn catalog_format(script: &str) -> String {
    let mut database = Database::new();
    assert!(!database.run(script).contains("ERROR") && database.run("VACUUM FULL") == "VACUUM");
    let first_byte = "SELECT hex(substr(catalog, 1, 1)) FROM \"bucketbound catalog\"";
    let reader = sql::file::reader_of(&database.image).unwrap();
    reader.sqlite().query_row(first_byte, (), |row| row.get(0)).unwrap()
}

#[test]
fn no_table_is_a_heap_until_the_upgrade_is_finished() {
    let wide = "CREATE TABLE t (id uuid PRIMARY KEY, memo text)";
    assert_eq!(catalog_format(wide), "08");
    assert_eq!(catalog_format("CREATE TABLE t (id int PRIMARY KEY, memo text)"), "07");
    bucket::format::begin_with_the_oldest();
    assert_eq!(catalog_format(wide), "07");
}
