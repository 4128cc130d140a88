//! `bucketbound.as_of`, which has statements read a past moment, and the retention, which says how far back.
//!
//! Each statement takes the moment that is set when it runs. So one transaction may read rows from the past, reset the
//! moment, and write them back. Rights are always those of the present.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use sql::{ALWAYS_THERE, Answer, DatabaseId, Privileges, Statement, scan::Placement};
use values::{Interval, Result, SqlError, SqlState, fail};

use super::Session;
use crate::{
    Backend, Reads, Routed, Terms,
    audit::Change,
    roles::{ask_first, store},
    settings::{AS_OF, RETENTION, invalid},
};

/// A century, of the 360-day years in which intervals are compared.
const LONGEST_RETENTION: Duration = Duration::from_secs(100 * 360 * 86_400);

/// The last past that a session was found to have the right to.
pub struct PastAllowed {
    database: Arc<str>,
    role: u64,
    asked: host::Instant,
    /// The database has row security, so the right is only for this moment, and for the tables that have none.
    in_part_at: Option<i64>,
}

impl<B: Backend> Session<'_, B> {
    /// In microseconds since 1970. `None` while the session reads the present.
    pub(super) fn as_of(&self) -> Option<i64> {
        self.settings.current.as_of.or(self.block.shared_moment)
    }

    pub(super) fn set_moment(&mut self, value: &str, local: bool) -> Result<()> {
        let (now, _) = self.start_time();
        self.settings.change(local, |settings| settings.set_at(AS_OF, value, now))
    }

    /// Refuses a moment that is out of range as soon as it is set. Each read checks again, as the range moves on.
    pub(super) async fn check_moment(&mut self) -> Result<()> {
        let Some(moment) = self.as_of() else { return Ok(()) };
        let limit = self.time_limit();
        self.watch.limit(limit, &self.cancel, pin!(self.backend.check_range(moment, &self.cancel))).await
    }

    /// Has a statement that is confined to its grant read the past, if a moment is set.
    pub(super) fn date(&self, Routed { database, statement, terms }: &mut Routed) -> Result<()> {
        // A cluster that has been replaced let this session in for the moment that it named.
        if self.backend.is_standby() && self.settings.current.as_of.is_none() {
            self.front.registry.check_in_service()?;
        }
        // Advisory locks are the session's own, and it is in the present.
        terms.as_of = self.as_of().filter(|_| !statement.is_for_locks());
        // The grant still waits for its database. It is not for any that had the name before.
        if terms.as_of.is_some()
            && statement.confined_to == Some(DatabaseId::NONE)
            && **database != *ALWAYS_THERE
        {
            fail!(UNKNOWN_DATABASE, "database \"{database}\" does not exist");
        }
        Ok(())
    }

    /// Whether no table's past or changes are closed to a role that has these privileges on its database. The platform could
    /// turn row security off, and so could any role with CREATE while a node of format 13 may be running.
    pub(super) fn may_see_any_version(&self, held: Privileges) -> bool {
        held.contains(Privileges::CREATE)
            && (self.access.privileges_on_all().contains(Privileges::CREATE) || pages::active_format() < 14)
    }

    /// Whether the statement's database has a table with row security, other than those that its role owns and has CREATE on.
    pub(super) async fn has_closed_table(&mut self, routed: &Routed) -> Result<bool> {
        let any = self.probe("SELECT WHERE pg_catalog.bucketbound_has_row_security()", routed, None).await?;
        Ok(any.is_some_and(|answer| answer.count > 0))
    }

    /// A past moment has its own grants and policies, which may show what has since been hidden. So it takes SELECT on the
    /// whole database, and a role that row security binds may read only tables that have none, then and now.
    pub(super) async fn check_may_read_past(&mut self, routed: &mut Routed) -> Result<()> {
        const GOOD_FOR: Duration = Duration::from_secs(2);
        let Routed { database, statement, terms } = &*routed;
        if !statement.privileges.contains(Privileges::CREATE) {
            statement
                .privileges
                .require(Privileges::SELECT, format_args!("the past of database {database}"))?;
        }
        let role = match &statement.role {
            Some(role) if !role.is_superuser && !role.bypasses_row_security => role.key,
            _ => return Ok(()),
        };
        let now = self.front.host.now();
        let is_known = self.past_allowed.as_ref().is_some_and(|it| {
            it.database == *database
                && it.role == role
                && now - it.asked < GOOD_FOR
                && (it.in_part_at.is_none() || it.in_part_at == terms.as_of)
        });
        if !is_known {
            let in_part_at = if self.has_closed_table(routed).await? { terms.as_of } else { None };
            if in_part_at.is_some() {
                self.check_nothing_closed_since(routed).await?;
            }
            self.past_allowed =
                Some(Box::new(PastAllowed { database: database.clone(), role, asked: now, in_part_at }));
        }
        if self.past_allowed.as_ref().is_some_and(|it| it.in_part_at.is_some()) {
            Arc::make_mut(routed.statement.settings.get_or_insert_default()).wants_every_row = true;
        }
        Ok(())
    }

    /// A table or a column that has been dropped counts, since its values may have moved to one that has row security.
    async fn check_nothing_closed_since(&mut self, routed: &Routed) -> Result<()> {
        let then = self.open_tables(routed, routed.terms.as_of).await?;
        if then.is_subset(&self.open_tables(routed, None).await?) {
            return Ok(());
        }
        let message =
            format!("permission denied for the past of database {}, which has row security", routed.database);
        let hint = "It takes BYPASSRLS, or a moment since which no table or column was dropped, and none given row security.";
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint))
    }

    async fn open_tables(&mut self, routed: &Routed, as_of: Option<i64>) -> Result<BTreeSet<String>> {
        let answer = self.probe("SELECT pg_catalog.bucketbound_open_tables()", routed, as_of).await?;
        Ok(answer.iter().flat_map(store::rows).flat_map(|[array]| store::names_in(&array)).collect())
    }

    /// Asks the database that a statement is for.
    async fn probe(&mut self, query: &str, routed: &Routed, as_of: Option<i64>) -> Result<Option<Answer>> {
        let mut statement = Statement::new(query.into(), Default::default(), sql::Effect::Read);
        if routed.statement.privileges.contains(Privileges::CREATE) {
            statement.role.clone_from(&routed.statement.role);
        }
        let question = Routed {
            database: routed.database.clone(),
            statement,
            terms: Terms { as_of, reads: Reads::Leased, ..routed.terms.clone() },
        };
        let limit = self.time_limit();
        self.watch
            .limit(limit, &self.cancel, pin!(ask_first(&mut self.backend, question, &self.cancel)))
            .await
    }

    /// For a statement that tells the time and touches no database, as `SELECT now()` does. Its client may use the
    /// answer as a moment, after writes through other nodes and before more, so the nodes agree on it first.
    pub(super) async fn agree_on_time(&mut self, statement: &mut Statement) -> Result<()> {
        // An earlier query may have shown the transaction's time.
        if self.block.queries != 1 {
            return Ok(());
        }
        let limit = self.time_limit();
        let agreed =
            self.watch.limit(limit, &self.cancel, pin!(self.backend.agree_on_time(&self.cancel))).await;
        let Some(agreed) = agreed? else { return Ok(()) };
        // Nobody has seen the time of a BEGIN, which drivers send unasked, and only this one has a place in the order.
        self.block.start_at(agreed);
        (statement.now, statement.elapsed) = (agreed, 0);
        Ok(())
    }

    pub(super) async fn show_retention(&mut self) -> Result<String> {
        let limit = self.time_limit();
        self.watch.limit(limit, &self.cancel, pin!(self.backend.retention(&self.cancel))).await.map(spell)
    }

    /// ALTER SYSTEM. No name stands for RESET ALL, and no values for the default.
    pub(super) async fn alter_system(&mut self, name: Option<&str>, values: &[String]) -> Result<()> {
        const TAG: &str = "ALTER SYSTEM";
        self.check_placement(Placement::Alone(TAG))?;
        if !self.may_administer()? {
            self.front.audit.denied(&self.seat.line, TAG).await;
            fail!(INSUFFICIENT_PRIVILEGE, "must be superuser to execute {TAG} command");
        } else if self.is_read_only() {
            fail!(READ_ONLY_TRANSACTION, "cannot execute {TAG} in a read-only transaction");
        } else if let Some(name) = name.filter(|name| *name != RETENTION) {
            let hint = format!("It sets only {RETENTION}. Use ALTER ROLE ALL SET for other settings.");
            return Err(SqlError::unsupported(format_args!("{TAG} for {name}"), hint));
        }
        let period = (!values.is_empty()).then(|| read_period(&values.join(", "))).transpose()?;
        self.commit_to_this_run();
        let detail = Some(format!("{RETENTION} = {}", period.map_or("default".into(), spell)));
        let change = Change { action: "alter system", role: None, database: None, detail };
        self.front.audit.attempt(&self.seat.line, std::slice::from_ref(&change)).await?;
        let outcome = self.backend.set_retention(period).await;
        if outcome.as_ref().err().is_none_or(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            let ending = if outcome.is_ok() { "committed" } else { "unknown" };
            self.front.audit.change(&self.seat.line, &change, ending);
        }
        outcome
    }
}

