//! The local bucket's objects: bodies in segment files, and an ordered index in memory.
//!
//! Every change to a path happens under the lock of the lane that it hashes to, on disk first and
//! then in the index. That makes create-if-absent atomic, and puts a path's newest record last in
//! the order of segments, which is how a restart knows it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Bound,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use parking_lot::{Mutex, MutexGuard, RwLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::segment::{Facts, Record, Segment};

/// How many writes can be under way at once.
const LANES: usize = 32;
const SEGMENT_BYTES: u64 = 32 << 20;

/// The segment that a lane is filling.
type Lane = Option<Arc<Segment>>;

pub struct Objects {
    dir: PathBuf,
    index: RwLock<Index>,
    lanes: [Mutex<Lane>; LANES],
    shelf: Mutex<Shelf>,
    /// Locked, to keep a second server out.
    _lock: File,
}

#[derive(Default)]
struct Index {
    records: BTreeMap<Box<str>, Record>,
    bytes: u64,
}

#[derive(Default)]
struct Shelf {
    full: Vec<Arc<Segment>>,
    next_number: u64,
}

impl Objects {
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let lock = File::create(dir.join("lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another bucket is using it"))?;
        let objects = Self {
            dir: dir.to_owned(),
            index: RwLock::default(),
            lanes: Default::default(),
            shelf: Mutex::default(),
            _lock: lock,
        };

