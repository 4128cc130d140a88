//! The replication protocol: its commands, and the stream of changes that the last of them starts.
//!
//! A stream asks for its next window only when the consumer has taken the last, so a stalled one holds that window and no more.

use std::{pin::pin, time::Duration};

use bytes::{Buf, BufMut};
use futures::{FutureExt, future::maybe_done};
use host::{Instant, give_way};
use sql::{
    Answer, Column, Command, Privileges,
    feed::{Lsn, ReplicationCommand, Snapshot},
};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::{Origin, Session, TEXT, gaps::Gap, transaction::Status};
use crate::{
    Backend, Feed, Window,
    feed::{
        PATIENCE,
        pgoutput::Encoder,
        slots::{Quiet, Slot},
    },
    link::{Closed, Link},
    may_pass,
    room::Room,
    wire::Frame,
};

/// What is spelt and sent at once.
const TURN_BYTES: usize = 128 << 10;
/// PostgreSQL's `wal_sender_timeout`. A consumer that is silent for half of it is asked to reply.
const SILENCE: Duration = Duration::from_secs(60);
/// How often a stream looks at its rights and its consumer, and stores a position that has passed a transaction.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The same for a position or a [quiet](Quiet) stretch that has only kept up with the time, and for a sign of life.
const IDLE_EVERY: Duration = Duration::from_secs(10);
/// For several transactions. One alone may take what any result may, since its consumer cannot ask for less.
const MAX_FETCHED_BYTES: usize = 32 << 20;
/// What a message counts for beside its bytes.
const FETCHED_ROW_BYTES: usize = 32;

#[derive(Default)]
pub struct Replication {
    pub may_hold_slots: bool,
    /// It begins once the replies so far have been sent.
    pub stream: Option<Box<(Box<dyn Feed>, Stream)>>,
    /// The slots whose changes the running statement has fetched, each with the position after those. It still holds them.
    pub fetched: Vec<(Slot, Lsn)>,
    /// For the rows that it has fetched or peeked at.
    pub rooms: Vec<Room>,
    /// The hash of the name in the last [watermark](super::watermark) that opened a window.
    pub window: Option<blake3::Hash>,
}

pub struct Stream {
    slot: Slot,
    encoder: Encoder,
    /// The consumer wants no transaction that commits before this.
    from: Lsn,
    /// It has been sent all that commits before this.
    sent: Lsn,
    /// The end of the last transaction that it has been sent.
    last_end: Lsn,
    /// See [`Quiet::since`].
    quiet_since: Lsn,
    /// The ends of the last two transactions. Debezium leaves the last unconfirmed, and a consumer that leaves more is behind.
    last_ends: [Lsn; 2],
    stored: (Lsn, Instant),
    heard_at: Instant,
    spoke_at: Instant,
    looks_at: Instant,
    failing_since: Option<Instant>,
    bypasses_row_security: bool,
    /// Where it must stop, once that has been looked for with its present publications.
    gap: Option<Option<Gap>>,
    /// For the encoder.
    room: Room,
}

/// Why a stream ends.
enum End {
    Asked,
    Failed(SqlError),
    Closed(Closed),
}

impl From<SqlError> for End {
    fn from(error: SqlError) -> Self {
        Self::Failed(error)
    }
}

impl From<Closed> for End {
    fn from(closed: Closed) -> Self {
        Self::Closed(closed)
    }
}

