//! What happens to a request between the library that builds it and the network.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use parking_lot::Mutex;

use crate::{
    answers::{self, Asked, Doubt},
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
    pub pool: Arc<Pool>,
    pub date: LastDate,
    pub signer: Option<Arc<Signer>>,
    pub pays_for_requests: bool,
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

impl fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Connector").finish_non_exhaustive()
    }
}

#[async_trait]
impl HttpService for Connector {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.pays_for_requests {
            request.headers_mut().insert("x-amz-request-payer", http::HeaderValue::from_static("requester"));
        }
        let asked = Asked::by(&request);
        let response = answers::check(asked, self.sign_and_send(request).await?).await?;
        if matches!(asked, Asked::Upload { .. }) && response.status().is_success() {
            *self.date.lock() = answers::date_of(&response);
        }
        Ok(response)
    }
}

impl Connector {
    /// A request that is refused for its signature has had no effect, so it is sent again if we can sign it better: by
    /// the refusal's time, and then with new keys.
    async fn sign_and_send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(signer) = &self.signer else { return self.send(request).await };
        let attempt = async |clock| {
            let mut request = request.clone();
            let keys = signer.sign(&mut request, clock).await;
            let keys = keys.map_err(|fault| HttpError::new(HttpErrorKind::Unknown, fault))?;
            Ok::<_, HttpError>((answers::doubts_signature(self.send(request).await?).await?, keys))
        };
        let ((response, doubt), keys) = attempt(signer.clock.correction()).await?;
        let Some(Doubt { time }) = doubt else { return Ok(response) };
        if let Some(correction) = time.and_then(|time| signer.clock.correction_to(time)) {
            let ((response, doubt), _) = attempt(correction).await?;
            // The time may be a proxy's, and wrong. It is kept only once a signature of that time has been taken.
            if doubt.is_none() {
                if !response.status().is_server_error() {
                    signer.clock.correct(correction);
                }
                return Ok(response);
            }
        }
        if signer.keys.replace(&keys).await {
            return Ok(attempt(signer.clock.correction()).await?.0.0);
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
