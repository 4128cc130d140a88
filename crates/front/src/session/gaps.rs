//! Finds the stretches of a slot's backlog in which its publication did not exist.
//!
//! A database records a row only for the publications that it then has. So a stream that is asked for a younger one, or for one
//! that was dropped and made again, must stop where PostgreSQL would. A dropped one leaves a [trace](Publication::trace), which
//! marks each commit that it would have published. Unless that has all of the new one's tables, they are compared at both ends too.

use sql::feed::{Described, Lsn, Publication, Record, records};
use values::{Result, SqlError, SqlState};

use super::Session;
use crate::{
    Backend, Window,
    feed::{lookup::Lookup, wanted::Wanted},
    roles::store::rows,
};

pub struct Gap {
    /// The last moment whose changes can be sent.
    pub after: u64,
    pub error: SqlError,
}

impl Gap {
    /// Before the window's first commit that has changed a table of a wanted publication's trace.
    pub fn marked_in(window: &Window, wanted: &Wanted, now: u64) -> Option<Self> {
        let first_of = |publication: &Publication| {
            let trace = Publication::name_of_trace(&publication.name);
            let is_missed = |table: Described| {
                table.publications.iter().any(|(name, _)| *name == trace)
                    && table.published_by(publication).is_none()
            };
            let is_mark =
                |it: Record| it.operation.is_none() && Described::decode(it.body).is_ok_and(is_missed);
            let own = window.commits.iter().filter(|it| it.database == wanted.own);
            let stamp = own.filter(|it| records(&it.rows).flatten().any(is_mark)).map(|it| it.stamp).min()?;
            Some(Self { after: stamp - 1, error: was_missing(&publication.name, now) })
        };
        wanted.named.iter().filter(|it| !it.is_of_fleet()).filter_map(first_of).min_by_key(|gap| gap.after)
    }
}

impl<B: Backend> Session<'_, B> {
    /// The first after a moment, for any of these publications of the session's database.
    pub(super) async fn first_gap(
        &mut self,
        publications: &[Publication],
        after: u64,
    ) -> Result<Option<Gap>> {
        let mut gaps = Vec::new();
        for publication in publications.iter().filter(|it| !it.is_of_fleet()) {
            gaps.extend(self.gap_of(publication, after).await?);
        }
        Ok(gaps.into_iter().min_by_key(|gap| gap.after))
    }

    async fn gap_of(&mut self, wanted: &Publication, mut after: u64) -> Result<Option<Gap>> {
        let mut meant = self.meant_at(after, wanted).await?;
        while meant != Some(wanted.id) {
            let (mut last, mut next) = (after, self.present_position().await?.passed_stamp());
            if self.meant_at(next, wanted).await? == meant {
                return Err(SqlError::new(SqlState::RETRY, "the publication is being changed"));
            }
            while last + 1 < next {
                let middle = last.midpoint(next);
                *if self.meant_at(middle, wanted).await? == meant { &mut last } else { &mut next } = middle;
            }
            let successor = self.meant_at(next, wanted).await?;
            if let Some(id) = successor.filter(|&id| id != Publication::TRACE)
                && meant.is_none_or(|id| id == Publication::TRACE)
                && !self.is_traced([after, last], &wanted.name, (next, id)).await?
            {
                let tables = self.tables_at(next, id).await?;
                if self.sums_at(after, &tables).await? != self.sums_at(last, &tables).await? {
                    return Ok(Some(Gap { after, error: was_missing(&wanted.name, last) }));
                }
            }
            (after, meant) = (next, successor);
        }
        Ok(None)
    }

    /// The id of that publication if it existed, or else of the one that had its name, or of its trace.
    async fn meant_at(&mut self, moment: u64, wanted: &Publication) -> Result<Option<u32>> {
        let all = self.all_publications_at(moment).await?;
        let itself = all.iter().find(|it| it.id == wanted.id);
        let names = [wanted.name.clone(), Publication::name_of_trace(&wanted.name)];
        Ok(itself.or_else(|| all.iter().find(|it| names.contains(&it.name))).map(|it| it.id))
    }

    /// Whether at both `ends` the trace of this name had every table of a later publication.
    async fn is_traced(&mut self, ends: [u64; 2], name: &str, (made_at, id): (u64, u32)) -> Result<bool> {
        let (later, name) = (self.all_publications_at(made_at).await?, Publication::name_of_trace(name));
        let Some(later) = later.iter().find(|it| it.id == id) else { return Ok(false) };
        for end in ends {
            if !self.all_publications_at(end).await?.iter().any(|it| it.name == name && it.covers(later)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// An array of their oids.
    async fn tables_at(&mut self, moment: u64, publication: u32) -> Result<String> {
        let all = self.all_publications_at(moment).await?;
        let name = all.iter().find(|it| it.id == publication).map_or("", |it| &it.name).replace('\'', "''");
        let query = format!(
            "SELECT ARRAY(SELECT c.oid FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname \
             JOIN pg_class c ON relnamespace = n.oid AND relname = tablename WHERE pubname = '{name}')"
        );
        let answer = self.look_up(Lookup::new(&self.own, moment, &query)).await?;
        Ok(rows(&answer).map(|[oids]| oids).collect())
    }

    /// For each of those that has rows: its oid, their count, and the sum of their hashes.
    async fn sums_at(&mut self, moment: u64, tables: &str) -> Result<Vec<[String; 3]>> {
        let query = format!(
            "SELECT c.oid, format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
             WHERE c.oid = ANY ('{tables}') ORDER BY 1"
        );
        let (names, mut sums) = (self.look_up(Lookup::new(&self.own, moment, &query)).await?, Vec::new());
        for [oid, name] in Vec::from_iter(rows(&names)) {
            let query = format!(
                "SELECT {oid}, count(*), sum(hashtextextended(bucketbound_row::text, 0)) FROM {name} bucketbound_row HAVING count(*) > 0"
            );
            sums.extend(rows(&self.look_up(Lookup::new(&self.own, moment, &query)).await?));
        }
        Ok(sums)
    }
}

fn was_missing(name: &str, until: u64) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("publication \"{name}\" does not exist"))
        .with_detail("Its tables may have changed after the slot's position, and before it was created.")
        .with_hint(format!(
            "Ask for a publication of that time. Or pass those changes with pg_replication_slot_advance to '{}', and copy the tables afresh.",
            Lsn::after(until)
        ))
}
