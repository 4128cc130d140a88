//! From a new connection to a client that is known: TLS, the startup message, the password, and
//! the database. Nothing about a role or a database is revealed before the password is proven.

use std::{sync::Arc, time::Duration};

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use sql::ALWAYS_THERE;
use values::{MAX_NAME_BYTES, SqlError, SqlState};

use crate::{
    Arrival, Backend, Cancel, Front, Inquiry, Reads,
    link::{Closed, Link, PARTING},
    registry::Seat,
    roles::{ADMINISTRATOR, Access},
    scram::Verifier,
    settings::{AS_OF, READS, Settings},
    tls::Certificate,
    wire::{Fields, Replies},
};

const VERSION_3: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 80_877_102;
const TLS_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;

pub struct Client<'a> {
    pub seat: Seat<'a>,
    pub access: Access<'a>,
    /// The end of the exchange of passwords, which has not been sent yet.
    pub replies: Replies,
    pub database: Arc<str>,
    pub settings: Settings,
}

fn refuse<T>(state: SqlState, message: impl Into<String>) -> Result<T, Closed> {
    Err(SqlError::new(state, message).into())
}

pub async fn admit<'a>(
    front: &'a Front,
    arrival: Arrival,
    link: Link,
    backend: &mut impl Backend,
) -> Option<(Link, Client<'a>)> {
    let (mut link, shown, message) = arrival.while_welcome(negotiate(front, link)).await??;
    let client = match message {
        Ok(message) => log_in(front, arrival, &mut link, shown.as_deref(), Fields(&message), backend).await,
        Err(closed) => Err(closed),
    };
    match client {
        Ok(client) => Some((link, client)),
        Err(why) => {
            front.host.timeout(PARTING, link.close(why)).await;
            None
        }
    }
}

/// Answers requests for encryption, up to the first message of another kind. Also says which certificate was shown.
async fn negotiate(
    front: &Front,
    mut link: Link,
) -> Option<(Link, Option<Arc<Certificate>>, Result<Vec<u8>, Closed>)> {
    let mut shown = None;
    loop {
        let message = link.startup_message(None).await;
        let code = message.as_ref().ok().and_then(|message| Fields(message).integer().ok());
        match (code, &front.tls) {
            (Some(TLS_REQUEST), Some(tls)) if shown.is_none() => {
                let certificate = shown.insert(tls.current());
                link.send(&mut Replies::raw(b"S")).await.ok()?;
                link = Link::new(Box::new(certificate.acceptor.accept(link.into_stream()).await.ok()?));
            }
            (Some(TLS_REQUEST | GSS_REQUEST), _) => link.send(&mut Replies::raw(b"N")).await.ok()?,
            _ => return Some((link, shown, message)),
        }
    }
}

async fn log_in<'a>(
    front: &'a Front,
    arrival: Arrival,
    link: &mut Link,
    shown: Option<&Certificate>,
    mut message: Fields<'_>,
    backend: &mut impl Backend,
) -> Result<Client<'a>, Closed> {
    let version = message.integer()?;
    if version == CANCEL_REQUEST {
        front.registry.cancel(message.integer()?, message.integer()?);
        return Err(Closed::Quietly);
    }
    if version >> 16 != 3 {
        return refuse(SqlState::NOT_SUPPORTED, "unsupported frontend protocol: this server speaks 3.0");
    }
    let (startup, address) = (Startup::read(message)?, arrival.address);
    let client = async {
        if front.tls.is_some() && shown.is_none() {
            return refuse(SqlState::INVALID_AUTHORIZATION, "this node accepts only connections with TLS");
        }
        front.registry.check_open()?;
        let (access, replies) = authenticate(front, &arrival, link, shown, version, &startup).await?;
        let client = seat(front, arrival, access, &startup, backend).await?;
        Ok(Client { replies, ..client })
    };
    let client = client.await;
    match &client {
        Ok(client) => front.audit.login(&client.seat.line).await?,
        Err(Closed::With(error)) => front.audit.refused_login(startup.user, address, error).await,
        Err(Closed::Quietly) => {}
    }
    client
}

