//! The receiving end of PostgreSQL's logical replication protocol.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    authentication::{md5_hash, sasl},
    message::{
        backend::{ErrorResponseBody, Header, Message},
        frontend,
    },
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_postgres::{
    config::{ChannelBinding, SslMode},
    error::SqlState,
    tls::{MakeTlsConnect, TlsConnect},
};

use super::{Error, Server, server::LOGIN_TIME, url::Target};

/// Each report asks how far the server has read, which is how we learn that there is nothing more.
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// The library cannot parse this message.
const COPY_BOTH: u8 = b'W';

trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}
type Writer = WriteHalf<Box<dyn Socket>>;

pub enum Event {
    /// A message of the output plugin.
    Data(Bytes),
    /// The server has read its log up to here.
    Reached(u64),
}

pub struct Stream {
    reader: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
    confirmed: Arc<AtomicU64>,
    /// It goes on while nobody reads, or the server would hang up.
    reporter: JoinSet<io::Result<()>>,
}

impl Stream {
    /// `command` is a START_REPLICATION. Without one, this only shows that the role may log in.
    pub async fn open(
        server: &Server,
        database: &str,
        settings: &[(&str, &str)],
        command: Option<&str>,
    ) -> Result<Self> {
        let open = async {
            let (reader, mut writer) = tokio::io::split(connect(&server.target).await?);
            let mut stream =
                Self { reader, buffer: BytesMut::new(), confirmed: Arc::default(), reporter: JoinSet::new() };
            stream.log_in(&mut writer, &server.target, database, settings).await?;
            if let Some(command) = command {
                send(&mut writer, |out| frontend::query(command, out)).await.map_err(lost)?;
                while stream.receive().await?.is_some() {}
                stream.reporter.spawn(report(writer, stream.confirmed.clone()));
            }
            Ok(stream)
        };
        timeout(LOGIN_TIME, open).await.map_err(lost)?
    }

    /// Nothing is lost if it is cancelled.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            let mut data = match self.receive().await? {
                Some(Message::CopyData(body)) => body.into_bytes(),
                Some(Message::CopyDone | Message::CommandComplete(_)) => bail!(lost("the server ended it")),
                _ => continue,
            };
            let (kind, position) = (data.try_get_u8()?, data.try_get_u64()?);
            if kind == b'k' {
                return Ok(Event::Reached(position));
            }
            let _end_of_log_and_time = data.try_get_u128()?;
            return Ok(Event::Data(data));
        }
    }

    /// Lets the server forget its log up to here.
    pub fn confirm(&self, position: u64) {
        self.confirmed.store(position, Relaxed);
    }

    async fn log_in(
        &mut self,
        writer: &mut Writer,
        target: &Target,
        database: &str,
        settings: &[(&str, &str)],
    ) -> Result<()> {
        let user = target.config.get_user().unwrap_or_default();
        let password = || target.config.get_password().context("the server asks for a password");
        let own = [
            ("user", user),
            ("database", database),
            ("replication", "database"),
            ("client_encoding", "UTF8"),
        ];
        let name = [("application_name", target.config.get_application_name().unwrap_or_default())];
        send(writer, |out| frontend::startup_message([&own, &name[..], settings].concat(), out))
            .await
            .map_err(lost)?;
        let mut scram = None;
        loop {
            let sent = match (self.receive().await?, &mut scram) {
                (Some(Message::AuthenticationCleartextPassword), None) => {
                    let password = password()?;
                    send(writer, |out| frontend::password_message(password, out)).await
                }
                (Some(Message::AuthenticationMd5Password(body)), None) => {
                    let hash = md5_hash(user.as_bytes(), password()?, body.salt());
                    send(writer, |out| frontend::password_message(hash.as_bytes(), out)).await
                }
                (Some(Message::AuthenticationSasl(_)), None) => {
                    let scram = scram
                        .insert(sasl::ScramSha256::new(password()?, sasl::ChannelBinding::unsupported()));
                    send(writer, |out| {
                        frontend::sasl_initial_response(sasl::SCRAM_SHA_256, scram.message(), out)
                    })
                    .await
                }
                (Some(Message::AuthenticationSaslContinue(body)), Some(scram)) => {
                    scram.update(body.data())?;
                    send(writer, |out| frontend::sasl_response(scram.message(), out)).await
                }
                (Some(Message::AuthenticationSaslFinal(body)), Some(exchange)) => {
                    exchange.finish(body.data())?;
                    scram = None;
                    Ok(())
                }
                (Some(Message::ReadyForQuery(_)), None) => return Ok(()),
                (Some(Message::AuthenticationOk | Message::BackendKeyData(_)), None) => Ok(()),
                _ => bail!("the server asks for a way of logging in that we lack"),
            };
            sent.map_err(lost)?;
        }
    }

    /// `None` stands for [`COPY_BOTH`].
    async fn receive(&mut self) -> Result<Option<Message>> {
        loop {
            let length = Header::parse(&self.buffer)?.map(|header| header.len() as usize + 1);
            match length.filter(|&length| length <= self.buffer.len()) {
                Some(length) if self.buffer[0] == COPY_BOTH => {
                    self.buffer.advance(length);
                    return Ok(None);
                }
                Some(_) => match Message::parse(&mut self.buffer)? {
                    Some(Message::ErrorResponse(body)) => bail!(refusal(&body)?),
                    Some(Message::NoticeResponse(_) | Message::ParameterStatus(_)) => {}
                    message => return Ok(message),
                },
                None => {
                    self.buffer.reserve(64 << 10);
                    ensure!(
                        self.reader.read_buf(&mut self.buffer).await.map_err(lost)? > 0,
                        lost("it was closed")
                    );
                }
            }
        }
    }
}

