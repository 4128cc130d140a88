//! All that is known of one of the source's databases before a row is read.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::{
    Import,
    definitions::{self, Definitions, Statement},
    dump::{self, Dump},
    inventory::{self, Kind, Names, Relation, Shapes},
    lending::{self, Precaution},
    moving::Mover,
    routines::Routines,
    source::{self, Snapshot},
};
use crate::client::{Connection, printable};

const UNBUILT_METHODS: [&str; 4] = ["gin", "gist", "spgist", "brin"];

/// A schema or a database of the source, which is to become a database.
#[derive(Default)]
pub struct Tenant {
    pub name: String,
    /// Its name at the source.
    source_name: String,
    /// See [`Snapshot::origin`].
    pub origin: String,
    pub tables: Vec<Relation>,
    pub partitioned: Vec<Relation>,
    pub sequences: Vec<Relation>,
    /// Only if it is to be followed.
    pub shapes: Shapes,
    filled_views: Vec<Relation>,
    /// The source's, in which those are refreshed.
    time_zone: String,
    date_order: String,
    search_path: String,
    pub definitions: Definitions,
    /// Those that the source alone shows.
    pub refusals: Vec<String>,
    /// What will work, but otherwise than it did.
    pub notes: Vec<String>,
}

impl Tenant {
    fn new(name: &str, snapshot: &Snapshot) -> Self {
        let Snapshot { origin, collation, time_zone, .. } = snapshot;
        let sorts_alike = matches!(collation.split('.').next(), Some("C" | "POSIX"));
        let note = (!sorts_alike).then(|| format!("text will sort as in collation C, and not {collation}"));
        Self {
            name: name.into(),
            source_name: name.into(),
            origin: origin.clone(),
            time_zone: time_zone.clone(),
            date_order: snapshot.date_order.clone(),
            search_path: sql::PUBLIC.into(),
            notes: Vec::from_iter(note),
            ..Self::default()
        }
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes).sum()
    }

    fn add_relation(&mut self, relation: Relation) {
        if !relation.is_readable {
            self.refusals.push(format!("the role of --from may not read {}", relation.in_cluster()));
        }
        match relation.kind {
            Kind::Table => self.tables.push(relation),
            Kind::Partitioned => self.partitioned.push(relation),
            Kind::Sequence => self.sequences.push(relation),
            Kind::MaterializedView => self.filled_views.push(relation),
        }
    }

    fn refuse_what_cannot_be_followed(&mut self) {
        for table in self.tables.iter().filter(|table| !table.has_identity) {
            self.refusals.push(format!(
                "to be followed, {} needs a primary key or REPLICA IDENTITY FULL",
                table.in_cluster()
            ));
        }
        for table in self.tables.iter().filter(|table| !table.is_logged) {
            self.refusals.push(format!("to be followed, {} needs SET LOGGED", table.in_cluster()));
        }
        let again = self
            .definitions
            .replica_triggers
            .iter()
            .map(|sql| format!("{sql}: following would fire it a second time"));
        self.refusals.extend(again);
    }

    /// Gives the statements that are to be defined for it.
    fn heed<'a>(&mut self, Precaution { sql, reason, .. }: &'a Precaution) -> Result<Vec<Statement<'a>>> {
        if sql.is_empty() { &mut self.refusals } else { &mut self.notes }.push(reason.clone());
        definitions::statements(sql)
    }

    fn define(&mut self, statement: &Statement, sql: String, follows_rows: bool) {
        self.definitions.add(statement, sql, follows_rows);
        if statement.begins("create index")
            && let Some(name) = statement.name(2)
            && let Some(method) = UNBUILT_METHODS.iter().find(|it| statement.has(&format!("using {it}")))
        {
            self.notes.push(format!(
                "index {name} will be recorded but not built, since it is USING {method}: queries will not use it"
            ));
        }
        if statement.begins("create materialized view")
            && let Some((schema, name)) = statement.subject()
            && let Some(view) = self.filled_views.iter().find(|it| it.schema == schema && it.name == name)
        {
            self.definitions.refreshes.push(format!("REFRESH MATERIALIZED VIEW {}", view.in_cluster()));
            if values::Zone::named(&self.time_zone).is_err() {
                self.refusals.push(format!(
                    "{name} cannot be refreshed in the time zone {}. Give the role of --from one such as Europe/Berlin",
                    self.time_zone
                ));
            }
        }
    }

    pub fn refreshes(&self) -> Vec<String> {
        let set = |zone: &str, order: &str, path: &str| {
            let [zone, style, path] = [zone, &format!("ISO, {order}"), path].map(escape_literal);
            format!(
                "SET TimeZone = {zone}; SET DateStyle = {style}; SELECT set_config('search_path', {path}, false)"
            )
        };
        let (theirs, ours) =
            (set(&self.time_zone, &self.date_order, &self.search_path), set("UTC", "MDY", sql::PUBLIC));
        self.definitions.refreshes.iter().map(|sql| format!("{theirs}; {sql}; {ours}")).collect()
    }

    fn define_moved(
        &mut self,
        statement: &Statement,
        (names, routines): &(Names, Routines),
        follows_rows: bool,
    ) {
        let is_column = |name: &str| self.tables.iter().flat_map(|it| &it.columns).any(|it| it.name == name);
        let subject = statement.subject().unwrap_or_default().1;
        let mover = Mover { schema: &self.source_name, names, routines, is_column: &is_column };
        let stays = self.source_name == sql::PUBLIC;
        let moved = if stays {
            mover.check_in_place(statement).map(|()| statement.sql().into())
        } else {
            mover.statement(statement)
        };
        match moved {
            Ok(sql) if stays => self.define(statement, sql, follows_rows),
            Ok(sql) => {
                let lowercase = sql.to_ascii_lowercase();
                let asks =
                    ["current_schema", "tg_table_schema"].into_iter().find(|it| lowercase.contains(it));
                self.notes.extend(asks.map(|word| format!("in {subject}, {word} will be public")));
                self.define(statement, sql, follows_rows);
            }
            Err(why) if statement.is_routine() => self.refusals.push(format!("function {subject}: {why}")),
            // A tie may have said the same.
            Err(why) if self.refusals.is_empty() => self.refusals.push(format!("{subject}: {why}")),
            Err(_) => {}
        }
    }
}