/// Takes the same steps whether or not the role exists.
async fn authenticate<'a>(
    front: &'a Front,
    arrival: &Arrival,
    link: &mut Link,
    shown: Option<&Certificate>,
    version: u32,
    startup: &Startup<'_>,
) -> Result<(Access<'a>, Replies), Closed> {
    let (user, hold) = (startup.user, front.roles.hold(startup.user));
    let exchange = async {
        let mut replies = Replies::default();
        if version != VERSION_3 || !startup.extensions.is_empty() {
            replies.negotiate_version(VERSION_3, &startup.extensions);
            link.send(&mut replies).await?;
        }
        match user {
            ADMINISTRATOR => front.roles.catch_up().await,
            _ => front.roles.confirm().await?,
        }
        let role = hold.role();
        // Where the administrator needs a password, so does everyone.
        let decoy = front.administrator.as_ref().map(|_| Verifier::decoy(&front.secret, user));
        let verifier =
            if user == ADMINISTRATOR { front.administrator.clone() } else { role.verifier.clone().or(decoy) };
        let Some(verifier) = verifier else { return Ok((role, None)) };
        let scram = shown.map_or_else(ScramServerAuth::new, |certificate| certificate.scram.clone());
        match verifier.challenge(&scram, link, user).await {
            // Clients such as psql hang up here to ask their user for the password.
            Err(Closed::Quietly) => Err(Closed::Quietly),
            proof => Ok((role, Some(proof))),
        }
    };
    let (role, proof) = arrival.while_welcome(exchange).await.ok_or(Closed::Quietly)??;
    let delay =
        proof.as_ref().map_or(Duration::ZERO, |proof| arrival.delay_after_attempt(user, proof.is_ok()));
    if !delay.is_zero() {
        match proof {
            Some(Ok(_)) => front.host.sleep(delay).await,
            // A guesser that loses its place learns nothing, but is logged all the same.
            _ if arrival.while_welcome(front.host.sleep(delay)).await.is_none() => {
                if let Some(Err(Closed::With(error))) = &proof {
                    front.audit.refused_login(user, arrival.address, error).await;
                }
                return Err(Closed::Quietly);
            }
            _ => {}
        }
    }
    let replies = proof.transpose()?.unwrap_or_default();
    if user != ADMINISTRATOR && !role.may_log_in {
        let message = format!("role \"{user}\" does not exist or is not permitted to log in");
        let error = SqlError::new(SqlState::INVALID_AUTHORIZATION, message);
        return Err(error.with_hint("The administrator is postgres.").into());
    }
    Ok((Access::new(hold, role, startup.database().into()), replies))
}

/// Exchanges a known client's place in the lobby for a seat.
async fn seat<'a>(
    front: &'a Front,
    arrival: Arrival,
    mut access: Access<'a>,
    startup: &Startup<'_>,
    backend: &mut impl Backend,
) -> Result<Client<'a>, Closed> {
    let (database, limits) = (Arc::<str>::from(startup.database()), access.connection_limits());
    if *database != *ALWAYS_THERE {
        access.check_reading(&database)?;
    }
    let mut seat =
        front.registry.enter(&front.host, &access, limits.is_unshared, &database, arrival.address)?;
    arrival.sit_down();
    // The role may have changed since its password was read, when there was no session to end.
    access.renew();
    seat.line.check_against(&access.role);
    seat.line.ended.get().cloned().map_or(Ok(()), Err)?;

    let settings =
        initial_settings(front, &access, startup, backend.now().unwrap_or_else(|| front.host.wall_micros()));
    if backend.is_standby() {
        front.registry.check_not_promoted()?;
    }
    // A role's default does not count, since its client would not know.
    let is_named = startup.settings.iter().any(|(name, _)| name.eq_ignore_ascii_case(AS_OF));
    if !is_named || settings.as_ref().is_ok_and(|it| it.as_of.is_none()) {
        front.registry.check_in_service()?;
    }
    // A grant is never for an earlier database of its name.
    let as_of = settings.as_ref().ok().and_then(|it| it.as_of).filter(|_| access.only_databases().is_none());
    if !is_there(backend, &database, as_of).await? {
        return refuse(SqlState::UNKNOWN_DATABASE, format!("database \"{database}\" does not exist"));
    }
    access.resolve_own(backend).await;
    // We are counted already, so two who come at once may both be refused, but not both let in.
    if limits.of_role.or(limits.of_database).is_some() {
        let count = Inquiry::Count { role: startup.user.into(), database: database.to_string() };
        let reports = Vec::from_iter(front.inquire(backend, count).await.into_iter().flatten());
        let counts = [
            ("role", startup.user, limits.of_role, reports.iter().map(|it| it.of_role).sum::<usize>()),
            ("database", &database, limits.of_database, reports.iter().map(|it| it.in_database).sum()),
        ];
        for (kind, name, limit, count) in counts {
            if limit.is_some_and(|limit| count as u64 > limit) {
                return refuse(
                    SqlState::TOO_MANY_CONNECTIONS,
                    format!("too many connections for {kind} \"{name}\""),
                );
            }
        }
    }

    let mut settings = settings?;
    if backend.is_standby() {
        settings.put_in_hot_standby();
    }
    seat.claim()?;
    front.totals().add(&database, &sql::DatabaseTotals { logins: 1, ..Default::default() });
    Ok(Client { seat, access, database, settings, replies: Replies::default() })
}

