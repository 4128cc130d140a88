//! Making, taking and dropping [replication slots](crate::feed::slots), and the SQL functions that do so.
//!
//! As in PostgreSQL, none of this is part of the client's transaction. A slot of `postgres` is for the whole fleet.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use host::TICK;
use sql::{
    ALWAYS_THERE, DatabaseId, Privileges, SessionState,
    feed::{ListedSlot, Lsn, SlotCall, Slots},
    scan::Query,
};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, Value, fail};

use super::{Session, pending::Reply};
use crate::{
    Backend, Inquiry, Scope, Transaction,
    feed::slots::{self, Quiet, Slot},
    slot_is_lost,
    wire::Severity,
};

/// For one database. A subscription takes one, and two more while it copies tables.
const MAX_SLOTS: usize = 100;
/// A session whose consumer has just hung up needs a commit to let go of its slot.
const WAIT_FOR_HOLDER: Duration = Duration::from_secs(2);

/// A holder that has been between statements for longer has failed to store that it let go.
const LET_GO_WITHIN: Duration = Duration::from_secs(5);

/// Whether the changes after a position are gone, given what [`Feed::oldest`](crate::Feed::oldest) says.
fn is_gone(position: Lsn, slot: &Slot, (oldest, oldest_of_fleet): (u64, u64)) -> bool {
    position.passed_stamp() < if slot.listed.database == ALWAYS_THERE { oldest_of_fleet } else { oldest }
}

