//! One thread's connections and caches.
//!
//! A node holds thousands of databases and only a few schemas. So a connection, with its prepared
//! statements, belongs to a schema, and is pointed at one database's image for each transaction.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use pages::{Image, ReadFailure};
use rustc_hash::FxHasher;
use values::{Result, SqlError};

use crate::{
    Argument, RunOptions, Source, Statement, Stop, bind,
    cache::Cache,
    catalog::Catalog,
    plan::Plan,
    schema::{self, Schema, schema_fingerprint},
    sqlite::{Connection, context::Shelf},
    syntax::{self, Tree},
    transaction::Transaction,
};

/// At 100 to 300 KiB each, once used.
const CONNECTIONS: usize = 128;
const CACHE_BYTES: usize = 16 << 20;
/// Rough sizes in memory, for each byte of the text or encoding that a thing was made from.
const BYTES_PER_TREE_BYTE: usize = 100;
const BYTES_PER_PLAN_BYTE: usize = 20;
const BYTES_PER_CATALOG_BYTE: usize = 30;
/// Parsing and typing take about this many of SQLite's steps for each byte.
const STEPS_PER_TEMPLATE_BYTE: usize = 10;

#[derive(Default)]
pub struct Worker {
    /// The most recently used is last.
    connections: Vec<Pooled>,
    caches: Caches,
}

struct Pooled {
    connection: Connection,
    /// The fingerprint of the images that it is ready for, and their schema.
    ready_for: Option<(u64, Arc<Schema>)>,
}

impl Pooled {
    /// Readies it for the attached image, and returns that image's schema.
    fn ready(&mut self, fingerprint: u64, caches: &mut Caches) -> Result<Arc<Schema>> {
        if let Some((_, schema)) = self.ready_for.as_ref().filter(|(own, _)| *own == fingerprint) {
            return Ok(schema.clone());
        }
        self.ready_for = None;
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
    /// Does `work` on an image that is not empty, and returns its result with the image it committed.
    pub fn transact<T>(
        &mut self,
        image: &Image,
        options: &RunOptions,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<Result<(T, Image), SqlError>, Stop> {
        let fingerprint = schema_fingerprint(image);
        let mut pooled = match self.connection_for(fingerprint) {
            Ok(pooled) => pooled,
            Err(error) => return Ok(Err(error)),
        };
        pooled.connection.file.attach(image, options.on_miss);
        let mut context = pooled.connection.context();
        options.database.clone_into(&mut context.database);
        context.counters.era = options.era;
        drop(context);

        let mut defined = false;
        let done = pooled.ready(fingerprint, &mut self.caches).and_then(|schema| {
            work(&mut Transaction::new(&pooled.connection, &mut self.caches, schema, &mut defined))
        });

        let mut context = pooled.connection.context();
        let (stop, cause) = (context.stop.take(), context.error.take());
        context.shelf = Shelf::default();
        drop(context);
        let detached = pooled.connection.file.detach();
        if !defined || pooled.forget_definitions().is_ok() {
            self.connections.push(pooled);
        }
        match (detached, stop) {
            (Err(ReadFailure::Miss(miss)), _) => Err(Stop::Miss(miss)),
            (Err(ReadFailure::Failed(error)), _) => Err(Stop::Unreadable(error)),
            (Ok(_), Some(stop)) => Err(stop),
            (Ok(image), None) => {
                Ok(done.map(|result| (result, image)).map_err(|error| cause.unwrap_or(error)))
            }
        }
    }

    /// One that is ready for this schema, or else a new one, or else the one idle longest.
    fn connection_for(&mut self, fingerprint: u64) -> Result<Pooled> {
        let is_ready =
            |pooled: &Pooled| pooled.ready_for.as_ref().is_some_and(|(own, _)| *own == fingerprint);
        match self.connections.iter().rposition(is_ready) {
            Some(at) => Ok(self.connections.remove(at)),
            None if self.connections.len() < CONNECTIONS => {
                Ok(Pooled { connection: Connection::open()?, ready_for: None })
            }
            None => Ok(self.connections.remove(0)),
        }
    }
}

pub struct Caches {
    schemas: Cache<blake3::Hash, Arc<Schema>>,
    trees: Cache<Arc<str>, Arc<Tree>>,
    /// By a weak hash, so each says in full what it is for.
    plans: Cache<u64, Arc<Cached>>,
}

pub struct Cached {
    digest: blake3::Hash,
    template: Arc<str>,
    signature: Vec<(bool, u32)>,
    pub plan: Plan,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            schemas: Cache::new(CACHE_BYTES),
            trees: Cache::new(CACHE_BYTES / 2),
            plans: Cache::new(CACHE_BYTES),
        }
    }
}

