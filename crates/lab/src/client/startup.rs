//! Opening a session, and cancelling its query from outside.

use std::io;

use bytes::BytesMut;
use postgres_protocol::{
    authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256},
    message::{backend::Message, frontend},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};

use super::{Connection, Failure, Refusal};

#[derive(Clone, Debug)]
pub struct Login {
    pub user: String,
    pub password: Option<String>,
    pub database: String,
}

impl Default for Login {
    fn default() -> Self {
        Self { user: "postgres".into(), password: None, database: "postgres".into() }
    }
}

impl Connection<TcpStream> {
    pub async fn connect(address: &str, login: &Login) -> Result<Self, Failure> {
        let never_sent = |error| Failure::NeverSent(format!("connecting to {address}: {error}"));
        let stream = TcpStream::connect(address).await.map_err(never_sent)?;
        stream.set_nodelay(true).map_err(never_sent)?;
        Self::open(stream, login).await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub async fn open(stream: S, login: &Login) -> Result<Self, Failure> {
        Self::open_with(stream, login, None).await
    }

    pub async fn open_with(
        stream: S,
        login: &Login,
        parameter: Option<(&str, &str)>,
    ) -> Result<Self, Failure> {
        let mut connection = Self {
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            prepared: Default::default(),
            cancel_key: (0, 0),
            server_version: String::new(),
            notifications: Vec::new(),
            in_transaction: false,
            broken: false,
        };
        match connection.log_in(login, parameter).await {
            Ok(None) => Ok(connection),
            Ok(Some(refusal)) => Err(Failure::Refused(refusal)),
            Err(error) => Err(Failure::NeverSent(format!("logging in: {error}"))),
        }
    }

    pub fn server_version(&self) -> &str {
        &self.server_version
    }

    /// Written to a new connection to the same server, these bytes cancel this one's query.
    pub fn cancel_request(&self) -> BytesMut {
        let mut request = BytesMut::new();
        frontend::cancel_request(self.cancel_key.0, self.cancel_key.1, &mut request);
        request
    }

    async fn log_in(
        &mut self,
        login: &Login,
        parameter: Option<(&str, &str)>,
    ) -> io::Result<Option<Refusal>> {
        let parameters = [("user", &*login.user), ("database", &login.database), ("client_encoding", "UTF8")];
        frontend::startup_message(parameters.into_iter().chain(parameter), &mut self.output)?;
        let mut scram = None;
        loop {
            self.flush().await?;
            match (self.receive().await?, &mut scram) {
                (Message::AuthenticationSasl(_), None) => {
                    let password = login.password.as_ref().ok_or(io::Error::other("a password is needed"))?;
                    let exchange = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
                    frontend::sasl_initial_response(SCRAM_SHA_256, exchange.message(), &mut self.output)?;
                    scram = Some(exchange);
                }
                (Message::AuthenticationSaslContinue(body), Some(exchange)) => {
                    exchange.update(body.data())?;
                    frontend::sasl_response(exchange.message(), &mut self.output)?;
                }
                (Message::AuthenticationSaslFinal(body), Some(exchange)) => exchange.finish(body.data())?,
                (Message::BackendKeyData(body), _) => {
                    self.cancel_key = (body.process_id(), body.secret_key())
                }
                (Message::ParameterStatus(body), _) if body.name()? == "server_version" => {
                    self.server_version = body.value()?.into();
                }
                (Message::AuthenticationOk | Message::ParameterStatus(_) | Message::NoticeResponse(_), _) => {
                }
                (Message::ErrorResponse(body), _) => return Refusal::parse(&body).map(Some),
                (Message::ReadyForQuery(_), _) => return Ok(None),
                _ => return Err(io::Error::other("the server wants an authentication other than SCRAM")),
            }
        }
    }
}
