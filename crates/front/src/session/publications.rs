//! Reading publications, and finding the tables of those that are of the fleet.

use std::sync::Arc;

use sql::{
    ALWAYS_THERE, Answer, Effect, PUBLIC, Privileges, Sessions, Statement,
    feed::{Event, OfFleet, Publication, decode_publications, records},
};
use values::{Result, Type, Value, fail};

use super::Session;
use crate::{
    Backend, Commit, Ending, Routed, Window,
    feed::{
        lookup::{self, Lookup},
        pgoutput::{Encoder, schema_in_feed},
    },
    roles::store::{rows, statement},
};

const DATABASES_AT_ONCE: usize = 256;
const PUBLICATIONS: &str = "SELECT bucketbound_publications()";
const TABLES: &str = "SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname, \
    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum), \
    ARRAY(SELECT a.relname FROM pg_partition_ancestors(c.oid) JOIN pg_class a ON a.oid = relid \
        JOIN pg_namespace n ON n.oid = a.relnamespace WHERE c.relispartition AND nspname = 'public') \
    FROM pg_class c WHERE relkind = 'r' AND pg_relation_is_publishable(c.oid)";

impl<B: Backend> Session<'_, B> {
    /// One answer for each database. It is no part of the client's transaction.
    async fn ask_each(&mut self, databases: &[Arc<str>], query: &str) -> Result<Vec<Answer>> {
        let mut query = statement(Effect::Read, query, &[]);
        query.statement.naming.sees_schemas = true;
        let queries = databases.iter().map(|database| Routed { database: database.clone(), ..query.clone() });
        let outcome = self.backend.whole(queries.collect(), Ending::Commit, &self.cancel).await;
        outcome.error.map_or(Ok(outcome.answers), Err)
    }

    pub(super) async fn publications(&mut self, database: Arc<str>) -> Result<Vec<Publication>> {
        let answers = self.ask_each(&[database], PUBLICATIONS).await?;
        decode_publications(&String::from_iter(answers.iter().flat_map(rows).map(|[text]| text)))
    }

    pub(super) async fn look_up(&mut self, Lookup { query, window }: Lookup) -> Result<Answer> {
        self.backend.window(query, window, &self.cancel).await.map_err(lookup::explain)
    }

    /// What a consumer on `postgres` had asked for, by the publications of a past moment.
    async fn publications_at(&mut self, moment: u64, encoder: &Encoder) -> Result<Vec<Publication>> {
        Ok(encoder.wanted.among(&self.all_publications_at(moment).await?))
    }

    pub(super) async fn all_publications_at(&mut self, moment: u64) -> Result<Vec<Publication>> {
        let answer = self.look_up(Lookup::new(&self.own, moment, PUBLICATIONS)).await?;
        decode_publications(&String::from_iter(rows(&answer).map(|[text]| text)))
    }

    /// Cuts one of the fleet's windows short where its publications change, and has the encoder go by those that were in force.
    /// Returns whether it had gone by others.
    pub(super) async fn heed_past_publications(
        &mut self,
        encoder: &mut Encoder,
        window: &mut Window,
    ) -> Result<bool> {
        let Some(first) = window.commits.iter().map(|it| it.stamp).min() else { return Ok(false) };
        match window.commits.iter().filter(|it| republishes(it)).map(|it| it.stamp).min() {
            // Nothing says whether its rows in other databases came before the change or after it.
            Some(stamp) if stamp == first => {
                window.end_by(first);
                let both = [
                    self.publications_at(first - 1, encoder).await?,
                    self.publications_at(first, encoder).await?,
                ];
                return Ok(encoder.enforce(both.concat()));
            }
            Some(stamp) => window.end_by(stamp - 1),
            None => {}
        }
        if encoder.wanted.goes_by_the_present() {
            return Ok(false);
        }
        // A node of format 12 leaves no event, so its change is found by halving.
        let in_force = self.publications_at(first, encoder).await?;
        while let Some(last) = window.commits.iter().map(|it| it.stamp).max().filter(|&last| last > first)
            && self.publications_at(last, encoder).await? != in_force
        {
            window.end_by(first.midpoint(last));
        }
        Ok(encoder.enforce(in_force))
    }

    /// For a statement that reads `pg_publication_tables` in `postgres`. It asks every database that is in a publication.
    pub(super) async fn supply_published(&mut self, statement: &mut Statement) -> Result<()> {
        let publications = OfFleet::among(&self.publications(ALWAYS_THERE.into()).await?);
        if publications.is_empty() {
            return Ok(());
        } else if !self.access.privileges_on_all().contains(Privileges::SELECT) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied to list the published tables of all databases");
        }
        let now = self.present_position().await?.passed_stamp() as i64;
        let all = self.backend.databases_as_of(now, None, &self.cancel).await?.into_iter();
        let all = all.filter(|name| name != ALWAYS_THERE).chain([ALWAYS_THERE.into()]);
        let covered = all.filter(|name| publications.iter().any(|it| it.covers(name)));
        let mut published = Vec::new();
        for databases in Vec::from_iter(covered.map(Arc::from)).chunks(DATABASES_AT_ONCE) {
            for (database, answer) in databases.iter().zip(self.ask_each(databases, TABLES).await?) {
                for table in rows(&answer) {
                    list_table(&publications, database, table, &mut published)?;
                }
            }
        }
        statement.sessions = Some(Arc::new(Sessions { published, ..Sessions::default() }));
        Ok(())
    }
}

fn republishes(commit: &Commit) -> bool {
    *commit.database == *ALWAYS_THERE
        && records(&commit.rows).flatten().any(|record| Event::of(record) == Some(Event::Republished))
}

/// Adds a row of `pg_publication_tables` for each publication that has this row of [`TABLES`].
fn list_table(
    publications: &[OfFleet],
    database: &str,
    [schema, table, columns, ancestors]: [String; 4],
    listed: &mut Vec<[String; 4]>,
) -> Result<()> {
    let schema = Some(&*schema).filter(|schema| *schema != PUBLIC);
    let ancestors = Type::Array(&Type::Text).parse_text(&ancestors, &Default::default())?;
    let ancestors = ancestors.array().iter().map(Value::text);
    let names = schema.is_none().then_some(&*table).into_iter().chain(ancestors);
    for it in publications.iter().filter(|it| it.has(database, names.clone())) {
        let schema = schema_in_feed(ALWAYS_THERE, database, schema);
        listed.push([it.publication.name.clone(), schema, table.clone(), columns.clone()]);
    }
    Ok(())
}
