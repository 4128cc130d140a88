//! The memory cache, and each shard's view of it.
//!
//! An entry is keyed by the object that holds it, so it is true for as long as it exists. New
//! entries wait in a cold queue and reach the protected part only by being read again, which the
//! pages of a long scan never count as.

use std::{
    collections::hash_map::Entry,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use host::Map;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::{
    PageStore, btree,
    fork::Lenders,
    index::Index,
    manifest::{Object, ObjectNumber, Root},
    pack::Address,
    page::{PAGE_FOOTPRINT, Page, PageNumber},
    snapshot::Snapshot,
};

/// What the table, the queues and the allocator spend on an entry and on the ghost it leaves.
const ENTRY_OVERHEAD: usize = 192;
const PROTECTED_SHARE: f64 = 0.8;

/// A page in an object, or with page 0 the index that the object holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(pub ObjectNumber, pub PageNumber);

impl Key {
    pub fn index(object: ObjectNumber) -> Self {
        Self(object, 0)
    }
}

#[derive(Clone)]
pub enum Cached {
    Page(Page),
    Root(Arc<Root>),
    Section(Arc<Index>),
}

#[derive(Clone)]
pub struct BySize;

impl Weighter<(u64, Key), Cached> for BySize {
    fn weight(&self, _: &(u64, Key), cached: &Cached) -> u64 {
        let bytes = match cached {
            Cached::Page(_) => PAGE_FOOTPRINT,
            Cached::Section(index) => size_of_val(index.extents()),
            Cached::Root(root) => {
                let objects = root.objects.len() + 2 * root.sections.len();
                size_of_val(&root.inline[..])
                    + size_of_val(root.recent.extents())
                    + size_of_val(&root.ancestors[..])
                    + objects * size_of::<Object>()
            }
        };
        (bytes + ENTRY_OVERHEAD) as u64
    }
}

pub type Memory = quick_cache::sync::Cache<(u64, Key), Cached, BySize, FxBuildHasher>;

pub fn memory(bytes: usize) -> Memory {
    // Each part has its own lock, and must be much larger than the largest section.
    let parts = (bytes / (8 << 20)).clamp(1, 256);
    let options = OptionsBuilder::new()
        .shards(1 << parts.ilog2())
        .weight_capacity(bytes as u64)
        .estimated_items_capacity(bytes / PAGE_FOOTPRINT + 1)
        .hot_allocation(PROTECTED_SHARE)
        .build()
        .expect("every option is set");
    Memory::with_options(options, BySize, FxBuildHasher, DefaultLifecycle::default())
}

/// Whether fetching ahead would push nothing out.
pub fn has_room(memory: &Memory) -> bool {
    (memory.weight() as f64) < memory.capacity() as f64 * (PROTECTED_SHARE - 0.1)
}

/// One opened shard's part of the store. Object numbers are unique within it.
pub struct Shelf {
    pub store: Arc<PageStore>,
    pub prefix: Box<str>,
    /// The lowest numbers are another shard's, if this one began as a [fork](crate::fork).
    pub lenders: Lenders,
    pub id: u64,
    /// How often a run has lacked a page, which is how the prefetcher tells who is busiest.
    pub misses: AtomicU64,
    /// What the misses in each object are worth, in bytes that the prefetcher might fetch instead.
    pub missed_objects: Mutex<Map<ObjectNumber, u32>>,
    /// The pages that those misses brought, and the microseconds that they took.
    pub fetched: [AtomicU64; 2],
    /// What the prefetcher has set aside on the disk for this shard.
    pub reserved_bytes: AtomicU64,
    /// It is not open here, and we only [stand by](crate::Standby).
    pub is_standby: AtomicBool,
    pub newest: Mutex<Weak<Snapshot>>,
    /// What waiting transactions have fetched, with how many hold it. It is looked at only when the
    /// cache fails, and lets a transaction make progress however small or busy the cache is.
    held: Mutex<Map<Key, (Cached, usize)>>,
}

impl Shelf {
    pub fn new(store: Arc<PageStore>, prefix: &str, lenders: Lenders, id: u64) -> Self {
        let (misses, missed_objects, fetched, reserved_bytes, newest, held) = Default::default();
        Self {
            store,
            prefix: prefix.into(),
            lenders,
            id,
            misses,
            missed_objects,
            fetched,
            reserved_bytes,
            is_standby: false.into(),
            newest,
            held,
        }
    }

    /// The prefix of the shard that made the object or manifest with this number.
    pub fn maker(&self, number: ObjectNumber) -> &str {
        self.lenders.of(number).unwrap_or(&self.prefix)
    }

    pub fn key_of(&self, object: &Object) -> String {
        object.key(self.maker(object.number))
    }

    pub fn address_of(&self, object: &Object) -> Address {
        Address { key: self.key_of(object), spot: object.spot }
    }

    pub fn newest(&self) -> Option<Arc<Snapshot>> {
        self.newest.lock().upgrade()
    }

    /// One that no object has, nor any earlier call has given. Objects stay below half of the range.
    pub fn unused_number(&self) -> ObjectNumber {
        ObjectNumber::MAX - self.store.unused_numbers.fetch_add(1, Relaxed)
    }

    /// Counts as a use.
    pub fn get(&self, key: Key) -> Option<Cached> {
        self.store.memory.get(&(self.id, key)).or_else(|| self.find_held(key))
    }

    pub fn peek(&self, key: Key) -> Option<Cached> {
        self.store.memory.peek(&(self.id, key)).or_else(|| self.find_held(key))
    }

    pub fn peek_page(&self, key: Key) -> Option<Page> {
        let Cached::Page(page) = self.peek(key)? else { return None };
        Some(page)
    }

    pub fn insert(&self, key: Key, cached: Cached) {
        self.store.memory.insert((self.id, key), cached);
    }

    /// An interior page counts as used at once. Those are under 1% of a file, and every lookup passes through them.
    pub fn insert_page(&self, key: Key, page: Page) {
        let is_interior = btree::is_interior(key.1, &page);
        self.insert(key, Cached::Page(page));
        if is_interior {
            self.store.memory.get(&(self.id, key));
        }
    }

    pub fn remove(&self, key: Key) -> Option<Cached> {
        Some(self.store.memory.remove(&(self.id, key))?.1)
    }

    fn find_held(&self, key: Key) -> Option<Cached> {
        Some(self.held.lock().get(&key)?.0.clone())
    }

    pub fn hold(self: &Arc<Self>, entries: Vec<(Key, Cached)>) -> Hold {
        let keys = entries.iter().map(|(key, _)| *key).collect();
        let mut held = self.held.lock();
        for (key, cached) in entries {
            held.entry(key).or_insert((cached, 0)).1 += 1;
        }
        Hold { shelf: self.clone(), keys }
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        self.store.prefetcher.forget(self);
    }
}

/// Keeps entries at hand until it is dropped.
pub struct Hold {
    shelf: Arc<Shelf>,
    keys: Vec<Key>,
}

impl Hold {
    pub fn len(&self) -> usize {
        self.keys.len()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.shelf.held.lock();
        for &key in &self.keys {
            let Entry::Occupied(mut entry) = held.entry(key) else { unreachable!("it is held") };
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                entry.remove();
            }
        }
        if held.is_empty() {
            held.shrink_to_fit();
        }
    }
}
