//! Reading publications, and finding the tables of those that are of the fleet.

use std::sync::Arc;

use sql::{
    ALWAYS_THERE, Answer, Effect, PUBLIC, Privileges, Sessions, Statement,
    feed::{Patterns, Publication, decode_publications},
};
use values::{Result, fail};

use super::Session;
use crate::{
    Backend, Ending, Routed,
    feed::pgoutput::schema_in_fleet,
    roles::store::{rows, statement},
};

const DATABASES_AT_ONCE: usize = 256;
const TABLES: &str = "SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname, \
    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) \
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
        let answers = self.ask_each(&[database], "SELECT bucketbound_publications()").await?;
        decode_publications(&String::from_iter(answers.iter().flat_map(rows).map(|[text]| text)))
    }

    /// For a statement that reads `pg_publication_tables` in `postgres`. It asks every database that is in a publication.
    pub(super) async fn supply_published(&mut self, statement: &mut Statement) -> Result<()> {
        let mut publications = self.publications(ALWAYS_THERE.into()).await?;
        publications.retain(Publication::is_of_fleet);
        if publications.is_empty() {
            return Ok(());
        } else if !self.access.privileges_on_all().contains(Privileges::SELECT) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied to list the published tables of all databases");
        }
        let patterns = Vec::from_iter(publications.iter().map(|it| Patterns::new(&it.databases)));
        let now = self.present_position().await?.passed_stamp() as i64;
        let all = self.backend.databases_as_of(now, None, &self.cancel).await?.into_iter();
        let is_covered = |name: &String| {
            name != ALWAYS_THERE
                && !name.starts_with("pg_")
                && patterns.iter().any(|patterns| patterns.cover(name))
        };
        let mut published = Vec::new();
        for databases in Vec::from_iter(all.filter(is_covered).map(Arc::from)).chunks(DATABASES_AT_ONCE) {
            for (database, answer) in databases.iter().zip(self.ask_each(databases, TABLES).await?) {
                for [schema, table, columns] in rows(&answer) {
                    let schema = Some(&*schema).filter(|schema| *schema != PUBLIC);
                    let with_it = publications
                        .iter()
                        .zip(&patterns)
                        .filter(|(it, patterns)| it.names_table(schema, &table) && patterns.cover(database));
                    let row = |(it, _): (&Publication, _)| {
                        [it.name.clone(), schema_in_fleet(database, schema), table.clone(), columns.clone()]
                    };
                    published.extend(with_it.map(row));
                }
            }
        }
        statement.sessions = Some(Arc::new(Sessions { published, ..Sessions::default() }));
        Ok(())
    }
}
