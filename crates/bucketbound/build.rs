//! Tells the binary its commit, and keeps SQLite's flags where cargo does not read `.cargo/config.toml`.

use std::{env, path::Path, process::Command};

/// See `crates/pages/src/vfs/compare.rs`.
const GUARD: &str = "-Dmemcmp=metered_memcmp";
/// Those of libsqlite3-sys's own flags that bear on what we use.
const USUAL_FLAGS: &str = "-DSQLITE_CORE -DSQLITE_DEFAULT_FOREIGN_KEYS=1 -DSQLITE_ENABLE_API_ARMOR \
    -DSQLITE_ENABLE_COLUMN_METADATA -DSQLITE_ENABLE_DBSTAT_VTAB -DSQLITE_ENABLE_STAT4 -DSQLITE_THREADSAFE=1 \
    -DSQLITE_USE_URI -DHAVE_USLEEP=1 -DHAVE_ISNAN -DHAVE_LOCALTIME_R";

fn main() {
    println!("cargo::rustc-env=BUCKETBOUND_COMMIT={}", commit().as_deref().unwrap_or("unknown"));
    println!("cargo::rerun-if-env-changed=LIBSQLITE3_FLAGS");
    let is_the_systems = env::var("LIBSQLITE3_SYS_USE_PKG_CONFIG").is_ok_and(|it| it != "0");
    if is_the_systems || !env::var("LIBSQLITE3_FLAGS").is_ok_and(|flags| flags.contains(GUARD)) {
        compile_sqlite();
    }
}

/// Sources that come without their repository can say it in `BUCKETBOUND_COMMIT`.
fn commit() -> Option<String> {
    println!("cargo::rerun-if-env-changed=BUCKETBOUND_COMMIT");
    env::var("BUCKETBOUND_COMMIT").ok().or_else(|| {
        // Otherwise every commit would build the binary and all its tests again.
        if env::var("PROFILE").ok()? != "release" {
            return Some("not recorded in a development build".into());
        }
        let history = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
        if Path::new(&history).exists() {
            println!("cargo::rerun-if-changed={history}");
        }
        git(&["describe", "--always", "--abbrev=12", "--dirty", "--exclude=*"])
    })
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}

/// libsqlite3-sys takes flags only from a variable, which `cargo install --git` does not set. So we compile its source
/// again. Ours is linked whole and first, which leaves the linker no reason to take the other.
fn compile_sqlite() {
    let flags = include_str!("../../.cargo/config.toml").split('"').find(|flags| flags.contains(GUARD));
    let source = env::var("DEP_SQLITE3_INCLUDE").map(|folder| Path::new(&folder).join("sqlite3.c"));
    cc::Build::new()
        .file(source.expect("the system's SQLite will not do: unset LIBSQLITE3_SYS_USE_PKG_CONFIG"))
        .flags(USUAL_FLAGS.split_whitespace())
        .flags(flags.expect("the configuration has the guard").split_whitespace())
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("guarded_sqlite3");
}
