//! An error's message is for people, and RAISE can spell any. So `front` and `node` decide by its state and its `Halt`.

use std::{fs, path::Path};

use syn::{Expr, punctuated::Punctuated, visit::Visit};

/// The functions that may read one. None of them sends anything again.
const ALLOWED: [(&str, &str); 4] = [
    // These two read what the parser and the binder have said, before any stored code has run.
    ("session/local.rs", "run_without_tables"),
    ("session/presumed.rs", "is_ungrammatical"),
    // It only words another message.
    ("session/transaction.rs", "not_committed"),
    // Drivers go by PostgreSQL's words for a plan that has changed.
    ("wire/reply.rs", "error"),
];

/// The functions in which a message is compared, searched or matched.
#[derive(Default)]
struct Readers {
    function: String,
    found: Vec<String>,
}

fn is_message(expr: &Expr) -> bool {
    match expr {
        Expr::Field(it) => matches!(&it.member, syn::Member::Named(name) if name == "message"),
        Expr::Reference(it) => is_message(&it.expr),
        Expr::Unary(it) => is_message(&it.expr),
        Expr::Paren(it) => is_message(&it.expr),
        Expr::Index(it) => is_message(&it.expr),
        Expr::MethodCall(it) => is_message(&it.receiver),
        _ => false,
    }
}

impl Visit<'_> for Readers {
    fn visit_signature(&mut self, signature: &syn::Signature) {
        self.function = signature.ident.to_string();
    }

    fn visit_expr(&mut self, expr: &Expr) {
        let reads = match expr {
            Expr::Binary(it) => {
                matches!(it.op, syn::BinOp::Eq(_) | syn::BinOp::Ne(_))
                    && (is_message(&it.left) || is_message(&it.right))
            }
            Expr::MethodCall(it) => {
                !it.args.is_empty() && is_message(&it.receiver)
                    || it.method == "contains" && it.args.iter().any(is_message)
            }
            Expr::Match(it) => is_message(&it.expr),
            _ => false,
        };
        self.found.extend(reads.then(|| self.function.clone()));
        syn::visit::visit_expr(self, expr);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        let arguments = call.parse_body_with(Punctuated::<Expr, syn::Token![,]>::parse_terminated);
        for argument in arguments.iter().flatten() {
            self.found.extend(
                (call.path.is_ident("matches") && is_message(argument)).then(|| self.function.clone()),
            );
            self.visit_expr(argument);
        }
    }

    /// Inline modules are tests.
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}
}

fn readers_in(text: &str) -> Vec<String> {
    let mut readers = Readers::default();
    readers.visit_file(&syn::parse_file(text).unwrap());
    readers.found
}

fn check(path: &Path) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| check(&entry.unwrap().path()));
    }
    if path.extension().is_none_or(|it| it != "rs") || path.ends_with("tests.rs") {
        return;
    }
    for function in readers_in(&fs::read_to_string(path).unwrap()) {
        assert!(
            ALLOWED.iter().any(|(file, name)| path.ends_with(file) && *name == function),
            "{function} in {} goes by an error's message: give the error a Halt",
            path.display()
        );
    }
}

#[test]
fn no_code_goes_by_an_errors_message() {
    for name in ["front", "node"] {
        check(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src"));
    }
}

#[test]
fn each_way_to_read_a_message_is_seen() {
    let ways = [
        "it.message == other",
        "other != &*it.message",
        "it.message.ends_with(END)",
        "it.message.to_lowercase().contains(WORD)",
        "KNOWN.contains(&it.message.as_str())",
        "match &it.message[..] { _ => true }",
        "matches!(&*it.message, \"words\")",
    ];
    for way in ways {
        assert_eq!(readers_in(&format!("fn decide() {{ {way}; }}")), ["decide"], "{way}");
    }
    assert!(readers_in("fn show() { log(&it.message, it.message.clone()); }").is_empty());
}