fn terminated(why: &str) -> End {
    End::Closed(SqlError::new(SqlState::SHUTTING_DOWN, format!("terminating walsender process {why}")).into())
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn replication_command(
        &mut self,
        command: ReplicationCommand,
        text: &str,
    ) -> Result<()> {
        self.show_running(text, false);
        self.begin_statement(None, false)?;
        self.run_pending_in_passing().await?;
        let tag = match command {
            ReplicationCommand::IdentifySystem => {
                let system = blake3::derive_key("bucketbound 2027-01 system identifier", &self.front.secret);
                let (system, now) =
                    (((&system[..]).get_u64() >> 1).to_string(), Lsn::after(self.now() as u64).to_string());
                let fields = [system, "1".into(), now, self.own.to_string()].map(Some);
                self.reply_with_row(["systemid", "timeline", "xlogpos", "dbname"], fields);
                "IDENTIFY_SYSTEM"
            }
            ReplicationCommand::CreateSlot { slot, plugin, is_temporary, snapshot } => {
                if snapshot == Snapshot::Use
                    && (!matches!(self.block.status, Status::Open) || self.block.has_snapshot)
                {
                    fail!(
                        ACTIVE_TRANSACTION,
                        "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be a transaction's first query"
                    );
                }
                let position = self.create_slot(&slot, &plugin, is_temporary).await?;
                let moment = position.passed_stamp() as i64;
                if snapshot == Snapshot::Use {
                    (self.block.shared_moment, self.block.has_snapshot) = (Some(moment), true);
                    self.check_moment().await?;
                }
                let name = (snapshot == Snapshot::Export).then(|| super::snapshot::name_of(moment));
                let fields = [Some(slot), Some(position.to_string()), name, Some(plugin)];
                self.reply_with_row(
                    ["slot_name", "consistent_point", "snapshot_name", "output_plugin"],
                    fields,
                );
                "CREATE_REPLICATION_SLOT"
            }
            ReplicationCommand::DropSlot { slot, waits } => {
                self.drop_slot(&slot, waits).await.map(|()| "DROP_REPLICATION_SLOT")?
            }
            ReplicationCommand::Start { slot, from, options } => {
                if !matches!(self.block.status, Status::Idle) || self.replication.stream.is_some() {
                    fail!(ACTIVE_TRANSACTION, "START_REPLICATION cannot run inside a transaction block");
                }
                let feed = self.backend.feed()?;
                self.replication.stream =
                    Some(Box::new((feed, self.open_stream(&slot, from, &options).await?)));
                self.replies.copy_both();
                return Ok(());
            }
        };
        self.replies.command_complete(tag);
        self.finish_request().await
    }

    fn reply_with_row(&mut self, names: [&str; 4], fields: [Option<String>; 4]) {
        let column =
            |name| Column::new(name, if name == "timeline" { Type::Int4 } else { Type::Text }.oid(), -1);
        let answer = Answer::one_row(
            Command::Select,
            names.map(column).into(),
            &fields.map(|it| it.map(String::into_bytes)),
        );
        self.replies.columns(answer.columns.as_deref(), &TEXT);
        self.replies.rows(&answer);
    }

    async fn open_stream(&mut self, slot: &str, from: Lsn, options: &[(String, String)]) -> Result<Stream> {
        let (mut encoder, mut slot) = (Encoder::new(&self.own, options)?, self.take_slot(slot, false).await?);
        let (confirmed, host) = (slot.listed.confirmed, &self.front.host);
        let asked = from.max(confirmed);
        let quiet = slot
            .quiet
            .iter()
            .rfind(|it| it.since <= asked && it.publications == encoder.publications())
            .cloned();
        let checked = async {
            self.heed_publications(&mut encoder).await?;
            // A read from the slot's own position finds out by itself if that is lost.
            if asked == confirmed && quiet.is_none() {
                Ok(asked)
            } else {
                self.resumption(&slot, asked, quiet.as_ref()).await
            }
        };
        let from = match checked.await {
            Ok(from) => from,
            Err(error) => return self.let_go_of_slot(&mut slot).await.and(Err(error)),
        };
        Ok(Stream {
            slot,
            encoder,
            from,
            quiet_since: quiet.filter(|it| asked <= it.through).map_or(asked, |it| it.since),
            last_ends: Default::default(),
            sent: confirmed,
            last_end: confirmed,
            stored: (confirmed, host.now()),
            heard_at: host.now(),
            spoke_at: host.now(),
            looks_at: host.now(),
            failing_since: None,
            gap: None,
            bypasses_row_security: false,
            room: Room::new(host, &self.front.transit, self.access.tenant().as_deref(), &self.own),
        })
    }

    /// See [`Encoder::heed`].
    async fn heed_publications(&mut self, encoder: &mut Encoder) -> Result<bool> {
        encoder.heed(self.publications(self.own.clone()).await?)
    }

    /// Gives the encoder a window. Returns false if that must be read again.
    async fn load_window(&mut self, stream: &mut Stream, window: &mut Window) -> Result<bool> {
        if self.sees_schemas() {
            let own =
                window.commits.iter().take_while(|commit| commit.identity == stream.slot.identity).count();
            if own < window.commits.len()
                || window.identity.is_some_and(|identity| identity != stream.slot.identity)
            {
                let next = window.commits.get(own).map(|commit| commit.identity).or(window.identity);
                if own == 0 && next.is_some_and(sql::DatabaseId::is_lacking) {
                    return Err(crate::slot_is_lost(
                        "Some of its database's changes were not shipped to this cluster.",
                    ));
                }
                window.commits.truncate(own);
                let Some(last) = window.commits.last() else {
                    fail!(UNKNOWN_DATABASE, "the slot's database has been dropped")
                };
                (window.through, window.is_current) = (last.stamp, false);
            }
        }
        // A merchant's window is empty if its publication has been dropped, and the slot must not pass that in silence.
        if self.sees_schemas() || !window.commits.is_empty() {
            let encoder = &mut stream.encoder;
            if self.heed_publications(encoder).await? {
                stream.gap = None;
                return Ok(false);
            } else if !self.sees_schemas() && self.heed_past_publications(encoder, window).await? {
                return Ok(false);
            }
        }
        self.stop_at_gap(stream, window).await?;
        self.check_stream_rights(stream).await?;
        if !window.commits.is_empty() {
            stream.bypasses_row_security = Box::pin(self.may_stream_secured_tables()).await?;
        }
        stream.encoder.load(std::mem::take(&mut window.commits), stream.from, self.now() as u64)?;
        stream.room.insist(stream.encoder.size_in_bytes());
        Ok(true)
    }

    async fn stop_at_gap(&mut self, stream: &mut Stream, window: &mut Window) -> Result<()> {
        let passed = stream.from.passed_stamp();
        if stream.gap.is_none() && passed < window.through {
            stream.gap = Some(Box::pin(self.first_gap(&stream.encoder.wanted.named, passed)).await?);
        }
        let marked = Gap::marked_in(window, &stream.encoder.wanted, self.now() as u64);
        match stream.gap.iter().flatten().chain(&marked).min_by_key(|gap| gap.after) {
            Some(gap) if passed >= gap.after => return Err(gap.error.clone()),
            Some(gap) => window.end_by(gap.after),
            None => {}
        }
        Ok(())
    }

    async fn check_stream_rights(&mut self, stream: &mut Stream) -> Result<()> {
        self.unchecked = None;
        self.keep_rights_fresh().await;
        self.check_feed_access(stream.slot.identity).await?;
        stream.bypasses_row_security &= self.privileges_of_feed().contains(Privileges::CREATE);
        Ok(())
    }

    /// It takes CREATE, and a merchant's role must own every table that has row security.
    async fn may_stream_secured_tables(&mut self) -> Result<bool> {
        let (privileges, role) = (self.privileges_of_feed(), self.access.principal.clone());
        if !privileges.contains(Privileges::CREATE) {
            return Ok(false);
        } else if self.may_see_any_version(privileges)
            || role.as_ref().is_some_and(|it| it.bypasses_row_security)
        {
            return Ok(true);
        }
        let mut statement = sql::Statement::probe();
        (statement.role, statement.privileges) = (role, privileges);
        let routed = crate::Routed { database: self.own.clone(), statement, terms: self.terms(&self.own) };
        Ok(!self.has_closed_table(&routed).await?)
    }

    /// Runs the stream that START_REPLICATION has left, until it ends.
    pub(super) async fn stream_changes(&mut self, link: &mut Link) -> Result<(), Closed> {
        let (mut feed, mut stream) = *self.replication.stream.take().expect("a stream has been started");
        let Err(end) = self.pump(&mut *feed, &mut stream, link).await;
        self.backend.begin_request();
        let stored = self.let_go_of_slot(&mut stream.slot).await;
        self.position.origin = Origin::Query;
        let finished = match (end, stored) {
            (End::Closed(closed), _) => return Err(closed),
            (End::Failed(error), _) | (End::Asked, Err(error)) => Err(error),
            (End::Asked, Ok(())) => {
                self.replies.copy_done();
                self.replies.command_complete(Command::Copy.tag(0));
                self.replies.command_complete("START_REPLICATION");
                self.finish_request().await
            }
        };
        if let Err(error) = finished {
            self.fail(error).await;
        }
        Ok(())
    }

    async fn pump(
        &mut self,
        feed: &mut dyn Feed,
        stream: &mut Stream,
        link: &mut Link,
    ) -> Result<std::convert::Infallible, End> {
        let (host, mut waits) = (&self.front.host, false);
        loop {
            let mut read =
                pin!(maybe_done(feed.read(stream.encoder.scope(), stream.from.passed_stamp(), waits)));
            let mut window = loop {
                // If this node is the owner, the read holds requests to the bucket that others wait for. It must not stand still.
                tokio::select! {
                    biased;
                    attended = self.attend(stream, link) => attended?,
                    never = read.as_mut().then(|()| std::future::pending()) => never,
                }
                tokio::select! {
                    biased;
                    () = read.as_mut() => break read.take_output().expect("it has ended")?,
                    received = link.receive(&self.cancel, || false, || {}) => received.map(drop)?,
                    _ = self.cancel.wait() => {}
                    () = host.sleep_until(stream.looks_at) => {}
                }
            };
            waits = true;
            let loaded = self.load_window(stream, &mut window).await;
            if self.bear_with(stream, loaded).await? != Some(true) {
                continue;
            }
            while stream.encoder.next_commit().is_some() {
                let supplied = self.supply_encoder(stream).await;
                self.bear_with(stream, supplied).await?;
                self.await_turn().await;
                self.spell_turn(stream)?;
                self.attend(stream, link).await?;
                give_way().await;
            }
            let end = Lsn::after(window.through);
            (stream.from, stream.sent) = (stream.from.max(end), stream.sent.max(end));
            if stream.slot.listed.confirmed >= stream.last_ends[0] {
                let (since, publications) = (stream.quiet_since, stream.encoder.publications());
                stream.slot.note_quiet(Quiet { since, through: stream.from, publications });
            }
            stream.room.insist(stream.encoder.size_in_bytes());
            self.keep_alive(stream);
        }
    }

    /// `None`, after a pause, if the step is worth another try.
    async fn bear_with<T>(&mut self, stream: &mut Stream, tried: Result<T>) -> Result<Option<T>> {
        let (host, since) = (&self.front.host, stream.failing_since.take());
        let since = since.unwrap_or(host.now());
        match tried {
            Err(error) if may_pass(&error) && host.now() - since < PATIENCE => {
                stream.failing_since = Some(since);
                host.sleep(host::TICK).await;
                Ok(None)
            }
            tried => tried.map(Some),
        }
    }

    /// Makes one lookup for it, if it lacks any.
    async fn supply_encoder(&mut self, stream: &mut Stream) -> Result<()> {
        let Some(lookup) = stream.encoder.lacks() else { return Ok(()) };
        stream.encoder.supply(Box::pin(self.look_up(lookup)).await)
    }

    fn spell_turn(&mut self, stream: &mut Stream) -> Result<()> {
        let (mut budget, now, replies) =
            (TURN_BYTES, Lsn::after(self.now() as u64).time(), &mut self.replies);
        let mut sink = |at: Lsn, _, parts: [&[u8]; 2]| {
            match parts[0][0] {
                // Rows' positions may reach back before those that the consumer had already.
                b'B' => stream.quiet_since = stream.quiet_since.max(stream.sent.max(stream.last_end).next()),
                b'C' => stream.last_ends = [stream.last_ends[1], at],
                _ => stream.quiet_since = stream.quiet_since.max(at),
            }
            stream.last_end = stream.last_end.max(at);
            replies.copy_data(|body| {
                body.push(b'w');
                [at.0, at.0, now].into_iter().for_each(|field| body.put_u64(field));
                parts.into_iter().for_each(|part| body.put_slice(part));
            });
        };
        while budget > 0 && stream.encoder.next_commit().is_some() && stream.encoder.lacks().is_none() {
            stream.encoder.spell(&mut budget, stream.bypasses_row_security, &mut sink)?;
        }
        stream.sent = stream.sent.max(stream.last_end);
        self.charge_for_sending(TURN_BYTES - budget);
        Ok(())
    }

    fn keep_alive(&mut self, stream: &mut Stream) {
        let now = Lsn::after(self.now() as u64).time();
        stream.spoke_at = self.front.host.now();
        self.replies.copy_data(|body| {
            body.push(b'k');
            [stream.sent.0, now].into_iter().for_each(|field| body.put_u64(field));
            body.push((stream.spoke_at - stream.heard_at > SILENCE / 2).into());
        });
    }

    /// Hears what the consumer has said, does what is due, and sends the replies so far.
    async fn attend(&mut self, stream: &mut Stream, link: &mut Link) -> Result<(), End> {
        let host = &self.front.host;
        self.hear_consumer(stream, link)?;
        self.seat.line.ended.get().cloned().map_or(Ok(()), |why| Err(End::Closed(why.into())))?;
        self.cancel.get().cloned().map_or(Ok(()), Err)?;
        if self.front.registry.draining().is_some() {
            return Err(terminated("because this node is shutting down, or cut off from its peers"));
        } else if host.now() >= stream.looks_at {
            if host.now() - stream.heard_at > SILENCE {
                return Err(terminated("due to replication timeout"));
            } else if host.now() - stream.spoke_at > IDLE_EVERY {
                self.keep_alive(stream);
            }
            // A stream outlasts its node's replacement. Its writes count only while it holds the slot, so none can come too late.
            self.backend.begin_request();
            self.check_stream_rights(stream).await?;
            let (confirmed, (stored, stored_at)) = (stream.slot.listed.confirmed, stream.stored);
            if confirmed.min(stream.last_end) > stored || host.now() - stored_at > IDLE_EVERY {
                match self.store_slot(&mut stream.slot, Some(self.seat.process)).await {
                    Err(error) if error.state == SqlState::OBJECT_IN_USE => return Err(error.into()),
                    // At worst the consumer is sent some transactions again.
                    Err(_) => {}
                    Ok(()) => stream.stored = (confirmed, host.now()),
                }
            }
            stream.looks_at = host.now() + LOOK_EVERY;
        }
        Ok(host.timeout(SILENCE, link.send(&mut self.replies)).await.unwrap_or(Err(Closed::Quietly))?)
    }

    fn hear_consumer(&mut self, stream: &mut Stream, link: &mut Link) -> Result<(), End> {
        link.receive(&self.cancel, || false, || {}).now_or_never().transpose()?;
        while let Some(frame) = { Frame::first(link.due()) } {
            let (tag, size) = (frame.tag, frame.size());
            // After the position that it has written comes the one that it has flushed.
            if let (b'd', [b'r', report @ ..]) = (tag, frame.body.0)
                && let Some(mut flushed) = report.get(8..16)
            {
                let confirmed = &mut stream.slot.listed.confirmed;
                *confirmed = Lsn(flushed.get_u64()).min(stream.sent).max(*confirmed);
            }
            stream.heard_at = self.front.host.now();
            link.consume(size);
            match tag {
                b'd' | b'H' | b'S' => {}
                b'c' => return Err(End::Asked),
                b'X' => return Err(Closed::Quietly.into()),
                _ => {
                    let violation = format!("invalid standby message type {tag}");
                    return Err(End::Closed(SqlError::new(SqlState::PROTOCOL_VIOLATION, violation).into()));
                }
            }
        }
        Ok(())
    }

    /// `pg_logical_slot_get_binary_changes`, or the same that only peeks. Its limits count only between transactions.
    pub(super) async fn fetch_changes(
        &mut self,
        slot: &str,
        options: &[(String, String)],
        limits: (Option<Lsn>, Option<usize>),
        confirms: bool,
    ) -> Result<Vec<Vec<Value>>> {
        let mut stream = self.open_stream(slot, Lsn(0), options).await?;
        // One who peeks, or names an end, may move the slot there next.
        let fetched = self.fetch_up_to(&mut stream, limits, confirms && limits.0.is_none()).await;
        self.replication.rooms.push(stream.room);
        if confirms && fetched.is_ok() {
            self.replication.fetched.push((stream.slot, stream.from));
            return fetched;
        }
        self.let_go_of_slot(&mut stream.slot).await.and(fetched)
    }

    /// Adds the next transaction's messages to `rows`, and their size to `bytes`.
    async fn fetch_transaction(
        &mut self,
        stream: &mut Stream,
        rows: &mut Vec<Vec<Value>>,
        bytes: &mut usize,
    ) -> Result<()> {
        let (commit, is_first) = (stream.encoder.next_commit(), rows.is_empty());
        while stream.encoder.next_commit() == commit {
            while stream.encoder.lacks().is_some() {
                self.supply_encoder(stream).await?;
            }
            let mut sink = |at: Lsn, id: u32, parts: [&[u8]; 2]| {
                // A table's description has no position of its own.
                let at = rows
                    .last()
                    .filter(|_| at == Lsn(0))
                    .map_or_else(|| at.into(), |last: &Vec<Value>| last[0].clone());
                *bytes += FETCHED_ROW_BYTES + parts[0].len() + parts[1].len();
                rows.push(vec![at, i64::from(id).into(), Value::Bytes(parts.concat())]);
            };
            stream.encoder.spell(&mut { TURN_BYTES }, stream.bypasses_row_security, &mut sink)?;
            let fits = match *bytes {
                ..=MAX_FETCHED_BYTES => Ok(()),
                // The statement is given a copy.
                _ if is_first => {
                    stream.room.resize(stream.encoder.size_in_bytes() + 2 * *bytes, Some(&self.cancel)).await
                }
                _ => {
                    let message = format!("one call may fetch {} MiB of changes", MAX_FETCHED_BYTES >> 20);
                    Err(SqlError::new(SqlState::LIMIT_EXCEEDED, message))
                }
            };
            fits.map_err(|error| {
                let end = commit.unwrap_or_default().next();
                error.with_hint(format!(
                    "Ask for fewer, or use START_REPLICATION. The transaction that does not fit ends at '{end}'."
                ))
            })?;
        }
        Ok(())
    }

    /// With `may_stop_short`, it gives the transactions before one that it cannot give, and leaves that to the next call.
    async fn fetch_up_to(
        &mut self,
        stream: &mut Stream,
        (up_to, most): (Option<Lsn>, Option<usize>),
        may_stop_short: bool,
    ) -> Result<Vec<Vec<Value>>> {
        let (mut feed, mut rows, mut bytes) = (self.backend.feed()?, Vec::new(), 0);
        loop {
            let mut window = self
                .unless_stopped(feed.read(stream.encoder.scope(), stream.from.passed_stamp(), false))
                .await?;
            match self.load_window(stream, &mut window).await {
                Ok(true) => {}
                Ok(false) => continue,
                Err(error)
                    if may_stop_short && !rows.is_empty() && error.state == SqlState::UNDEFINED_OBJECT =>
                {
                    return Ok(rows);
                }
                Err(error) => return Err(error),
            }
            while let Some(commit) = stream.encoder.next_commit() {
                if up_to.is_some_and(|end| commit >= end) || most.is_some_and(|most| rows.len() >= most) {
                    return Ok(rows);
                }
                let earlier = rows.len();
                match self.fetch_transaction(stream, &mut rows, &mut bytes).await {
                    Ok(()) => {}
                    Err(error)
                        if may_stop_short
                            && earlier > 0
                            && [SqlState::CORRUPT, SqlState::LIMIT_EXCEEDED].contains(&error.state) =>
                    {
                        rows.truncate(earlier);
                        return Ok(rows);
                    }
                    Err(error) => return Err(error),
                }
                stream.from = commit.next();
            }
            stream.from = stream.from.max(Lsn::after(window.through));
            if window.is_current {
                return Ok(rows);
            }
        }
    }
}
