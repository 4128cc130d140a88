//! One thread's connections and caches.
//!
//! A node holds thousands of databases and only a few schemas. So a connection, with its prepared
//! statements, belongs to a schema, and is pointed at one database's image for each transaction.

use std::{
    hash::{Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use account::Use;
use host::Set;
use pages::{Image, ReadFailure};
use rustc_hash::FxHasher;
use values::{Result, SqlError};

use crate::{
    Argument, Owed, RunOptions, Source, Statement, Stop, bind,
    cache::Cache,
    catalog::Catalog,
    namespace::Path,
    parse::{self, Tree},
    plan::Plan,
    rights::Authority,
    schema::{self, FingerprintKey, Schema, schema_fingerprint},
    sqlite::Connection,
    transaction::Transaction,
};

/// At 100 to 300 KiB each, once used.
const CONNECTIONS: usize = 128;
/// What one takes before its first run.
const NEW_CONNECTION_BYTES: usize = 100 << 10;
/// What SQLite may keep between runs in one connection, and in all of them. Each has a page cache of up
/// to 2 MiB, and a few hundred bytes of SQL can leave it with a prepared statement of many more.
const CONNECTION_BYTES: isize = 16 << 20;
const ALL_CONNECTIONS_BYTES: isize = 32 << 20;
/// The schemas that connections keep alive, besides the one that was used last.
const ALL_SCHEMAS_BYTES: usize = 32 << 20;
const CACHE_BYTES: usize = 16 << 20;
/// A catalog's rough size in memory, at worst, for each byte of its encoding.
const BYTES_PER_CATALOG_BYTE: usize = 30;
const CATALOG_BYTES_PER_STEP: usize = 8;
/// What parsing and typing take before they first pay for themselves.
const STEPS_PER_TEMPLATE_BYTE: usize = 2;

#[derive(Default)]
pub struct Worker {
    /// The most recently used is last.
    connections: Vec<Pooled>,
    /// The schemas that they kept alive when one was last loaded.
    schema_bytes: usize,
    pub caches: Caches,
}

struct Pooled {
    connection: Connection,
    /// The fingerprint of the images that it is ready for, and their schema.
    ready_for: Option<(u64, Arc<Schema>)>,
    /// Whether SQLite has loaded that schema, in a run that lacked no page.
    is_loaded: bool,
    /// What SQLite has allocated in this connection's runs, and not freed.
    bytes: isize,
}

impl Pooled {
    /// Readies it for the attached image, and returns that image's schema.
    fn ready(&mut self, fingerprint: u64, caches: &mut Caches) -> Result<Arc<Schema>> {
        if let Some((_, schema)) = self.ready_for.as_ref().filter(|(own, _)| *own == fingerprint) {
            if !self.is_loaded {
                // Preparing any query makes SQLite load it.
                self.connection.prepare("SELECT 1 FROM sqlite_schema")?;
            }
            return Ok(schema.clone());
        }
        (self.ready_for, self.is_loaded) = (None, false);
        let schema = caches.stored_schema(&self.connection)?;
        self.connection.set_replanning(schema.has_partial_indexes)?;
        self.ready_for = Some((fingerprint, schema.clone()));
        Ok(schema)
    }

    /// Takes it back to the schema that it was ready for. SQLite's picture of a schema that it built can
    /// differ from one that it loads, in the order of indexes, and results must not depend on which it has.
    fn forget_definitions(&self) -> Result<()> {
        self.connection.forget_schema()?;
        self.ready_for
            .iter()
            .try_for_each(|(_, schema)| self.connection.set_replanning(schema.has_partial_indexes))
    }
}

impl Worker {
    /// Roughly what it keeps between runs.
    pub fn bytes(&self) -> usize {
        let Caches { schemas, trees, plans, writer_bytes, .. } = &self.caches;
        let connection = |pooled: &Pooled| NEW_CONNECTION_BYTES.saturating_add_signed(pooled.bytes);
        let connections: usize = self.connections.iter().map(connection).sum();
        let cached = schemas.bytes() + trees.bytes() + plans.bytes() + writer_bytes.load(Relaxed);
        connections + self.schema_bytes + cached
    }

    /// Does `work` on an image that is not empty, and returns its result with the image it committed.
    pub fn transact<T>(
        &mut self,
        image: &Image,
        options: &RunOptions,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<Result<(T, Image), SqlError>, Stop> {
        let _keeping = options.budget.is_none().then(pages::heap::keep_blocks_meanwhile);
        let fingerprint = schema_fingerprint(image);
        let mut pooled = match account::unstoppable(|| self.connection_for(fingerprint)) {
            Ok(pooled) => pooled,
            Err(error) => return Ok(Err(error)),
        };
        let bytes_before = account::attributed(Use::Sqlite);
        // What a run spills is committed before the run ends, and must not notify.
        let owed = Owed::of(image);
        let bare = owed.map(|_| image.with_note(None));
        pooled.connection.file.attach(bare.as_ref().unwrap_or(image), options.on_miss);
        let mut context = pooled.connection.context();
        context.owed = owed.cloned().unwrap_or_default();
        options.database.clone_into(&mut context.database);
        context.is_shared = image.is_shared();
        context.spare_pages = image.spare_pages();
        context.begin_run(options);
        context.locks.new_rows = std::mem::take(&mut context.owed.new_rows);
        context.locks.footprint = std::mem::take(&mut context.owed.footprint);
        drop(context);

        let (mut defined, was_loaded) = (false, pooled.is_loaded);
        let done = pooled.ready(fingerprint, &mut self.caches).and_then(|schema| {
            // SQLite carries on if it cannot read its estimates, and would keep the plans made without them.
            pooled.is_loaded = !pooled.connection.file.is_doomed();
            // Only a budget bounds what a statement may do with rows that are not there.
            pooled.connection.file.scout(options.budget.is_some());
            let rights_change = options.rights_change.cloned();
            work(&mut Transaction::new(
                &pooled.connection,
                &mut self.caches,
                schema,
                &mut defined,
                rights_change,
            ))
        });

        let mut context = pooled.connection.context();
        let (stop, cause) = (context.stop.take(), context.error.take());
        let owed = Owed {
            new_rows: std::mem::take(&mut context.locks.new_rows),
            footprint: std::mem::take(&mut context.locks.footprint),
            ..std::mem::take(&mut context.owed)
        };
        // The next database to use this connection may be another merchant's.
        context.forget_run();
        context.rights_change = None;
        if defined {
            context.catalog = Arc::default();
        }
        drop(context);
        let detached = pooled.connection.file.detach();
        // A long run fills SQLite's cache of pages, of which each worker has one for each schema.
        if options.budget.is_none() && pages::heap::is_tight() {
            let _ = pooled.connection.file.sqlite().release_memory();
        }
        pooled.is_loaded &= !defined;
        if pooled.is_loaded || account::unstoppable(|| pooled.forget_definitions()).is_ok() {
            self.keep(pooled, account::attributed(Use::Sqlite) - bytes_before);
        }
        if !was_loaded {
            self.drop_old_schemas();
        }
        match (detached, stop) {
            (Err(ReadFailure::Miss(miss)), _) => Err(Stop::Miss(miss)),
            (Err(ReadFailure::Failed(error)), _) => Err(Stop::Unreadable(error)),
            (Ok(_), Some(stop)) => Err(stop),
            (Ok(image), None) => {
                let image = owed.put_on(image);
                Ok(done.map(|result| (result, image)).map_err(|error| cause.unwrap_or(error)))
            }
        }
    }

    fn keep(&mut self, mut pooled: Pooled, growth: isize) {
        pooled.bytes += growth;
        if pooled.bytes <= CONNECTION_BYTES {
            self.connections.push(pooled);
        }
        let all_bytes = |connections: &[Pooled]| connections.iter().map(|pooled| pooled.bytes).sum::<isize>();
        while growth > 0 && all_bytes(&self.connections) > ALL_CONNECTIONS_BYTES {
            self.connections.remove(0);
        }
    }

    fn drop_old_schemas(&mut self) {
        let (mut seen, mut bytes) = (Set::default(), 0);
        self.schema_bytes = 0;
        let too_many = self.connections.iter().rposition(|pooled| {
            let schema = pooled.ready_for.as_ref().map(|(_, schema)| schema);
            bytes +=
                schema.filter(|schema| seen.insert(Arc::as_ptr(schema))).map_or(0, |schema| schema.bytes);
            let is_too_many = bytes > ALL_SCHEMAS_BYTES && seen.len() > 1;
            if !is_too_many {
                self.schema_bytes = bytes;
            }
            is_too_many
        });
        self.connections.drain(..too_many.map_or(0, |at| at + 1));
    }

    /// One that is ready for this schema, or else a new one, or else the one idle longest.
    fn connection_for(&mut self, fingerprint: u64) -> Result<Pooled> {
        let is_ready =
            |pooled: &Pooled| pooled.ready_for.as_ref().is_some_and(|(own, _)| *own == fingerprint);
        match self.connections.iter().rposition(is_ready) {
            Some(at) => Ok(self.connections.remove(at)),
            None if self.connections.len() < CONNECTIONS => {
                Ok(Pooled { connection: Connection::open()?, ready_for: None, is_loaded: false, bytes: 0 })
            }
            None => Ok(self.connections.remove(0)),
        }
    }
}

pub struct Caches {
    schemas: Cache<blake3::Hash, Arc<Schema>>,
    /// With their sizes.
    trees: Cache<Arc<str>, (Arc<Tree>, usize)>,
    /// By a weak hash, so each says in full what it is for.
    plans: Cache<u64, Arc<Cached>>,
    writer_bytes: Arc<AtomicUsize>,
    /// For the fingerprints by which connections are found.
    pub fingerprint_key: FingerprintKey,
    /// See [`Catalog::captures_all`].
    pub captures_all: bool,
}

pub struct Cached {
    digest: blake3::Hash,
    template: Arc<str>,
    signature: Vec<(bool, u32)>,
    pub path: Path,
    pub plan: Plan,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            schemas: Cache::new(CACHE_BYTES),
            trees: Cache::new(CACHE_BYTES / 2),
            plans: Cache::new(CACHE_BYTES),
            writer_bytes: Arc::default(),
            fingerprint_key: FingerprintKey::default(),
            captures_all: false,
        }
    }
}

/// What a plan knows of each argument: whether it is a literal, and its declared type. The fields of
/// a COPY are none of its business.
fn planned(statement: &Statement) -> impl Iterator<Item = Argument<'_>> {
    let is_copy =
        statement.template.as_bytes().get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case(b"copy"));
    statement.arguments.iter().take(if is_copy || statement.slice().is_some() { 0 } else { usize::MAX })
}