pub struct Survey<'a> {
    pub snapshot: Snapshot,
    pub tenants: Vec<Arc<Tenant>>,
    _holder: Connection<'a>,
}

impl<'a> Survey<'a> {
    pub(super) async fn take(import: &'a Import, database: &str) -> Result<Self> {
        let holder = source::connect(&import.source, database).await?;
        let snapshot = Snapshot::take(&holder).await?;
        let tenants = match import.args.schemas.is_empty() {
            true => whole(import, &holder, &snapshot).await.map(|tenant| vec![tenant]),
            false => schemas(import, &holder, &snapshot).await,
        };
        let mut tenants =
            tenants.with_context(|| format!("in the source's database {}", printable(database)))?;
        if import.args.follow {
            let mut shapes = inventory::shapes(&holder, &import.args).await?;
            for tenant in &mut tenants {
                tenant.refuse_what_cannot_be_followed();
                tenant.shapes = match import.args.schemas.is_empty() {
                    true => std::mem::take(&mut shapes),
                    false => shapes.remove_entry(&tenant.source_name).into_iter().collect(),
                };
            }
        }
        Ok(Self { snapshot, tenants: tenants.into_iter().map(Arc::new).collect(), _holder: holder })
    }
}

async fn whole(import: &Import, holder: &Connection<'_>, snapshot: &Snapshot) -> Result<Tenant> {
    let mut tenant =
        Tenant { search_path: snapshot.search_path.clone(), ..Tenant::new(&snapshot.database, snapshot) };
    inventory::relations(holder, &import.args).await?.into_iter().for_each(|it| tenant.add_relation(it));
    if inventory::has_large_objects(holder).await? {
        tenant.refusals.push("it has large objects. Keep them in bytea columns".into());
    }
    let dump = dump::run(&import.args.pg_dump, &import.source, snapshot, &[]).await?;
    for (statement, follows_rows) in in_order(&dump)? {
        tenant.define(&statement, statement.sql().into(), follows_rows);
    }
    for precaution in lending::precautions(holder, true).await? {
        tenant.heed(&precaution)?.iter().for_each(|it| tenant.define(it, it.sql().into(), false));
    }
    Ok(tenant)
}

