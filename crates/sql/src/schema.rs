//! The two identities of a schema.
//!
//! Plans depend on the catalog alone, and are shared by its *digest*. SQLite's prepared statements
//! also depend on where each table's root page is, and are shared by the *fingerprint*, which every
//! change of schema writes into the file's header, where it can be read without SQLite.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use host::Map;
use pages::Image;
use parking_lot::Mutex;
use values::Result;

use crate::{
    bind::Binder,
    catalog::{Catalog, Id},
    plan::Writer,
    sqlite::{Connection, failure, layout::CATALOG},
    stored::Programs,
};

/// A fingerprint has only 64 bits. If a merchant could work one out, it could search for a schema of its own with the
/// fingerprint of another's, whose statements would then run under its definitions.
pub type FingerprintKey = [u8; 32];

pub struct Schema {
    pub catalog: Arc<Catalog>,
    pub digest: blake3::Hash,
    /// Roughly what it takes in memory.
    pub bytes: usize,
    pub has_deferrable_keys: bool,
    pub has_deferrable_triggers: bool,
    pub has_unvalidated_keys: bool,
    pub has_partial_indexes: bool,
    pub has_functions: bool,
    pub has_stored_code: bool,
    pub has_row_security: bool,
    pub programs: Programs,
    writers: Mutex<Map<Id, Arc<Writer>>>,
    /// What all the writers and programs of one worker take.
    writer_bytes: Arc<AtomicUsize>,
}

/// A writer's part of that, for as long as a schema or a plan keeps it. The catalog's size says nothing of it, since
/// a check of ten bytes can call functions that expand to megabytes.
#[derive(Default)]
pub struct Weight(Option<(usize, Arc<AtomicUsize>)>);

impl Drop for Weight {
    fn drop(&mut self) {
        self.0.as_ref().inspect(|(bytes, total)| _ = total.fetch_sub(*bytes, Relaxed));
    }
}

impl Schema {
    pub fn new(catalog: Catalog, digest: blake3::Hash, bytes: usize, writer_bytes: Arc<AtomicUsize>) -> Self {
        let has_deferrable_keys = catalog.deferrable().next().is_some();
        let has_deferrable_triggers =
            catalog.triggers().any(|(_, it)| it.constraint.is_some_and(|it| it.deferrable));
        let has_unvalidated_keys = catalog.foreign_keys().any(|(_, key)| !key.validated);
        let has_partial_indexes =
            catalog.tables.iter().flat_map(|table| &table.indexes).any(|index| index.predicate.is_some());
        Self {
            has_functions: catalog.defined.iter().any(|object| object.as_function().is_some()),
            has_stored_code: catalog
                .defined
                .iter()
                .flat_map(|object| object.as_function())
                .any(|it| it.is_interpreted()),
            has_deferrable_triggers,
            has_row_security: catalog.tables.iter().any(|table| table.has_row_security),
            programs: Programs::default(),
            catalog: Arc::new(catalog),
            digest,
            bytes,
            has_deferrable_keys,
            has_unvalidated_keys,
            has_partial_indexes,
            writers: Mutex::default(),
            writer_bytes,
        }
    }

    /// One that no cache has, for the rest of a statement.
    pub fn successor(&self, encoded: &[u8], catalog: Catalog) -> Self {
        Self::new(catalog, blake3::hash(encoded), self.bytes, self.writer_bytes.clone())
    }

    /// Makes something that the schema is to keep.
    pub fn weighed<T>(&self, make: impl FnOnce() -> Result<T>) -> Result<(T, Weight)> {
        let (made, bytes) = account::measure(make);
        let made = made?;
        // What was made after a refusal may be incomplete, and must not be kept.
        account::spend(0)?;
        self.writer_bytes.fetch_add(bytes, Relaxed);
        Ok((made, Weight(Some((bytes, self.writer_bytes.clone())))))
    }

    /// A function that the table's definitions call finds its names by the session's `path`.
    pub fn writer(&self, table: Id, path: &[Id]) -> Result<Arc<Writer>> {
        let path = if self.has_functions { path } else { &[] };
        let mut writers = self.writers.lock();
        if let Some(writer) = writers.get(&table).filter(|writer| writer.path == path) {
            return Ok(writer.clone());
        }
        let mut binder = Binder::for_definition(&self.catalog, true);
        binder.path = path.into();
        let (mut writer, weight) = self.weighed(move || binder.writer(self.catalog.table(table)))?;
        writer.weight = weight;
        let writer = Arc::new(writer);
        writers.insert(table, writer.clone());
        Ok(writer)
    }
}

/// Equal for two images only if their schemas are. Reads nothing but the header.
pub fn schema_fingerprint(image: &Image) -> u64 {
    let Some(header) = image.header() else { return 0 };
    let bytes = pages::FINGERPRINT.map(|half| &header[half]);
    bytes.into_iter().flatten().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// The stored form of the catalog.
pub fn load(connection: &Connection) -> Result<Vec<u8>> {
    connection
        .prepare(&format!("SELECT catalog FROM {CATALOG}"))?
        .query_row((), |row| row.get(0))
        .map_err(failure)
}

/// Ends a change of schema: stores the catalog, and the fingerprint of it and of SQLite's own.
pub fn store(connection: &Connection, catalog: &Catalog, key: &FingerprintKey) -> Result<()> {
    let encoded = catalog.encode();
    connection.execute(&format!("REPLACE INTO {CATALOG} VALUES (1, ?)"), [&encoded])?;
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(blake3::hash(&encoded).as_bytes());
    let mut objects = connection.prepare("SELECT rootpage, coalesce(sql, name) FROM sqlite_schema")?;
    for object in
        objects.query_map((), |row| Ok((row.get::<_, u32>(0)?, row.get::<_, String>(1)?))).map_err(failure)?
    {
        let (root, definition) = object.map_err(failure)?;
        hasher
            .update(&root.to_le_bytes())
            .update(&(definition.len() as u64).to_le_bytes())
            .update(definition.as_bytes());
    }
    let [a, b, c, d, e, f, g, h, ..] = *hasher.finalize().as_bytes();
    let (high, low) = (i32::from_le_bytes([a, b, c, d]), i32::from_le_bytes([e, f, g, h]));
    connection.execute_once(&format!("PRAGMA application_id = {high}; PRAGMA user_version = {low}"))
}