fn read_period(text: &str) -> Result<Duration> {
    let micros = Interval::parse(text).ok().and_then(|interval| u64::try_from(interval.span()).ok());
    let period = micros.map(Duration::from_micros).filter(|&period| period <= LONGEST_RETENTION);
    period.ok_or_else(|| {
        invalid(RETENTION, text).with_hint("Give an interval of up to 100 years, such as '7 days'.")
    })
}

/// In the largest unit that divides it, except that one day is `24 hours`.
fn spell(period: Duration) -> String {
    const SECOND: u128 = 1_000_000;
    let micros = period.as_micros();
    let days = (micros > 86_400 * SECOND).then_some((86_400 * SECOND, "day"));
    let others =
        [(3600 * SECOND, "hour"), (60 * SECOND, "minute"), (SECOND, "second"), (1000, "millisecond")];
    let (size, unit) = days
        .into_iter()
        .chain(others)
        .find(|(size, _)| micros.is_multiple_of(*size))
        .unwrap_or((1, "microsecond"));
    match micros / size {
        0 => "0".into(),
        1 => format!("1 {unit}"),
        count => format!("{count} {unit}s"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_is_shown_as_it_may_be_written() {
        for text in ["0", "1 second", "1500 milliseconds", "90 minutes", "24 hours", "36 hours", "7 days"] {
            assert_eq!(read_period(text).map(spell), Ok(text.into()));
        }
        for text in ["-1 day", "a week or so", "101 years", ""] {
            assert_eq!(read_period(text).unwrap_err().state, SqlState::INVALID_PARAMETER, "{text}");
        }
    }
}