        let mut numbers = Vec::new();
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name();
            numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        for number in numbers {
            let segment = objects.segment(number)?;
            for (path, record) in segment.scan()? {
                objects.publish(&path, record)?;
            }
            let mut shelf = objects.shelf.lock();
            shelf.full.push(segment);
            shelf.next_number = number + 1;
        }
        Ok(objects)
    }

    /// How many objects there are, and their bytes.
    pub fn totals(&self) -> (u64, u64) {
        let index = self.index.read();
        (index.records.len() as u64, index.bytes)
    }

    pub fn visit(&self, mut visitor: impl FnMut(&str, Facts)) {
        self.index.read().records.iter().for_each(|(path, record)| visitor(path, record.facts));
    }

    pub fn find(&self, path: &str) -> Option<Record> {
        self.index.read().records.get(path).cloned()
    }

    /// The first `limit` objects above `after` that start with `prefix`, all as of one moment.
    pub fn list(&self, prefix: &str, after: &str, limit: usize) -> Vec<(String, Facts)> {
        let start = if after >= prefix { Bound::Excluded(after) } else { Bound::Included(prefix) };
        let index = self.index.read();
        let records = index.records.range::<str, _>((start, Bound::Unbounded));
        let matching = records.take_while(|(path, _)| path.starts_with(prefix));
        matching.take(limit).map(|(path, record)| (path.to_string(), record.facts)).collect()
    }

    /// `None` if the path had to be free, and was not.
    pub fn put(&self, path: &str, body: &[u8], only_if_absent: bool) -> io::Result<Option<Facts>> {
        let modified = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
        let facts = Facts { size: body.len() as u64, digest: xxh3_128(body), modified };
        let mut lane = self.lane(path);
        if only_if_absent && self.find(path).is_some() {
            return Ok(None);
        }
        self.append(&mut lane, path, facts, body)?;
        Ok(Some(facts))
    }

    pub fn delete(&self, path: &str) -> io::Result<()> {
        let _lane = self.lane(path);
        if let Some(record) = self.find(path) {
            record.erase()?;
            let mut index = self.index.write();
            index.records.remove(path);
            index.bytes -= record.facts.size;
        }
        Ok(())
    }

    /// Moves what is left in mostly dead segments, and deletes their files.
    pub fn reclaim(&self) -> io::Result<()> {
        let sparse: Vec<_> =
            self.shelf.lock().full.iter().filter(|full| full.is_mostly_dead()).cloned().collect();
        for segment in sparse {
            for (path, record) in segment.scan()? {
                let body = record.read(0..record.facts.size)?;
                let mut lane = self.lane(&path);
                if self.find(&path).is_some_and(|current| current.is(&record)) {
                    self.append(&mut lane, &path, record.facts, &body)?;
                }
            }
            fs::remove_file(&segment.path)?;
            self.shelf.lock().full.retain(|full| !Arc::ptr_eq(full, &segment));
        }
        Ok(())
    }

    fn lane(&self, path: &str) -> MutexGuard<'_, Lane> {
        self.lanes[xxh3_64(path.as_bytes()) as usize % LANES].lock()
    }

    fn segment(&self, number: u64) -> io::Result<Arc<Segment>> {
        Segment::open(self.dir.join(format!("{number:08}.segment")))
    }

    fn append(&self, lane: &mut Lane, path: &str, facts: Facts, body: &[u8]) -> io::Result<()> {
        let segment = match lane.take() {
            Some(segment) => segment,
            None => {
                let mut shelf = self.shelf.lock();
                shelf.next_number += 1;
                self.segment(shelf.next_number - 1)?
            }
        };
        let outcome = segment.append(path, facts, body).and_then(|record| self.publish(path, record));
        if outcome.is_ok() && segment.length() < SEGMENT_BYTES {
            *lane = Some(segment);
        } else {
            self.shelf.lock().full.push(segment);
        }
        outcome
    }

    /// Makes `record` the path's object, and erases the one that was.
    fn publish(&self, path: &str, record: Record) -> io::Result<()> {
        record.keep();
        let mut index = self.index.write();
        index.bytes += record.facts.size;
        let Some(replaced) = index.records.insert(path.into(), record) else { return Ok(()) };
        index.bytes -= replaced.facts.size;
        drop(index);
        replaced.erase()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contents(objects: &Objects) -> Vec<(String, Vec<u8>)> {
        let read = |path: &str, size| objects.find(path).unwrap().read(0..size).unwrap().to_vec();
        objects
            .list("", "", usize::MAX)
            .iter()
            .map(|(path, facts)| (path.clone(), read(path, facts.size)))
            .collect()
    }

    #[test]
    fn an_overwrite_cut_off_at_any_byte_leaves_the_old_object_or_the_new() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("00000000.segment");
        let objects = Objects::open(dir.path()).unwrap();
        objects.put("key", b"old", false).unwrap();
        let before = fs::read(&file).unwrap();
        objects.put("key", b"newer", false).unwrap();
        let appended = fs::read(&file).unwrap().split_off(before.len());
        drop(objects);

        for cut in 0..=appended.len() {
            fs::write(&file, [&before, &appended[..cut]].concat()).unwrap();
            let objects = Objects::open(dir.path()).unwrap();
            let expected: &[u8] = if cut == appended.len() { b"newer" } else { b"old" };
            assert_eq!(contents(&objects), [("key".to_owned(), expected.to_vec())]);
            objects.delete("key").unwrap();
            drop(objects);
            assert_eq!(contents(&Objects::open(dir.path()).unwrap()), [], "the older record came back");
        }
    }

    #[test]
    fn reclaiming_frees_the_disk_and_keeps_what_is_live() {
        let dir = tempfile::tempdir().unwrap();
        let objects = Objects::open(dir.path()).unwrap();
        for number in 0..1000 {
            objects.put(&number.to_string(), &[number as u8; 1000], true).unwrap();
        }
        (0..1000)
            .filter(|number| number % 10 != 0)
            .for_each(|number| objects.delete(&number.to_string()).unwrap());
        let live = contents(&objects);
        drop(objects);

        Objects::open(dir.path()).unwrap().reclaim().unwrap();
        let on_disk: u64 =
            fs::read_dir(&dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(on_disk < 110_000, "{on_disk} bytes are left");
        let objects = Objects::open(dir.path()).unwrap();
        assert_eq!((contents(&objects), objects.totals()), (live, (100, 100_000)));
    }
}