fn signature(statement: &Statement) -> impl Iterator<Item = (bool, u32)> {
    planned(statement).map(|argument| (argument.source == Source::Literal, argument.oid))
}

/// This statement's keys for the arguments that a plan has pinned.
fn pinned<'s>(plan: &Plan, statement: &'s Statement) -> impl Iterator<Item = Option<&'s [u8]>> {
    let mut arguments = statement.arguments.iter().enumerate().peekable();
    plan.pinned.iter().map(move |pin| {
        while arguments.next_if(|(at, _)| *at < pin.argument).is_some() {}
        pin.key(arguments.peek()?.1.bytes)
    })
}

impl Caches {
    fn stored_schema(&mut self, connection: &Connection) -> Result<Arc<Schema>> {
        let encoded = schema::load(connection)?;
        self.schema(&encoded, || Catalog::decode(&encoded))
    }

    pub fn schema(
        &mut self,
        encoded: &[u8],
        catalog: impl FnOnce() -> Result<Catalog>,
    ) -> Result<Arc<Schema>> {
        account::spend(encoded.len() / CATALOG_BYTES_PER_STEP)?;
        let digest = blake3::hash(encoded);
        if let Some(schema) = self.schemas.get(&digest) {
            return Ok(schema);
        }
        let bytes = 1024 + encoded.len() * BYTES_PER_CATALOG_BYTE;
        let mut catalog = catalog()?;
        catalog.captures_all = self.captures_all;
        let schema = Arc::new(Schema::new(catalog, digest, bytes, self.writer_bytes.clone()));
        self.schemas.insert(digest, schema.clone(), schema.bytes);
        Ok(schema)
    }

