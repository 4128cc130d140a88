//! A bounded cache in two generations: when the young one is full, the old one is dropped whole, and
//! whatever is used moves back among the young. Close to least-recently-used, with no list to keep.

use std::hash::Hash;

use host::Map;

pub struct Cache<K, V> {
    young: Map<K, (V, usize)>,
    old: Map<K, (V, usize)>,
    young_bytes: usize,
    old_bytes: usize,
    capacity_bytes: usize,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { young: Map::default(), old: Map::default(), young_bytes: 0, old_bytes: 0, capacity_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.young_bytes + self.old_bytes
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        if let Some((value, _)) = self.young.get(key) {
            return Some(value.clone());
        }
        let (key, (value, bytes)) = self.old.remove_entry(key)?;
        self.old_bytes -= bytes;
        self.insert(key, value.clone(), bytes);
        Some(value)
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        let generation_bytes = self.capacity_bytes / 2;
        if bytes > generation_bytes {
            return;
        }
        if self.young_bytes + bytes > generation_bytes {
            self.old = std::mem::take(&mut self.young);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
        }
        self.young_bytes += bytes;
        self.young.insert(key, (value, bytes));
    }
}