/// What a plan knows of each argument: whether it is a literal, and its declared type. The fields of
/// a COPY are none of its business.
fn planned(statement: &Statement) -> impl Iterator<Item = Argument<'_>> {
    let is_copy =
        statement.template.as_bytes().get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case(b"copy"));
    statement.arguments.iter().take(if is_copy { 0 } else { usize::MAX })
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
        let digest = blake3::hash(encoded);
        if let Some(schema) = self.schemas.get(&digest) {
            return Ok(schema);
        }
        let schema = Arc::new(Schema::new(catalog()?, digest));
        self.schemas.insert(digest, schema.clone(), 1024 + encoded.len() * BYTES_PER_CATALOG_BYTE);
        Ok(schema)
    }

    pub fn plan(&mut self, schema: &Schema, statement: &Statement) -> Result<Arc<Cached>> {
        let template = &statement.template;
        let mut hasher = FxHasher::default();
        (&schema.digest.as_bytes()[..8], template).hash(&mut hasher);
        signature(statement).for_each(|argument| argument.hash(&mut hasher));
        let is_ours = |cached: &Arc<Cached>| {
            cached.digest.as_bytes() == schema.digest.as_bytes()
                && cached.template == *template
                && signature(statement).eq(cached.signature.iter().copied())
        };
        let fits = |cached: &Cached| {
            pinned(&cached.plan, statement).eq(cached.plan.pinned.iter().map(|pin| pin.made_for.as_deref()))
        };
        match self.plans.get(&hasher.finish()).filter(is_ours) {
            Some(cached) if fits(&cached) => return Ok(cached),
            // That plan is for other values of some literals. Ours is filed under our values as well.
            Some(other) => pinned(&other.plan, statement).for_each(|value| value.hash(&mut hasher)),
            None => {}
        }
        let key = hasher.finish();
        if let Some(cached) = self.plans.get(&key).filter(|cached| is_ours(cached) && fits(cached)) {
            return Ok(cached);
        }

        account::spend(template.len() * STEPS_PER_TEMPLATE_BYTE)?;
        let plan = bind::plan(schema, &self.tree(template)?, &planned(statement).collect::<Vec<_>>())?;
        let signature = signature(statement).collect();
        let bytes_per_byte = if plan.holds_tree() { BYTES_PER_TREE_BYTE } else { BYTES_PER_PLAN_BYTE };
        let pinned_bytes: usize =
            plan.pinned.iter().flat_map(|pin| &pin.made_for).map(|value| value.len()).sum();
        let cached = Arc::new(Cached { digest: schema.digest, template: template.clone(), signature, plan });
        self.plans.insert(key, cached.clone(), 1024 + (template.len() + pinned_bytes) * bytes_per_byte);
        Ok(cached)
    }

    fn tree(&mut self, template: &Arc<str>) -> Result<Arc<Tree>> {
        if let Some(tree) = self.trees.get(template) {
            return Ok(tree);
        }
        let tree = Arc::new(syntax::statement(template)?);
        self.trees.insert(template.clone(), tree.clone(), 4096 + template.len() * BYTES_PER_TREE_BYTE);
        Ok(tree)
    }
}
