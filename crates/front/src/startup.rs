//! From a new connection to a client that is known: TLS, the startup message, the password, and
//! the database. Nothing about a role or a database is revealed before the password is proven.

use std::{sync::Arc, time::Duration};

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use sql::ALWAYS_THERE;
use values::{SqlError, SqlState};

use crate::{
    Backend, Front,
    link::{Closed, Link},
    registry::Seat,
    roles::{ADMINISTRATOR, Access},
    settings::Settings,
    wire::{Fields, Replies},
};

const VERSION_3: u32 = 3 << 16;
const CANCEL_REQUEST: u32 = 80_877_102;
const TLS_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;
/// For each step that waits on the client.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Client<'a> {
    pub seat: Seat<'a>,
    pub access: Access,
    pub database: Arc<str>,
    pub settings: Settings,
}

fn refuse<T>(state: SqlState, message: impl Into<String>) -> Result<T, Closed> {
    Err(SqlError::new(state, message).into())
}

pub async fn admit<'a, 'l>(
    front: &'a Front,
    link: Link<'l>,
    backend: &mut impl Backend,
) -> Option<(Link<'l>, Client<'a>)> {
    let (mut link, encrypted, message) = front.host.timeout(PATIENCE, negotiate(front, link)).await??;
    let client = match message {
        Ok(message) => log_in(front, &mut link, encrypted, Fields(&message), backend).await,
        Err(closed) => Err(closed),
    };
    match client {
        Ok(client) => Some((link, client)),
        Err(why) => {
            front.host.timeout(PATIENCE, link.close(why)).await;
            None
        }
    }
}

/// Answers requests for encryption, up to the first message of another kind.
async fn negotiate<'l>(
    front: &Front,
    mut link: Link<'l>,
) -> Option<(Link<'l>, bool, Result<Vec<u8>, Closed>)> {
    let mut encrypted = false;
    loop {
        let message = link.startup_message(None).await;
        let code = message.as_ref().ok().and_then(|message| Fields(message).integer().ok());
        match (code, &front.tls) {
            (Some(TLS_REQUEST), Some(tls)) if !encrypted => {
                link.send(&mut Replies(b"S".into())).await.ok()?;
                link = Link::new(Box::new(tls.acceptor.accept(link.into_stream()).await.ok()?));
                encrypted = true;
            }
            (Some(TLS_REQUEST | GSS_REQUEST), _) => link.send(&mut Replies(b"N".into())).await.ok()?,
            _ => return Some((link, encrypted, message)),
        }
    }
}

async fn log_in<'a>(
    front: &'a Front,
    link: &mut Link<'_>,
    encrypted: bool,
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
    if front.tls.is_some() && !encrypted {
        return refuse(SqlState::INVALID_AUTHORIZATION, "this node accepts only connections with TLS");
    }
    let startup = Startup::read(message)?;
    let seat = front.registry.enter(&front.host)?;
    let mut replies = Replies::default();
    if version != VERSION_3 || !startup.extensions.is_empty() {
        replies.negotiate_version(VERSION_3, &startup.extensions);
        link.send(&mut replies).await?;
    }
    let access = authenticate(front, link, startup.user, backend).await?;

    let database = startup.database.unwrap_or(startup.user);
    if database != ALWAYS_THERE {
        access.check_reading(database)?;
        if !backend.exists(database).await? {
            return refuse(SqlState::UNKNOWN_DATABASE, format!("database \"{database}\" does not exist"));
        }
    }
    let mut settings = Settings::new(startup.user);
    for (name, value) in &startup.settings {
        settings.set_from_text(&name.to_ascii_lowercase(), value)?;
    }
    Ok(Client { seat, access, database: database.into(), settings })
}

async fn authenticate(
    front: &Front,
    link: &mut Link<'_>,
    user: &str,
    backend: &mut impl Backend,
) -> Result<Access, Closed> {
    let (access, verifier) = if user == ADMINISTRATOR {
        (Some(Access::Administrator), front.administrator.clone())
    } else {
        let role = front.roles.load(&front.host, backend, user).await?;
        let verifier = role.as_ref().and_then(|role| role.verifier.clone());
        // Where the administrator needs a password, so does everyone.
        let decoy = front.administrator.as_ref().map(|administrator| administrator.decoy(user));
        (role.filter(|role| role.may_log_in).map(Access::Role), verifier.or(decoy))
    };
    if let Some(verifier) = verifier {
        let scram = front.tls.as_ref().map_or_else(ScramServerAuth::new, |tls| tls.scram.clone());
        let proof = front.host.timeout(PATIENCE, verifier.challenge(&scram, link, user)).await;
        if let Some(Err(Closed::With(_))) = proof {
            tracing::info!(role = ?user, "a login was refused");
        }
        proof.ok_or(Closed::Quietly)??;
    }
    access.ok_or_else(|| {
        let message = format!("role \"{user}\" does not exist or is not permitted to log in");
        SqlError::new(SqlState::INVALID_AUTHORIZATION, message)
            .with_hint("The administrator is postgres.")
            .into()
    })
}

#[derive(Default)]
struct Startup<'a> {
    user: &'a str,
    database: Option<&'a str>,
    settings: Vec<(String, String)>,
    extensions: Vec<&'a str>,
}

impl<'a> Startup<'a> {
    fn read(mut message: Fields<'a>) -> Result<Self, Closed> {
        let mut startup = Self::default();
        loop {
            match message.text()? {
                "" => break,
                "user" => startup.user = message.text()?,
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
