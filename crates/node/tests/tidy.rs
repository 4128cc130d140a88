//! The core can be read one file at a time only while its files do not all import each other.
//!
//! A file depends on every file that defines something it names. Re-exports are followed to the definition.

use std::{collections::BTreeMap, fs, path::Path};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use syn::{UseTree, visit::Visit};

const LARGEST_CYCLE: usize = 4;

/// The segments of a path, such as `["wal", "log"]`.
type Segments = Vec<String>;

#[derive(Default)]
struct File {
    /// What each `use` brings into scope.
    imports: BTreeMap<String, Segments>,
    /// The paths that it uses, other than only to re-export them.
    mentions: Vec<Segments>,
}

impl File {
    fn import(&mut self, tree: &UseTree, prefix: &[String], is_reexport: bool) {
        let with = |last: &syn::Ident| [prefix, &[last.to_string()]].concat();
        let (name, path) = match tree {
            UseTree::Path(path) => return self.import(&path.tree, &with(&path.ident), is_reexport),
            UseTree::Group(group) => {
                return group.items.iter().for_each(|it| self.import(it, prefix, is_reexport));
            }
            UseTree::Name(name) => (name.ident.to_string(), with(&name.ident)),
            UseTree::Rename(rename) => (rename.rename.to_string(), with(&rename.ident)),
            UseTree::Glob(_) => ("*".into(), prefix.to_vec()),
        };
        self.mentions.extend((!is_reexport).then(|| path.clone()));
        self.imports.extend((path[0] != name).then_some((name, path)));
    }
}

impl Visit<'_> for File {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.import(&item.tree, &[], !matches!(item.vis, syn::Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        // A lone name in lower case is a variable, even if a module has the same name.
        let segments: Segments = path.segments.iter().map(|it| it.ident.to_string()).collect();
        if segments.len() > 1 || segments[0].starts_with(char::is_uppercase) {
            self.mentions.push(segments);
        }
        syn::visit::visit_path(self, path);
    }

    /// Inline modules are tests.
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}

    /// `pub(crate)` names nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

/// A crate's files, by the paths of their modules.
#[derive(Default)]
struct Crate(BTreeMap<Segments, File>);

impl Crate {
    fn add(&mut self, module: Segments, text: &str) {
        self.0.entry(module).or_default().visit_file(&syn::parse_file(text).unwrap());
    }

    fn read(&mut self, folder: &Path, module: &[String]) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_stem().unwrap().to_string_lossy().into_owned();
            let is_parent = name == "mod" || name == "lib";
            let module = if is_parent { module.to_vec() } else { [module, &[name]].concat() };
            if path.is_dir() {
                self.read(&path, &module);
            } else if path.extension().is_some_and(|it| it == "rs") {
                self.add(module, &fs::read_to_string(path).unwrap());
            }
        }
    }

    /// The module that defines what `path` means in `module`. For another crate's, it is `module` itself.
    fn resolve<'a>(&'a self, module: &'a [String], path: &[String]) -> &'a [String] {
        let Some((first, rest)) = path.split_first() else { return module };
        match (&**first, self.0.get_key_value(&[module, &path[..1]].concat())) {
            ("crate", _) => self.resolve(&[], rest),
            ("super", _) => self.resolve(&module[..module.len() - 1], rest),
            ("self", _) => self.resolve(module, rest),
            (_, Some((child, _))) => self.resolve(child, rest),
            (_, None) => match self.0[module].imports.get(first) {
                Some(imported) => self.resolve(module, &[imported, rest].concat()),
                None => module,
            },
        }
    }

    fn largest_cycle(&self) -> Vec<String> {
        let mut graph: DiGraphMap<_, ()> = DiGraphMap::new();
        for (module, file) in &self.0 {
            for path in &file.mentions {
                graph.add_edge(&module[..], self.resolve(module, path), ());
            }
        }
        let largest = tarjan_scc(&graph).into_iter().max_by_key(Vec::len).unwrap();
        largest.into_iter().map(|module| format!("crate::{}", module.join("::"))).collect()
    }
}

#[test]
fn no_import_cycle_has_more_than_a_few_files() {
    for name in ["node", "protocol", "syntax", "catalog"] {
        let mut files = Crate::default();
        files.read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src"), &[]);
        let cycle = files.largest_cycle();
        assert!(
            cycle.len() <= LARGEST_CYCLE,
            "in {name}, each of these imports all the others, if indirectly: {cycle:?}"
        );
    }
}

#[test]
fn a_cycle_is_seen_through_reexports_and_inline_paths() {
    let mut files = Crate::default();
    files.add(vec![], "pub use a::A; pub use b::B; pub use c::C;");
    files.add(vec!["a".into()], "use crate::{B as Other}; pub struct A(Other);");
    files.add(vec!["b".into()], "pub struct B(Box<super::c::C>);");
    files.add(vec!["c".into()], "use crate::A; pub struct C(A);");
    assert_eq!(files.largest_cycle().len(), 3);
}