async fn connect(target: &Target) -> Result<Box<dyn Socket>> {
    let ((host, port), mode) = (&target.nodes[0], target.config.get_ssl_mode());
    let must_bind = target.config.get_channel_binding() == ChannelBinding::Require;
    ensure!(
        !must_bind,
        "a replication connection cannot have channel_binding=require. Use sslmode=verify-full"
    );
    let mut socket = TcpStream::connect((host.as_str(), *port)).await.map_err(lost)?;
    socket.set_nodelay(true)?;
    if mode != SslMode::Disable {
        send(&mut socket, |out| {
            frontend::ssl_request(out);
            Ok(())
        })
        .await
        .map_err(lost)?;
        if socket.read_u8().await.map_err(lost)? == b'S' {
            let Ok(tls) = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut target.tls.clone(), host);
            return Ok(Box::new(tls.connect(socket).await.map_err(lost)?));
        }
        ensure!(mode == SslMode::Prefer, "the server has no TLS");
    }
    Ok(Box::new(socket))
}

async fn send(
    to: &mut (impl AsyncWrite + Unpin),
    write: impl FnOnce(&mut BytesMut) -> io::Result<()>,
) -> io::Result<()> {
    let mut message = BytesMut::new();
    write(&mut message)?;
    to.write_all(&message).await?;
    to.flush().await
}

async fn report(mut writer: Writer, confirmed: Arc<AtomicU64>) -> io::Result<()> {
    loop {
        let status = pgoutput::status_report(confirmed.load(Relaxed), true);
        send(&mut writer, |out| frontend::CopyData::new(&status[..]).map(|it| it.write(out))).await?;
        sleep(REPORT_EVERY).await;
    }
}

pub fn lost(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the replication connection failed: {why}"))
}

fn refusal(body: &ErrorResponseBody) -> io::Result<Error> {
    let fields: Vec<_> = body
        .fields()
        .map(|it| Ok((it.type_(), String::from_utf8_lossy(it.value_bytes()).into_owned())))
        .collect()?;
    let field = |kind| fields.iter().find(|it| it.0 == kind).map(|it| it.1.as_str());
    let code = SqlState::from_code(field(b'C').unwrap_or_default());
    Ok(Error::new(code, field(b'M').unwrap_or_default(), [field(b'D'), field(b'H')]))
}
