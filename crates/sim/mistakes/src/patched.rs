//! The copy of the workspace that has the mistakes in it, and its build.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use crate::{
    Mistake,
    edit::{self, Source},
    workspace,
};

/// What `BROKEN` calls. It is appended to the root of every crate that is edited.
const SWITCH: &str = r#"
fn broken(name: &str) -> bool {
    static MISTAKE: std::sync::OnceLock<[String; 2]> = std::sync::OnceLock::new();
    let read = || ["MISTAKE", "BESIDE"].map(|variable| std::env::var(variable).unwrap_or_default());
    MISTAKE.get_or_init(read).iter().any(|made| made == name)
}
"#;

/// The contents of files, by their paths within the workspace.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// The patched sources, in `target/mistakes/workspace`.
pub struct Patched {
    target: PathBuf,
    tests: BTreeSet<String>,
}

/// The executables that were built from them, by the names of their targets.
pub struct Programs(pub(crate) BTreeMap<String, PathBuf>);

impl Patched {
    /// Brings the copy up to date. Files that are the same are left alone, so cargo rebuilds little.
    pub fn write(mistakes: &[Mistake]) -> Result<Self> {
        let mut files = read(workspace())?;
        insert(mistakes, &mut files)?;
        // Under a version of their own, the patched crates cannot overwrite the real ones' artifacts.
        let manifest = files.get_mut(Path::new("Cargo.toml")).context("the workspace has no manifest")?;
        let version = concat!("\nversion = \"", env!("CARGO_PKG_VERSION"), "\"");
        ensure!(str::from_utf8(manifest)?.contains(version), "the workspace's version cannot be found");
        *manifest = str::from_utf8(manifest)?.replacen(version, "\nversion = \"0.0.0\"", 1).into();

        let target = workspace().join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
        let copy = target.join("mistakes/workspace");
        fs::create_dir_all(&copy)?;
        let old = read(&copy)?;
        for path in old.keys().filter(|&path| !files.contains_key(path)) {
            fs::remove_file(copy.join(path))?;
        }
        for (path, contents) in files.iter().filter(|&(path, contents)| old.get(path) != Some(contents)) {
            let path = copy.join(path);
            fs::create_dir_all(path.parent().expect("it is within the copy"))?;
            fs::write(path, contents)?;
        }
        let tests = mistakes.iter().filter_map(|mistake| Some(mistake.test.clone()?.0)).collect();
        Ok(Self { target, tests })
    }

    pub fn check(&self) -> Result<()> {
        self.cargo("check").map(drop)
    }

    pub fn build(&self) -> Result<Programs> {
        let program = |line: &str| {
            let message: serde_json::Value = serde_json::from_str(line).ok()?;
            Some((message["target"]["name"].as_str()?.into(), message["executable"].as_str()?.into()))
        };
        Ok(Programs(self.cargo("build")?.lines().filter_map(program).collect()))
    }

    /// Returns cargo's messages. The build directory and the features are those of `cargo test --workspace`,
    /// so no third-party crate is built again.
    fn cargo(&self, verb: &str) -> Result<String> {
        let mut cargo = Command::new(env!("CARGO"));
        cargo
            .args([verb, "--quiet", "--offline", "--message-format=json-render-diagnostics"])
            .args(["--workspace", "--bin", "sim"])
            .args(self.tests.iter().flat_map(|test| ["--test", test]))
            .arg("--manifest-path")
            .arg(self.target.join("mistakes/workspace/Cargo.toml"))
            .current_dir(workspace())
            .env("CARGO_BUILD_BUILD_DIR", &self.target)
            .env("CARGO_TARGET_DIR", self.target.join("mistakes"));
        // Cargo sets these for us, and some build scripts run again whenever they change.
        let is_ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_ours)) {
            cargo.env_remove(name);
        }
        let output = cargo.output().context("cannot run cargo")?;
        ensure!(
            output.status.success(),
            "{}\nWith the edits in crates/sim/mistakes/*.toml, the code does not compile.",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}

fn read(root: &Path) -> Result<Files> {
    let mut files = Files::new();
    let tops = ["Cargo.toml", "Cargo.lock", "crates"].map(|top| root.join(top));
    for entry in tops.iter().filter(|top| top.exists()).flat_map(WalkDir::new) {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.insert(entry.path().strip_prefix(root)?.into(), fs::read(entry.path())?);
        }
    }
    Ok(files)
}

/// Applies every edit. The error lists all those that do not apply.
fn insert(mistakes: &[Mistake], files: &mut Files) -> Result<()> {
    let mut problems = Vec::new();
    for name in mistakes.iter().flat_map(|mistake| mistake.edits.keys()).collect::<BTreeSet<_>>() {
        let folder = Path::new("crates").join(name).join("src");
        let (paths, mut sources): (Vec<_>, Vec<_>) = files
            .extract_if(.., |path, _| {
                path.starts_with(&folder) && path.extension().is_some_and(|it| it == "rs")
            })
            .map(|(path, text)| {
                (path.clone(), Source::new(path.display().to_string(), String::from_utf8_lossy(&text).into()))
            })
            .unzip();
        for mistake in mistakes {
            let switch = format!("crate::broken({:?})", mistake.name);
            for edit in mistake.edits.get(name).into_iter().flatten() {
                if let Err(error) = edit::apply(edit, &switch, &mut sources) {
                    let (file, mistake) = (mistake.file.strip_prefix(workspace())?.display(), &mistake.name);
                    problems.push(format!(
                        "{file}: an edit of [{mistake}] in {name}: {error}\n    {}",
                        edit.trim()
                    ));
                }
            }
        }
        files.extend(paths.into_iter().zip(sources.into_iter().map(|source| source.into_patched().into())));
        files.entry(folder.join("lib.rs")).or_default().extend(SWITCH.bytes());
    }
    ensure!(
        problems.is_empty(),
        "{}\n\nMake each edit quote the code that now keeps its rule. See CONTRIBUTING.md.",
        problems.join("\n\n")
    );
    Ok(())
}
