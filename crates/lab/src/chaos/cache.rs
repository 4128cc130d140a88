//! Things that happen to a node's cache directory.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rand::{Rng, rngs::StdRng};

pub type Files = Vec<(PathBuf, Vec<u8>)>;

/// Reads every file. Those that a running node deletes meanwhile are left out.
pub fn copy(dir: &Path) -> Files {
    let mut files = Files::new();
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        match path.is_dir() {
            true => files.extend(copy(&path)),
            false => files.extend(fs::read(&path).map(|bytes| (path, bytes))),
        }
    }
    files
}

pub fn restore(dir: &Path, files: &Files) -> io::Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    for (path, bytes) in files {
        fs::create_dir_all(path.parent().expect("it was in a directory"))?;
        fs::write(path, bytes)?;
    }
    Ok(())
}

/// Flips a bit in about every other page, and cuts some files short.
pub fn corrupt(dir: &Path, random: &mut StdRng) -> io::Result<()> {
    let mut files = copy(dir);
    for (_, bytes) in &mut files {
        for stretch in bytes.chunks_mut(8192) {
            stretch[random.random_range(0..stretch.len())] ^= 1 << random.random_range(0..8);
        }
        if random.random_bool(0.2) {
            bytes.truncate(random.random_range(0..=bytes.len()));
        }
    }
    restore(dir, &files)
}