    pub fn plan(
        &mut self,
        schema: &Schema,
        statement: &Statement,
        authority: Authority,
    ) -> Result<Arc<Cached>> {
        let template = &statement.template;
        account::spend_on(template.len() + statement.arguments.size_in_bytes())?;
        let mut hasher = FxHasher::default();
        let path = authority.usable(&schema.catalog, statement.path(&schema.catalog));
        (&schema.digest.as_bytes()[..8], template, &path).hash(&mut hasher);
        signature(statement).for_each(|argument| argument.hash(&mut hasher));
        let is_ours = |cached: &Arc<Cached>| {
            cached.digest.as_bytes() == schema.digest.as_bytes()
                && cached.template == *template
                // `==` would call the C library, which is very slow on the dangling address of an empty path.
                && cached.path.iter().eq(&*path)
                && signature(statement).eq(cached.signature.iter().copied())
        };
        let fits = |cached: &Cached| {
            pinned(&cached.plan, statement).eq(cached.plan.pinned.iter().map(|pin| pin.made_for.as_deref()))
                && authority.fits(&cached.plan.demands, &schema.catalog)
        };
        match self.plans.get(&hasher.finish()).filter(is_ours) {
            Some(cached) if fits(&cached) => return Ok(cached),
            // That plan is for other values of some literals, or for other policies. Ours is filed under ours as well.
            Some(other) => {
                pinned(&other.plan, statement).for_each(|value| value.hash(&mut hasher));
                authority.rules_for(&other.plan.demands, &schema.catalog).for_each(|it| it.hash(&mut hasher));
            }
            None => {}
        }
        let key = hasher.finish();
        if let Some(cached) = self.plans.get(&key).filter(|cached| is_ours(cached) && fits(cached)) {
            return Ok(cached);
        }

        account::spend(template.len() * STEPS_PER_TEMPLATE_BYTE)?;
        let (tree, tree_bytes) = self.tree(template)?;
        let (plan, plan_bytes) = account::measure(|| {
            bind::plan(schema, authority, &path, &tree, &planned(statement).collect::<Vec<_>>())
        });
        let (plan, signature) = (plan?, signature(statement).collect());
        // What was made after a refusal may be incomplete, and must not be kept.
        account::spend(0)?;
        let bytes = 1024 + template.len() + plan_bytes + if plan.holds_tree() { tree_bytes } else { 0 };
        let cached =
            Arc::new(Cached { digest: schema.digest, template: template.clone(), signature, path, plan });
        self.plans.insert(key, cached.clone(), bytes);
        Ok(cached)
    }

    fn tree(&mut self, template: &Arc<str>) -> Result<(Arc<Tree>, usize)> {
        if let Some(tree) = self.trees.get(template) {
            return Ok(tree);
        }
        let (tree, bytes) = account::measure(|| parse::statement(template).map(Arc::new));
        let tree = (tree?, 1024 + template.len() + bytes);
        account::spend(0)?;
        self.trees.insert(template.clone(), tree.clone(), tree.1);
        Ok(tree)
    }
}
