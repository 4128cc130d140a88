//! LISTEN and UNLISTEN, and passing notifications on to the client.
//!
//! The channels are kept among the settings, so they commit and roll back as those do. The [`Listener`] is in its place before
//! LISTEN is answered, so whatever commits after that is heard. If anything may have been missed, the connection ends.
//!
//! One commit may wake thousands of a merchant's listeners. Each waits for its role's turn, and pays, as it would for a request.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use sql::{ALWAYS_THERE, Statement};
use values::{Result, SqlError, SqlState, fail};

use super::{Origin, Session, dotted::Dotted};
use crate::{
    Backend, Heard, Interest, Listener, Routed, UNCOUNTED_BYTES, backend::unanswered, roles::Access,
};

/// Each request for notifications names them all.
const MAX_CHANNELS: usize = 1000;
/// How long LISTEN waits for the owners. A silent node is replaced sooner.
const PATIENCE: Duration = Duration::from_secs(4);
/// How long the answer to a commit waits for that commit's own notifications. Otherwise they follow it.
const PATIENCE_FOR_OWN: Duration = Duration::from_millis(250);

pub struct Listening {
    listener: Box<dyn Listener>,
    /// In a transaction, it has every channel that the session may be left with.
    interest: Interest,
    dotted: Dotted,
    /// What the client has yet to be told.
    heard: Vec<Heard>,
    /// The session has committed a write since it last caught up.
    pub may_have_notified: bool,
    /// The answer to such a write has gone before all its notifications had come.
    lacks_own: bool,
    /// It has been woken, and not by its client.
    was_woken: bool,
}

impl Listening {
    /// It stops short if there is much to hear.
    async fn catch_up(&mut self) -> Result<()> {
        self.listener.ask_for(self.interest.clone());
        while !self.listener.has_caught_up()
            && self.heard.iter().map(Heard::size_in_bytes).sum::<usize>() < UNCOUNTED_BYTES
        {
            self.heard.extend(self.listener.next().await?);
        }
        Ok(())
    }

