//! The local bucket's objects: bodies in segment files, and an ordered index in memory.
//!
//! A body is first written where nobody can see it. Only making it live takes the lock of the lane
//! that its path hashes to. That makes create-if-absent atomic, and no write waits for another's body.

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
use xxhash_rust::xxh3::xxh3_64;

use super::{
    bodies::Upload,
    segment::{Facts, Record, Segment},
};

const LANES: usize = 256;
const SEGMENT_BYTES: u64 = 32 << 20;
/// An object this large gets a segment to itself, so that it is never moved.
const LARGE_BYTES: u64 = 8 << 20;

pub struct Objects {
    pub dir: PathBuf,
    second_dir: Option<PathBuf>,
    index: RwLock<Index>,
    lanes: [Mutex<()>; LANES],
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
    /// With room left, and no writer at the moment.
    open: Vec<Arc<Segment>>,
    full: Vec<Arc<Segment>>,
    next_number: u64,
}

impl Objects {
    pub fn open(dir: &Path, second_dir: Option<&Path>) -> io::Result<Self> {
        let dirs = || [dir].into_iter().chain(second_dir);
        dirs().try_for_each(fs::create_dir_all)?;
        let lock = File::create(dir.join("lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another bucket is using it"))?;
        let objects = Self {
            dir: dir.to_owned(),
            second_dir: second_dir.map(Path::to_owned),
            index: RwLock::default(),
            lanes: [const { Mutex::new(()) }; LANES],
            shelf: Mutex::default(),
            _lock: lock,
        };

        let mut numbers = Vec::new();
        for dir in dirs() {
            for entry in fs::read_dir(dir)? {
                let name = entry?.file_name();
                let number =
                    name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse::<u64>().ok());
                numbers.extend(number.map(|number| (number, dir)));
            }
        }
        numbers.sort_unstable();
        for (number, dir) in numbers {
            let segment = segment(dir, number)?;
            // A path has two records only if an overwrite was cut off before anyone saw it. Either will do.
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
    pub fn put(&self, path: &str, body: &Upload, only_if_absent: bool) -> io::Result<Option<Facts>> {
        // A resend usually finds its own first copy, and need not be written to learn that.
        if only_if_absent && self.find(path).is_some() {
            return Ok(None);
        }
        let modified = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
        let facts = Facts { size: body.size(), digest: body.digest()?, modified };
        let stored = self.store(path, facts, body, |current| !only_if_absent || current.is_none())?;
        Ok(stored.then_some(facts))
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
                let body = record.read(0..record.facts.size)?.into();
                self.store(&path, record.facts, &body, |current| current.is_some_and(|it| it.is(&record)))?;
            }
            fs::remove_file(&segment.path)?;
            self.shelf.lock().full.retain(|full| !Arc::ptr_eq(full, &segment));
        }
        Ok(())
    }

    fn lane(&self, path: &str) -> MutexGuard<'_, ()> {
        self.lanes[xxh3_64(path.as_bytes()) as usize % LANES].lock()
    }

    /// Returns whether it did, which depends on the path's object at the last moment.
    fn store(
        &self,
        path: &str,
        facts: Facts,
        body: &Upload,
        may_replace: impl FnOnce(Option<Record>) -> bool,
    ) -> io::Result<bool> {
        let is_large = facts.size >= LARGE_BYTES;
        let segment = self.take_segment(is_large)?;
        let stored = segment.append(path, facts, body).and_then(|record| {
            let _lane = self.lane(path);
            if !may_replace(self.find(path)) {
                return Ok(false);
            }
            record.make_live()?;
            self.publish(path, record).map(|()| true)
        });
        let has_room = stored.is_ok() && !is_large && segment.length() < SEGMENT_BYTES;
        let mut shelf = self.shelf.lock();
        if has_room {
            shelf.open.push(segment)
        } else {
            shelf.full.push(segment)
        }
        stored
    }

    fn take_segment(&self, fresh: bool) -> io::Result<Arc<Segment>> {
        let mut shelf = self.shelf.lock();
        if let Some(segment) = shelf.open.pop_if(|_| !fresh) {
            return Ok(segment);
        }
        let number = shelf.next_number;
        shelf.next_number += 1;
        drop(shelf);
        match &self.second_dir {
            Some(second) if free_bytes(second)? > free_bytes(&self.dir)? => segment(second, number),
            _ => segment(&self.dir, number),
        }
    }

    /// Erases the path's object, and only then shows `record` in its place.
    fn publish(&self, path: &str, record: Record) -> io::Result<()> {
        record.keep();
        let replaced = self.find(path);
        replaced.iter().try_for_each(Record::erase)?;
        let mut index = self.index.write();
        index.bytes = index.bytes + record.facts.size - replaced.map_or(0, |replaced| replaced.facts.size);
        index.records.insert(path.into(), record);
        Ok(())
    }
}

