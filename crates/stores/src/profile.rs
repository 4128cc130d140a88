//! A profile in `~/.aws`, as AWS's own library reads it. Its files are read anew at each use, since agents rewrite them.

use std::{collections::BTreeMap, io::ErrorKind, path::PathBuf};

use aws_config::{profile::ProfileFileCredentialsProvider, provider_config::ProviderConfig};
use aws_credential_types::provider::{self, ProvideCredentials, error::CredentialsError};
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};
use aws_smithy_runtime_api::client::{
    http::{HttpConnector, HttpConnectorFuture, SharedHttpConnector, http_client_fn},
    orchestrator::{HttpRequest, HttpResponse},
    result::ConnectorError,
};
use aws_smithy_types::{body::SdkBody, error::display::DisplayErrorContext};
use aws_types::os_shim_internal::{Env, Fs};
use host::Host;
use object_store::{
    ClientOptions,
    client::{HttpConnector as _, ReqwestConnector},
};

#[derive(Clone, Debug)]
pub struct Profile {
    name: String,
    /// Those of its configuration and its credentials.
    files: [Option<PathBuf>; 2],
}

impl Profile {
    /// In the files that these variables name, or else under their `HOME`.
    pub fn new(name: &str, variables: &BTreeMap<String, String>) -> Self {
        let path = |(variable, file): (&str, &str)| {
            let usual = || Some(PathBuf::from_iter([variables.get("HOME")?, ".aws", file]));
            variables.get(variable).map(PathBuf::from).or_else(usual)
        };
        let files = [("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "credentials")].map(path);
        Self { name: name.into(), files }
    }

    /// Those of the `wanted` settings that it has. `None` if there is no such profile.
    pub fn settings<'a>(&self, wanted: &[&'a str]) -> Result<Option<BTreeMap<&'a str, String>>, String> {
        let (files, disk, environment) = (self.read()?, Fs::from_slice(&[]), Env::from_slice(&[]));
        // It is given the text, so it waits for nothing.
        let profiles =
            futures::executor::block_on(aws_config::profile::load(&disk, &environment, &files, None));
        let profiles =
            profiles.map_err(|error| format!("cannot read the AWS profiles: {}", causes(&error)))?;
        let Some(profile) = profiles.get_profile(&self.name) else { return Ok(None) };
        Ok(Some(wanted.iter().filter_map(|&name| Some((name, profile.get(name)?.to_owned()))).collect()))
    }

    /// The keys that it holds now, or that its role or its program gives.
    pub(crate) async fn credentials(
        &self,
        config: &ProviderConfig,
        http: &ClientOptions,
    ) -> provider::Result {
        let http = SharedHttpConnector::new(Transport(http.clone()));
        let config = config.clone().with_http_client(http_client_fn(move |_, _| http.clone()));
        let profile = self.clone();
        let files =
            Host::real().offload(move || profile.read()).await.map_err(CredentialsError::provider_error)?;
        let provider = ProfileFileCredentialsProvider::builder().configure(&config).profile_files(files);
        provider.profile_name(&self.name).build().provide_credentials().await
    }

    fn read(&self) -> Result<EnvConfigFiles, String> {
        let mut files = EnvConfigFiles::builder();
        for (kind, path) in
            [EnvConfigFileKind::Config, EnvConfigFileKind::Credentials].into_iter().zip(&self.files)
        {
            let text = match path.as_ref().map(|path| (std::fs::read_to_string(path), path)) {
                Some((Ok(text), _)) => text,
                Some((Err(error), path))
                    if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
                {
                    return Err(format!("cannot read {}: {error}", path.display()));
                }
                _ => String::new(),
            };
            files = files.with_contents(kind, text.trim_start_matches('\u{feff}'));
        }
        Ok(files.build())
    }
}

/// The library's errors keep all that matters in their causes. This leaves out its dump of their fields.
pub fn causes(error: &impl std::error::Error) -> String {
    let text = DisplayErrorContext(error).to_string();
    text.strip_suffix(&format!(" ({error:?})")).unwrap_or(&text).to_owned()
}

/// Sends the library's requests, which are few, with the authorities, the proxy and the addresses that the bucket's have.
#[derive(Debug)]
struct Transport(ClientOptions);

impl HttpConnector for Transport {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let options = self.0.clone();
        let exchange = async move {
            let request =
                request.try_into_http1x()?.map(|body| body.bytes().unwrap_or_default().to_vec().into());
            let (head, body) =
                ReqwestConnector::default().connect(&options)?.execute(request).await?.into_parts();
            Ok(HttpResponse::try_from(http::Response::from_parts(head, SdkBody::from(body.bytes().await?)))?)
        };
        HttpConnectorFuture::new(async { exchange.await.map_err(ConnectorError::io) })
    }
}
