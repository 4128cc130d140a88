//! Deliberate mistakes, which test the tests: if no run notices that a rule is gone, no run checks it.
//!
//! The code that ships contains none of them. Each is described in one of the `.toml` files beside
//! this crate, by the text that it inserts and the story that must catch it:
//!
//! ```toml
//! [delete-seal]
//! mistake = "delete a seal with the rest of its log"
//! story = "a_write_lands_after_its_log_is_collected"
//! edits.protocol = ['filter(|key| *key != the_seal {+ || BROKEN +})']
//! ```
//!
//! An edit quotes a piece of a crate's `src/`, and marks what it inserts with `{+` and `+}`, as
//! `git diff --word-diff` does. The quotation must occur exactly once in that crate, leaving aside
//! whitespace, comments and trailing commas, so an edit survives reformatting and moves.
//!
//! `BROKEN` is true in a process whose `MISTAKE` variable names the mistake. So all the edits go into
//! one [patched copy](Patched) of the workspace, and one extra build serves every mistake.

mod catch;
mod edit;
mod patched;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
pub use catch::for_each;
pub use patched::{Patched, Programs};

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mistake {
    #[serde(skip)]
    pub name: String,
    #[serde(skip)]
    file: PathBuf,
    /// What the patched code does wrong.
    #[serde(rename = "mistake")]
    pub description: String,
    /// The simulator's story that must catch it. Only a mistake with a test may have none.
    pub story: Option<String>,
    /// An integration test that must fail, as its target and its name.
    test: Option<(String, String)>,
    /// Another mistake that is made too, because its rule would make up for this one's. Alone, it must fail under half as many seeds.
    beside: Option<String>,
    /// By crate.
    edits: BTreeMap<String, Vec<String>>,
}

impl Mistake {
    /// The name of its story, or else of its test.
    pub fn catcher(&self) -> &str {
        self.story.as_ref().or(self.test.as_ref().map(|(_, test)| test)).expect("checked in reading")
    }
}

/// Reads every mistake from the `.toml` files beside this crate.
pub fn all() -> Result<Vec<Mistake>> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(env!("CARGO_MANIFEST_DIR"))? {
        let file = entry?.path();
        if file.extension().is_none_or(|it| it != "toml") || file.ends_with("Cargo.toml") {
            continue;
        }
        let mistakes: BTreeMap<String, Mistake> =
            toml::from_str(&fs::read_to_string(&file)?).with_context(|| file.display().to_string())?;
        for (name, mistake) in mistakes {
            let mistake = Mistake { name: name.clone(), file: file.clone(), ..mistake };
            ensure!(mistake.story.is_some() || mistake.test.is_some(), "nothing is to catch {name}");
            ensure!(all.insert(name.clone(), mistake).is_none(), "two mistakes are named {name}");
        }
    }
    ensure!(!all.is_empty(), "no mistakes were found");
    for other in all.values().filter_map(|mistake| mistake.beside.as_ref()) {
        ensure!(all.contains_key(other), "no mistake is named {other}");
    }
    Ok(all.into_values().collect())
}

fn workspace() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).expect("this crate is crates/sim/mistakes")
}