impl<B: Backend> Session<'_, B> {
    /// What the role holds on every database whose changes its slots can have.
    pub(super) fn privileges_of_feed(&self) -> Privileges {
        if self.sees_schemas() { self.access.privileges(&self.own) } else { self.access.privileges_on_all() }
    }

    pub(super) async fn check_feed_access(&mut self, identity: DatabaseId) -> Result<()> {
        self.check_access(|_| Ok(()))?;
        let own = self.own.clone();
        let is_granted = !self.sees_schemas() || self.may_hear(&own, identity).await?;
        if is_granted && self.privileges_of_feed().contains(Privileges::SELECT) {
            return Ok(());
        }
        let hint = "A slot takes SELECT on its database, and one of postgres takes SELECT on all databases.";
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to use replication slots")
            .with_hint(hint))
    }

    /// Waits for something that may be dropped, for as long as a statement may take.
    pub(super) async fn unless_stopped<T>(&mut self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        let (limit, cancel) = (self.time_limit(), self.cancel.clone());
        let wait = pin!(async {
            tokio::select! {
                biased;
                done = wait => done,
                why = cancel.wait() => Err(why.clone()),
            }
        });
        self.watch.limit(limit, &cancel, wait).await
    }

    /// Which database the session's now is, if its role may use slots there.
    async fn identify_for_slots(&mut self) -> Result<DatabaseId> {
        let mut identity = DatabaseId::NONE;
        if self.sees_schemas() {
            let (mut feed, scope) = (self.backend.feed()?, Scope::Database(self.own.clone()));
            identity = self.unless_stopped(feed.begin(scope)).await?.identity.unwrap_or(identity);
        }
        self.check_feed_access(identity).await.map(|()| identity)
    }

    /// The sessions that may be using their slots, and whether every node has had its say.
    async fn living_holders(&mut self, slots: &[Slot]) -> (BTreeSet<u32>, bool) {
        if slots.iter().all(|slot| slot.listed.process.is_none_or(|holder| holder == self.seat.process)) {
            return ([self.seat.process].into(), true);
        }
        let reports = self.front.inquire(&mut self.backend, Inquiry::List { role: None }).await;
        let sessions = reports.iter().flatten().flat_map(|report| &report.sessions);
        let left_before = self.now() - LET_GO_WITHIN.as_micros() as i64;
        let has_temporary =
            |process| slots.iter().any(|it| it.listed.is_temporary && it.listed.process == Some(process));
        let sessions = sessions.filter(|it| {
            it.state == SessionState::Active || it.state_changed > left_before || has_temporary(it.process)
        });
        (sessions.map(|session| session.process).collect(), reports.iter().all(Option::is_some))
    }

    /// This database's slots, each with whether another session is using it. Those of an earlier database of its name, and
    /// temporary ones whose sessions have died, are deleted on the way.
    async fn own_slots(&mut self, identity: DatabaseId) -> Result<Vec<(Slot, bool)>> {
        let (all, mut kept) = (slots::list(&mut self.backend, Some(&self.own)).await?, Vec::new());
        let (living, is_sure) = self.living_holders(&all).await;
        for slot in all {
            let holder = slot.listed.process.filter(|holder| living.contains(holder));
            if slot.identity == identity && !(slot.listed.is_temporary && holder.is_none() && is_sure) {
                kept.push((slot, holder.is_some_and(|holder| holder != self.seat.process)));
            } else if slot.identity == identity || self.identify_for_slots().await? == identity {
                slot.delete(&self.front.host, &mut self.backend).await?;
            }
        }
        Ok(kept)
    }

    /// Returns where it begins.
    pub(super) async fn create_slot(&mut self, name: &str, plugin: &str, is_temporary: bool) -> Result<Lsn> {
        let is_plain = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || letter == '_';
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(SqlError::new(
                SqlState::INVALID_NAME,
                format!("replication slot name \"{name:.100}\" is not valid"),
            )
            .with_hint("It may have 1 to 63 lower case letters, numbers and underscores."));
        } else if plugin != "pgoutput" {
            return Err(SqlError::unsupported(
                format_args!("the output plugin \"{plugin:.100}\""),
                "Use pgoutput.",
            ));
        }
        let identity = self.identify_for_slots().await?;
        if self.own_slots(identity).await?.len() >= MAX_SLOTS {
            fail!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "all {MAX_SLOTS} replication slots of this database are in use"
            );
        }
        // It is listed first, so that nobody ends the capture for want of slots, and is temporary until it has begun.
        let (database, process) = (self.own.to_string(), Some(self.seat.process));
        let listed = ListedSlot {
            database,
            name: name.into(),
            is_temporary: true,
            process,
            confirmed: Lsn(0),
            is_lost: false,
        };
        let role = &self.access.role;
        let mut slot = Slot {
            listed,
            identity,
            role: role.name.to_string(),
            role_key: Some(role.key()),
            quiet: Vec::new(),
        };
        self.replication.may_hold_slots = true;
        if !slot.insert(&self.front.host, &mut self.backend).await? {
            fail!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists");
        }
        let begun = self.begin_slot(&mut slot, is_temporary).await;
        if begun.is_err() {
            self.delete_slot(&slot).await.ok();
        }
        begun
    }

    async fn begin_slot(&mut self, slot: &mut Slot, is_temporary: bool) -> Result<Lsn> {
        let scope = if self.sees_schemas() {
            Scope::Database(self.own.clone())
        } else {
            Scope::Fleet(Arc::default())
        };
        let mut feed = self.backend.feed()?;
        let present = self.unless_stopped(feed.begin(scope)).await?.through;
        (slot.listed.confirmed, slot.listed.is_temporary) = (Lsn::after(present), is_temporary);
        self.let_go_of_slot(slot).await.map(|()| slot.listed.confirmed)
    }

    /// Makes this session the slot's holder. A holder that no node knows of has died, or will fail to store its next position.
    pub(super) async fn take_slot(&mut self, name: &str, waits: bool) -> Result<Slot> {
        let (identity, host) = (self.identify_for_slots().await?, &self.front.host);
        let began = host.now();
        loop {
            let found =
                self.own_slots(identity).await?.into_iter().find(|(slot, _)| slot.listed.name == name);
            let Some((mut slot, is_busy)) = found else {
                fail!(UNDEFINED_OBJECT, "replication slot \"{name:.100}\" does not exist")
            };
            if !slot.is_made_by(&self.access.role) && !self.access.is_administrator() {
                fail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied for replication slot \"{name}\": another role made it"
                );
            }
            slot.adopt(&mut self.backend, &self.access.role).await?;
            if !is_busy && slot.store(host, &mut self.backend, Some(self.seat.process)).await? {
                return Ok(slot);
            } else if let Some(holder) =
                slot.listed.process.filter(|_| !waits && host.now() - began > WAIT_FOR_HOLDER)
            {
                fail!(OBJECT_IN_USE, "replication slot \"{name}\" is active for PID {holder}");
            }
            self.unless_stopped(host.sleep(2 * TICK).map(Ok)).await?;
        }
    }

    /// Where to read on for a consumer that has all before `from`, unless the slot is lost. A consumer may be ahead of a lost slot,
    /// as after a restore. It then has changes that the database lacks.
    pub(super) async fn resumption(&mut self, slot: &Slot, from: Lsn, quiet: Option<&Quiet>) -> Result<Lsn> {
        let mut feed = self.backend.feed()?;
        let oldest = self.unless_stopped(feed.oldest()).await?;
        let mut places = [slot.listed.confirmed].into_iter().chain(quiet.map(|it| it.through));
        let place = places.find(|&it| !is_gone(it, slot, oldest));
        place.map(|it| it.max(from)).ok_or_else(|| {
            slot_is_lost("Its position is before the history that is kept, or before a forced promotion.")
        })
    }

    /// Stores its position, and makes `holder` its holder.
    pub(super) async fn store_slot(&mut self, slot: &mut Slot, holder: Option<u32>) -> Result<()> {
        if !slot.store(&self.front.host, &mut self.backend, holder).await? {
            fail!(
                OBJECT_IN_USE,
                "replication slot \"{}\" has been taken by another session",
                slot.listed.name
            );
        }
        Ok(())
    }

    pub(super) async fn let_go_of_slot(&mut self, slot: &mut Slot) -> Result<()> {
        self.store_slot(slot, slot.listed.process.filter(|_| slot.listed.is_temporary)).await
    }

    pub(super) async fn drop_slot(&mut self, name: &str, waits: bool) -> Result<()> {
        let slot = self.take_slot(name, waits).await?;
        self.delete_slot(&slot).await
    }

    async fn delete_slot(&mut self, slot: &Slot) -> Result<()> {
        slot.delete(&self.front.host, &mut self.backend).await?;
        if !self.sees_schemas() {
            slots::end_unused_capture(&self.front.host, &mut self.backend).boxed().await;
        }
        Ok(())
    }

    /// For a session that is ending. If this fails, the next session to use a slot does it.
    pub(super) async fn drop_temporary_slots(&mut self) {
        for slot in slots::list(&mut self.backend, Some(&self.own)).await.unwrap_or_default() {
            if slot.listed.is_temporary && slot.listed.process == Some(self.seat.process) {
                self.delete_slot(&slot).await.ok();
            }
        }
    }

    /// A merchant's connection shows that database's slots, and a role sees only its own.
    pub(super) async fn slots_for(&mut self, query: &Query) -> Result<Slots> {
        if !query.names.lists_slots {
            return Ok(Slots::default());
        }
        let only = self.sees_schemas().then(|| self.own.clone());
        let mut all = slots::list(&mut self.backend, only.as_deref()).await?;
        all.retain(|slot| self.access.may_monitor() || slot.is_made_by(&self.access.role));
        if all.is_empty() {
            return Ok(Slots::default());
        } else if only.is_some() {
            let identity = self.identify_for_slots().await?;
            all.retain(|slot| slot.identity == identity);
        }
        let ((living, _), mut feed) = (self.living_holders(&all).await, self.backend.feed()?);
        let oldest = self.unless_stopped(feed.oldest()).await?;
        let show = |slot: Slot| {
            let furthest =
                slot.quiet.last().map(|it| it.through).unwrap_or_default().max(slot.listed.confirmed);
            let (process, is_lost) =
                (slot.listed.process.filter(|it| living.contains(it)), is_gone(furthest, &slot, oldest));
            ListedSlot { process, is_lost, ..slot.listed }
        };
        let listed = all.into_iter().filter(|slot| slot.listed.confirmed > Lsn(0)).map(show);
        Ok(Slots {
            listed: listed.filter(|it| it.process.is_some() || !it.is_temporary).collect(),
            ..Slots::default()
        })
    }

    /// Makes the call that a statement has stopped at, if there is one.
    pub(super) async fn make_slot_call(&mut self, slots: &Slots) -> Result<bool> {
        let Some(call) = slots.next.lock().take() else { return Ok(false) };
        if let SlotCall::Drop(slot) | SlotCall::Advance(slot, _) | SlotCall::Read { slot, .. } = &call {
            self.check_not_ambiguous(slot, &slots.listed)?;
            if self.replication.fetched.iter().any(|(it, _)| it.listed.name == *slot) {
                return Err(Slots::used_again());
            }
        }
        let rows = self.call_slot_function(&call).await?;
        slots.made.lock().push((call, rows));
        Ok(true)
    }

    /// On `postgres`, a statement may have taken the name from another database's row of `pg_replication_slots`.
    fn check_not_ambiguous(&self, name: &str, listed: &[ListedSlot]) -> Result<()> {
        let Some(other) = listed.iter().find(|it| it.name == name && it.database != *self.own) else {
            return Ok(());
        };
        let message = format!("replication slot \"{name}\" may mean that of database {}", other.database);
        Err(SqlError::new(SqlState::WRONG_OBJECT_STATE, message).with_hint(
            "Connect to that database to use its slot. For that of postgres, leave pg_replication_slots out of the query.",
        ))
    }

    /// Moves slots past the changes that a statement has fetched, once nothing can keep those from its client. If it has failed,
    /// they stay where they were.
    pub(super) async fn end_fetches(&mut self, has_answer: bool) {
        self.replication.rooms.clear();
        for (mut slot, end) in std::mem::take(&mut self.replication.fetched) {
            if has_answer {
                slot.listed.confirmed = end;
            }
            // The position may be stored whatever comes of this, so it must not fail the statement.
            if let Some(error) = self.let_go_of_slot(&mut slot).await.err().filter(|_| has_answer) {
                let message =
                    format!("replication slot \"{}\" may give these changes again", slot.listed.name);
                self.replies.error(
                    Severity::Warning,
                    &SqlError::new(SqlState::WARNING, message).with_detail(error.message),
                );
            }
        }
    }

    async fn call_slot_function(&mut self, call: &SlotCall) -> Result<Vec<Vec<Value>>> {
        if !matches!(call, SlotCall::Present | SlotCall::Snapshot) {
            self.commit_to_this_run();
        }
        let named = |slot: &str, at: Lsn| vec![vec![slot.into(), at.into()]];
        Ok(match call {
            SlotCall::Present => {
                let position = self.present_position().await?;
                self.read_on_from(position).await;
                vec![vec![position.into()]]
            }
            SlotCall::Snapshot => vec![vec![self.snapshot_as_watermark()?.into()]],
            SlotCall::Create { slot, plugin, is_temporary } => {
                let position = self.create_slot(slot, plugin, *is_temporary).await?;
                self.read_on_from(position).await;
                named(slot, position)
            }
            SlotCall::Drop(slot) => self.drop_slot(slot, false).await.map(|()| Vec::new())?,
            SlotCall::Advance(name, to) => {
                let (to, mut slot) =
                    (self.present_position().await?.min(*to), self.take_slot(name, false).await?);
                if let Err(error) = self.resumption(&slot, to, slot.quiet.last()).await {
                    return self.let_go_of_slot(&mut slot).await.and(Err(error));
                }
                let least = std::mem::replace(&mut slot.listed.confirmed, to);
                self.let_go_of_slot(&mut slot).await?;
                if to < least {
                    fail!(WRONG_OBJECT_STATE, "cannot advance replication slot to {to}, minimum is {least}");
                }
                named(name, to)
            }
            SlotCall::Read { slot, up_to, most, options, confirms } => {
                self.fetch_changes(slot, options, (*up_to, *most), *confirms).await?
            }
        })
    }

    /// For a transaction that is about to be told a position. Its client may copy the tables next and then
    /// follow the feed from there, as Debezium does. So its later reads must have every commit before that position.
    async fn read_on_from(&mut self, position: Lsn) {
        if self.is_in_block() && self.as_of().is_none() {
            let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
            transaction.read_on_from(position.passed_stamp() as i64, &self.cancel).boxed().await;
        }
    }

    /// Goes before DROP DATABASE, in its transaction.
    pub(super) async fn drop_slots_of(&mut self, database: &str) -> Result<()> {
        match slots::list(&mut self.backend, Some(database)).await {
            Ok(own) if !own.is_empty() => self.defer(slots::forgetting(database), Reply::Silent),
            Err(error) if error.state != SqlState::CORRUPT => Err(error),
            _ => Ok(()),
        }
    }

    /// It is after every commit that has been acknowledged.
    pub(super) async fn present_position(&mut self) -> Result<Lsn> {
        if self.backend.is_standby() {
            return Err(SqlError::new(SqlState::WRONG_OBJECT_STATE, "recovery is in progress")
                .with_hint("A standby's reads may lack commits from before any position. Ask the primary."));
        }
        let limit = self.time_limit();
        let agreed =
            self.watch.limit(limit, &self.cancel, pin!(self.backend.agree_on_time(&self.cancel))).await?;
        Ok(Lsn::after(agreed.unwrap_or_else(|| self.now()) as u64))
    }
}