fn initial_settings(front: &Front, access: &Access, startup: &Startup, now: i64) -> values::Result<Settings> {
    let database = startup.database();
    let mut settings = Settings::new(startup.user, access.is_administrator());
    settings.sees_schemas = database != ALWAYS_THERE;
    if front.reads != Reads::default() {
        settings.set_from_text(READS, front.reads.name())?;
    }
    for (name, value) in access.defaults() {
        // It was checked when it was stored. One that has since become invalid must not lock the role out.
        settings.set_at(&name, &value, now).ok();
    }
    for (name, value) in &startup.settings {
        let name = name.to_ascii_lowercase();
        if name == "replication" {
            settings.is_replication = value == "database";
            if !settings.is_replication && values::Type::Bool.parse_text(value, &Default::default())?.bool() {
                return Err(sql::feed::ReplicationCommand::no_physical());
            }
            continue;
        }
        access.check_setting(&name, value, database)?;
        settings.set_at(&name, value, now)?;
    }
    Ok(settings)
}

/// A database that has been dropped takes a session that begins as of a moment when it was there.
async fn is_there(
    backend: &mut impl Backend,
    database: &Arc<str>,
    as_of: Option<i64>,
) -> values::Result<bool> {
    if **database == *ALWAYS_THERE || backend.exists(database).await? {
        return Ok(true);
    }
    let Some(moment) = as_of else { return Ok(false) };
    Ok(!backend.databases_as_of(moment, Some(vec![database.clone()]), &Cancel::default()).await?.is_empty())
}

#[derive(Default)]
struct Startup<'a> {
    user: &'a str,
    database: Option<&'a str>,
    settings: Vec<(String, String)>,
    extensions: Vec<&'a str>,
}

/// As PostgreSQL cuts any name.
fn cut_short(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

impl<'a> Startup<'a> {
    fn database(&self) -> &'a str {
        cut_short(self.database.unwrap_or(self.user))
    }

    fn read(mut message: Fields<'a>) -> Result<Self, Closed> {
        let mut startup = Self::default();
        loop {
            match message.text()? {
                "" => break,
                "user" => startup.user = cut_short(message.text()?),
                "database" => startup.database = Some(message.text()?).filter(|name| !name.is_empty()),
                "options" => startup.settings.extend(options(message.text()?)?),
                extension if extension.starts_with("_pq_.") => {
                    message.text()?;
                    startup.extensions.push(extension);
                }
                name => startup.settings.push((name.into(), message.text()?.into())),
            }
        }
        if startup.user.is_empty() {
            return refuse(SqlState::INVALID_AUTHORIZATION, "no user name specified in startup packet");
        }
        Ok(startup)
    }
}

/// Reads `-c name=value --name=value`, where a backslash makes a space part of a word.
fn options(line: &str) -> Result<Vec<(String, String)>, Closed> {
    let mut words = vec![String::new()];
    let mut characters = line.chars();
    while let Some(character) = characters.next() {
        let word = words.len() - 1;
        match character {
            '\\' => words[word].extend(characters.next()),
            _ if character.is_whitespace() => words.push(String::new()),
            _ => words[word].push(character),
        }
    }
    let settings = words.iter().filter(|word| !word.is_empty() && *word != "-c").map(|word| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        match setting.split_once('=') {
            Some((name, value)) => Ok((name.replace('-', "_"), value.into())),
            None => refuse(
                SqlState::SYNTAX_ERROR,
                format!("invalid command-line argument for server process: {word}"),
            ),
        }
    });
    settings.collect()
}
