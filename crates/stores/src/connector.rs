//! What happens to a request between the library that builds it and the network.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use parking_lot::Mutex;

use crate::{
    answers::{self, Asked},
    pool::Pool,
    signature::Signer,
};

/// An extension of a request: the body to send in place of the one that was signed.
#[derive(Clone)]
pub struct Substitute(pub Vec<u8>);

/// The `Date` of the last answer to an upload that succeeded, in microseconds.
pub type LastDate = Arc<Mutex<Option<i64>>>;

#[derive(Clone)]
pub struct Connector {
    pub date: LastDate,
    pub signer: Option<Arc<Signer>>,
    pub pays_for_requests: bool,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Connections { pool: Pool::new(options)?, connector: self.clone() }))
    }
}

impl fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Connector").finish_non_exhaustive()
    }
}

struct Connections {
    pool: Pool,
    connector: Connector,
}

impl fmt::Debug for Connections {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.connector.fmt(formatter)
    }
}

#[async_trait]
impl HttpService for Connections {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.connector.pays_for_requests {
            request.headers_mut().insert("x-amz-request-payer", http::HeaderValue::from_static("requester"));
        }
        let (asked, is_put) = (Asked::by(&request), request.method() == "PUT");
        let response = self.sign_and_send(request).await?;
        if is_put && response.status().is_success() && response.headers().contains_key("etag") {
            *self.connector.date.lock() = date_of(&response);
        }
        answers::check(asked, response).await
    }
}

impl Connections {
    /// A request that is refused for its signature has had no effect, so it is sent once more if we can sign it better.
    async fn sign_and_send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(signer) = &self.connector.signer else { return self.send(request).await };
        let attempt = async |mut request| {
            let signed = signer
                .sign(&mut request)
                .await
                .map_err(|fault| HttpError::new(HttpErrorKind::Unknown, fault))?;
            Ok::<_, HttpError>((self.send(request).await?, signed))
        };
        let (response, signed) = attempt(request.clone()).await?;
        let (response, is_about_the_signature) = answers::doubts_signature(response).await?;
        if is_about_the_signature && signer.mend(signed, date_of(&response)).await {
            return Ok(attempt(request).await?.0);
        }
        Ok(response)
    }

    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(Substitute(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.into();
        }
        self.pool.send(request).await
    }
}

fn date_of(response: &HttpResponse) -> Option<i64> {
    let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(response.headers().get("date")?);
    date.ok().map(jiff::Timestamp::as_microsecond)
}