fn segment(dir: &Path, number: u64) -> io::Result<Arc<Segment>> {
    Segment::open(dir.join(format!("{number:08}.segment")))
}

fn free_bytes(dir: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(dir)?;
    Ok(disk.f_bavail * disk.f_frsize)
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
        let objects = Objects::open(dir.path(), None).unwrap();
        objects.put("key", &"old".into(), false).unwrap();
        let before = fs::read(&file).unwrap();
        objects.put("key", &"newer".into(), false).unwrap();
        let appended = fs::read(&file).unwrap().split_off(before.len());
        drop(objects);

        for cut in 0..=appended.len() {
            fs::write(&file, [&before, &appended[..cut]].concat()).unwrap();
            let objects = Objects::open(dir.path(), None).unwrap();
            let expected: &[u8] = if cut == appended.len() { b"newer" } else { b"old" };
            assert_eq!(contents(&objects), [("key".to_owned(), expected.to_vec())]);
            objects.delete("key").unwrap();
            drop(objects);
            assert_eq!(contents(&Objects::open(dir.path(), None).unwrap()), [], "the older record came back");
        }
    }

    #[test]
    fn objects_are_found_on_either_disk() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for (key, dir, other) in [("a", &first, &second), ("b", &second, &first)] {
            Objects::open(dir.path(), Some(other.path())).unwrap().put(key, &key.into(), true).unwrap();
        }
        let objects = Objects::open(first.path(), Some(second.path())).unwrap();
        assert_eq!(contents(&objects), [("a".to_owned(), b"a".to_vec()), ("b".to_owned(), b"b".to_vec())]);
    }

    #[test]
    fn a_create_that_lost_stays_lost_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let objects = Objects::open(dir.path(), None).unwrap();
        let facts = objects.put("key", &"first".into(), true).unwrap().unwrap();
        let written = || fs::metadata(dir.path().join("00000000.segment")).unwrap().len();
        let before = written();
        assert!(objects.put("key", &"second".into(), true).unwrap().is_none());
        assert_eq!(written(), before, "it had lost before it began");
        // One that found the key free, and lost while its body was being written.
        assert!(!objects.store("key", facts, &"third".into(), |current| current.is_none()).unwrap());
        drop(objects);
        assert_eq!(
            contents(&Objects::open(dir.path(), None).unwrap()),
            [("key".to_owned(), b"first".to_vec())]
        );
    }

    #[test]
    fn reclaiming_frees_the_disk_and_keeps_what_is_live() {
        let dir = tempfile::tempdir().unwrap();
        let objects = Objects::open(dir.path(), None).unwrap();
        for number in 0..1000 {
            objects.put(&number.to_string(), &vec![number as u8; 1000].into(), true).unwrap();
        }
        (0..1000)
            .filter(|number| number % 10 != 0)
            .for_each(|number| objects.delete(&number.to_string()).unwrap());
        let live = contents(&objects);
        drop(objects);

        Objects::open(dir.path(), None).unwrap().reclaim().unwrap();
        let on_disk: u64 =
            fs::read_dir(&dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(on_disk < 110_000, "{on_disk} bytes are left");
        let objects = Objects::open(dir.path(), None).unwrap();
        assert_eq!((contents(&objects), objects.totals()), (live, (100, 100_000)));
    }
}