    /// Waits until there is something for [`Session::pass_on_notifications`] to do. Loses nothing if it is dropped.
    pub async fn wait(listening: Option<&mut Self>, access: &Access<'_>) -> Result<()> {
        let Some(Self { listener, heard, was_woken, .. }) = listening else {
            return std::future::pending().await;
        };
        while heard.is_empty() {
            *heard = listener.next().await?;
            *was_woken = true;
            // A merchant pays for what it has passed over too.
            if !access.is_fresh() || access.tenant().is_some() {
                break;
            }
        }
        Ok(())
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn listen(&mut self, channel: &str) -> Result<()> {
        if self.sees_schemas() {
            self.check_access(|access| access.check_hearing(&self.own))?;
        }
        let mut interest = self.listening.as_ref().map_or_else(|| self.interest(), |it| it.interest.clone());
        if Arc::make_mut(&mut interest.channels).insert(channel.into()) {
            if interest.channels.len() > MAX_CHANNELS {
                fail!(LIMIT_EXCEEDED, "a session may listen on at most {MAX_CHANNELS} channels");
            }
            // It catches up first, or it would hear what was said on this channel before.
            self.find_place().await?;
            let (listening, now) =
                (self.listening.as_mut().expect("it has its place"), self.front.host.now());
            if interest.names_databases {
                listening.dotted.names_a_database(&mut self.backend, &interest, channel, now).await?;
            }
            listening.listener.ask_for(interest.clone());
            listening.interest = interest;
        }
        self.settings.change(false, |settings| {
            Arc::make_mut(settings.channels.get_or_insert_default()).insert(channel.into());
            Ok(())
        })
    }

    /// Takes the session's listener to the present, or starts one there.
    async fn find_place(&mut self) -> Result<()> {
        let (host, database) = (&self.front.host, self.sees_schemas().then(|| self.own.clone()));
        if let Some(mut listening) = self.listening.take() {
            // If it has lost its place, it will say so again once the session is idle.
            host.timeout(PATIENCE, listening.catch_up()).await;
            self.listening = Some(listening);
            return Ok(());
        }
        let (interest, limit) = (self.interest(), self.time_limit());
        let begin = async {
            let listener = self.backend.listen(database).await?;
            let mut listening = Listening {
                listener,
                interest,
                dotted: Dotted::default(),
                heard: Vec::new(),
                may_have_notified: false,
                lacks_own: false,
                was_woken: false,
            };
            listening.catch_up().await.map_err(|_| unanswered(&self.own)).map(|()| Box::new(listening))
        };
        let begin = pin!(async {
            tokio::select! {
                biased;
                begun = host.timeout(PATIENCE, begin) => begun.unwrap_or_else(|| Err(unanswered(&self.own))),
                why = self.cancel.wait() => Err(why.clone()),
            }
        });
        self.listening = Some(self.watch.limit(limit, &self.cancel, begin).await?);
        Ok(())
    }

    /// `None` stands for all.
    pub(super) fn unlisten(&mut self, channel: Option<&str>) -> Result<()> {
        self.settings.change(false, |settings| {
            settings.channels.take_if(|channels| {
                Arc::make_mut(channels).retain(|own| channel.is_some_and(|channel| channel != &**own));
                channels.is_empty()
            });
            Ok(())
        })
    }

    fn interest(&self) -> Interest {
        let names_databases = !self.sees_schemas();
        let databases = names_databases.then(|| self.access.only_databases()).flatten();
        Interest {
            channels: self.settings.current.channels.clone().unwrap_or_default(),
            names_databases,
            databases: databases.map(|names| Arc::new(names.into_iter().collect())),
        }
    }

    /// As in PostgreSQL, a client hears nothing in a transaction, or before the Sync that ends a pipeline.
    pub(super) fn is_ready_for_notifications(&self) -> bool {
        !self.block.is_begun() && self.copying.is_none() && self.position.origin != Origin::Extended
    }

    /// For a session that is between transactions. If it cannot go on listening, its connection ends.
    pub(super) async fn pass_on_notifications(&mut self) {
        let Some(mut listening) = self.listening.take() else { return };
        let goes_on = self.settings.current.channels.is_some();
        let mut passed = self.pass_on_own_before_unlisten(&mut listening).await;
        if goes_on && passed.is_ok() {
            passed = self.pass_on(&mut listening).await;
        }
        match passed {
            Ok(()) => self.listening = goes_on.then_some(listening),
            Err(cause) => self.closed = Some(may_have_missed(cause).into()),
        }
    }

    /// PostgreSQL would have sent them with the answer to their commit, so giving up their channel must not lose them.
    async fn pass_on_own_before_unlisten(&mut self, listening: &mut Listening) -> Result<()> {
        if !listening.lacks_own || listening.interest.channels.is_subset(&self.interest().channels) {
            return Ok(());
        }
        let (former, ends) = (listening.interest.clone(), self.front.host.now() + PATIENCE);
        // On a channel that never falls quiet, its own are among the first.
        while listening.lacks_own && self.front.host.now() < ends {
            self.front
                .host
                .timeout(PATIENCE, listening.catch_up())
                .await
                .ok_or_else(|| unanswered(&self.own))??;
            listening.lacks_own = !listening.listener.has_caught_up();
            self.send_heard(listening, false, |_| former.clone()).await?;
        }
        Ok(())
    }

    async fn pass_on(&mut self, listening: &mut Listening) -> Result<()> {
        let was_woken = std::mem::take(&mut listening.was_woken);
        if was_woken {
            self.await_turn().await;
        }
        if std::mem::take(&mut listening.may_have_notified) {
            self.front.host.timeout(PATIENCE_FOR_OWN, listening.catch_up()).await.transpose()?;
            listening.lacks_own = true;
        } else if let Some(heard) = listening.listener.next().now_or_never() {
            listening.heard.extend(heard?);
        }
        listening.lacks_own &= !listening.listener.has_caught_up();
        let interest = self.send_heard(listening, was_woken, Self::interest).await?;
        if listening.interest != interest {
            listening.dotted.keep_only(&interest);
            listening.listener.ask_for(interest.clone());
            listening.interest = interest;
        }
        Ok(())
    }

    /// Sends what has been heard, as far as it is of `interest` with the session's present rights. Returns that interest.
    async fn send_heard(
        &mut self,
        listening: &mut Listening,
        was_woken: bool,
        interest: impl FnOnce(&Self) -> Interest,
    ) -> Result<Interest> {
        if was_woken || !listening.heard.is_empty() {
            self.charge_for_sending(listening.heard.iter().map(Heard::size_in_bytes).sum());
        }
        self.keep_rights_fresh().await;
        let interest = interest(self);
        for heard in std::mem::take(&mut listening.heard) {
            let Heard { database, channel, .. } = &heard;
            let (is_own, now) = (self.sees_schemas() || **database == *ALWAYS_THERE, self.front.host.now());
            // One merchant must not be heard by a listener to another. If that cannot be asked, the last answer stands.
            let is_wanted = interest.wants(database, channel)
                && (is_own
                    || interest.names(database, channel)
                    || listening.dotted.names_a_database(&mut self.backend, &interest, channel, now).await
                        != Ok(true));
            if is_wanted && self.may_hear(database, heard.identity).await? {
                let channel = if is_own { channel.to_string() } else { format!("{database}.{channel}") };
                self.replies.notification(heard.process, &channel, &heard.payload);
            }
        }
        Ok(interest)
    }

    /// It takes the right to read the very database that a notification or a change came from.
    pub(super) async fn may_hear(&mut self, database: &Arc<str>, identity: sql::DatabaseId) -> Result<bool> {
        let (statement, terms) = (Statement::identify(), self.terms(database));
        let mut routed = Routed { database: database.clone(), statement, terms };
        let confined = async {
            self.check_access(|access| access.check_hearing(database))?;
            if !self.access.confine(database, &mut routed.statement)? {
                self.renew_cancel();
                Box::pin(self.resolve_grant(&mut routed)).await?;
            }
            Ok::<_, SqlError>(())
        };
        match confined.await {
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => Ok(false),
            confined => confined.map(|()| routed.statement.confined_to.is_none_or(|own| own == identity)),
        }
    }
}

pub fn may_have_missed(cause: SqlError) -> SqlError {
    SqlError::new(SqlState::SHUTTING_DOWN, "terminating connection because it may have missed notifications")
        .with_detail(cause.message)
        .with_hint("Connect again, LISTEN, and then look for work that is waiting.")
}
