//! A clause that is parsed and then ignored is a wrong answer. The compiler reports a field of
//! `define::tree` that nothing reads, and this keeps anyone from going round that.

use std::{fs, path::Path};

/// The parser's nodes that `define` may name: expressions, queries, names and types.
const ALLOWED: &str = "DataType Expr Function FunctionArg FunctionArgExpr FunctionArguments Ident ObjectName Query \
    Value self";

fn check(path: &Path) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| check(&entry.unwrap().path()));
    }
    let text = fs::read_to_string(path).unwrap();
    // `Variant { .. }` only asks which variant it is. `Variant { one, .. }` would pass a new field over.
    let packed: String = text.split_whitespace().collect();
    assert!(!packed.contains(",..}"), "{} takes a node apart without naming every field", path.display());
    assert!(!text.contains("dead_code"), "{} lets a field go unread", path.display());
    for after in packed.split("ast::").skip(1) {
        let is_name = |letter: char| letter.is_alphanumeric() || letter == '_';
        let names = match after.strip_prefix('{') {
            Some(list) => list.split('}').next(),
            None => after.split(|letter| !is_name(letter)).next(),
        };
        for name in names.unwrap_or_default().split_terminator(',') {
            let is_allowed = ALLOWED.split(' ').any(|own| name == own);
            assert!(
                is_allowed,
                "{} uses the parser's {name}: read it in define/read instead",
                path.display()
            );
        }
    }
}

#[test]
fn definitions_leave_no_clause_unread() {
    check(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src/define"));
}