async fn schemas(import: &Import, holder: &Connection<'_>, snapshot: &Snapshot) -> Result<Vec<Tenant>> {
    let (args, patterns) = (&import.args, import.args.schemas.join(","));
    let schemas = inventory::schemas(holder, args).await?;
    ensure!(
        schemas.iter().any(|it| it != sql::PUBLIC),
        "no schema matches {patterns}. For public, use --databases"
    );
    eprintln!("Reading the definitions of {} schemas", schemas.len());
    let mut tenants = BTreeMap::from_iter(schemas.iter().map(|it| (it.clone(), Tenant::new(it, snapshot))));
    if let Some(name) = &args.public {
        ensure!(!schemas.contains(name), "--public needs a name that none of the schemas has");
        tenants.get_mut(sql::PUBLIC).context("there is no schema public")?.name.clone_from(name);
    }
    const LISTED: &str = "the snapshot has listed its schema";
    for relation in inventory::relations(holder, args).await? {
        tenants.get_mut(&relation.schema).expect(LISTED).add_relation(relation);
    }
    for (schema, tie) in inventory::ties(holder, args).await? {
        tenants.get_mut(&schema).expect(LISTED).refusals.push(tie);
    }
    let select = "SELECT extname, nspname FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace
                  WHERE extname <> 'plpgsql' ORDER BY e.oid";
    let (extensions, has_large_objects) =
        (holder.query(select).await?, inventory::has_large_objects(holder).await?);
    for (name, tenant) in &mut tenants {
        tenant.notes.extend(has_large_objects.then(|| "the source's large objects are left behind".into()));
        tenant.definitions.extensions.extend(extensions.iter().map(|row| {
            let create = format!("CREATE EXTENSION {}", escape_identifier(&row.exact(0)));
            match row.exact(1) {
                home if [name, "public", "pg_catalog"].contains(&&*home) => create,
                home => {
                    format!("CREATE SCHEMA IF NOT EXISTS {0}; {create} SCHEMA {0}", escape_identifier(&home))
                }
            }
        }));
    }

    let known = (inventory::names(holder).await?, Routines::read(holder).await?);
    for batch in batches(holder, &schemas, &tenants).await? {
        let dump = dump::run(&import.args.pg_dump, &import.source, snapshot, &batch).await?;
        let mut owner = batch[0].to_owned();
        for (statement, follows_rows) in in_order(&dump)? {
            if statement.begins("create schema") || statement.begins("comment on schema") {
                continue;
            }
            // A statement with no subject of ours is the rest of one with semicolons in it, which will be refused.
            if let Some((schema, _)) = statement.subject().filter(|it| tenants.contains_key(&*it.0)) {
                owner = schema.into();
            }
            tenants.get_mut(&owner).expect(LISTED).define_moved(&statement, &known, follows_rows);
        }
    }
    for precaution in lending::precautions(holder, false).await? {
        if let Some(tenant) = tenants.get_mut(&precaution.schema) {
            tenant.heed(&precaution)?.iter().for_each(|it| tenant.define_moved(it, &known, false));
        }
    }
    Ok(tenants.into_values().collect())
}

/// Each `pg_dump` reads the whole catalog, so there should be few. But it locks every table that it dumps, and
/// must leave most of the source's room for locks to others.
async fn batches<'a>(
    source: &Connection<'_>,
    schemas: &'a [String],
    tenants: &BTreeMap<String, Tenant>,
) -> Result<Vec<Vec<&'a str>>> {
    let select =
        "SELECT current_setting('max_locks_per_transaction')::int8 * current_setting('max_connections')::int";
    let room: usize = source::value(source, select).await?.parse()?;
    let (mut batches, mut locks) = (Vec::<Vec<&str>>::new(), 0);
    for schema in schemas {
        let tables = tenants[schema].tables.len().max(1);
        locks += tables;
        match batches.last_mut() {
            Some(batch) if locks <= room / 3 => batch.push(schema),
            _ => {
                batches.push(vec![schema]);
                locks = tables;
            }
        }
    }
    Ok(batches)
}

/// Each statement, and whether it follows the rows.
fn in_order(dump: &Dump) -> Result<Vec<(Statement<'_>, bool)>> {
    let before = definitions::statements(&dump.before_rows)?.into_iter().map(|it| (it, false));
    Ok(before.chain(definitions::statements(&dump.after_rows)?.into_iter().map(|it| (it, true))).collect())
}
