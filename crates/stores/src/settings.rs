//! What the `AWS_*` variables say about reaching one bucket.

use std::{collections::BTreeMap, sync::Arc};

use host::Host;
use object_store::{
    Certificate, ClientConfigKey, ClientOptions, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting, AwsCredential, Checksum},
};

use crate::{
    addresses::Addresses,
    credentials::{Issuer, Keys},
    profile::Profile,
    signature::{BucketClock, Signer},
    transport::Transport,
};

const ENDPOINTS: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];

pub struct Settings {
    name: String,
    variables: BTreeMap<String, String>,
    addresses: Addresses,
    http: ClientOptions,
    library: AmazonS3Builder,
}

impl Settings {
    pub fn new(host: &Host, name: &str, variables: BTreeMap<String, String>) -> Result<Self, String> {
        let mut settings = Self {
            name: name.into(),
            variables,
            addresses: Addresses::new(host),
            http: ClientOptions::new(),
            library: AmazonS3Builder::new(),
        };
        settings.translate();
        let known = settings.variables.iter().filter(|(name, _)| name.starts_with("AWS_"));
        let known =
            known.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value.clone())));
        let (mut http, mut library) = (ClientOptions::new(), AmazonS3Builder::new());
        for (setting, value) in settings.defaults().into_iter().chain(known) {
            match setting {
                Setting::Client(key) => http = http.with_config(key, value),
                setting => library = library.with_config(setting, value),
            }
        }
        let authorities = settings.authorities(Certificate::from_pem_bundle)?;
        let http = authorities.into_iter().fold(http, ClientOptions::with_root_certificate);
        settings.http = http.with_dns_resolver(Arc::new(settings.addresses.clone()));
        let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        settings.library =
            library.with_bucket_name(name).with_client_options(settings.http.clone()).with_retry(no_retries);
        Ok(settings)
    }

    fn get(&self, names: &[&str]) -> Option<&str> {
        names.iter().find_map(|name| self.variables.get(*name)).map(String::as_str)
    }

    fn is_on(&self, name: &str) -> bool {
        self.get(&[name]).is_some_and(is_true)
    }

    fn endpoint(&self) -> Option<&str> {
        self.get(&ENDPOINTS).map(|it| it.trim_end_matches('/'))
    }

    fn region(&self) -> &str {
        self.get(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or("us-east-1")
    }

    /// Puts AWS's variables that the library lacks into its words.
    fn translate(&mut self) {
        // A host is sent in lower case, so it must be signed in lower case.
        for name in ENDPOINTS {
            if let Some(url) = self.variables.get_mut(name) {
                let path = url.match_indices('/').nth(2).map_or(url.len(), |(at, _)| at);
                url[..path].make_ascii_lowercase();
            }
        }
        if let Some(endpoint) = self.variables.remove("AWS_EC2_METADATA_SERVICE_ENDPOINT") {
            self.variables
                .entry("AWS_METADATA_ENDPOINT".into())
                .or_insert(endpoint.trim_end_matches('/').into());
        }
        if self.is_on("AWS_USE_FIPS_ENDPOINT") && self.endpoint().is_none() {
            let stack = if self.is_on("AWS_USE_DUALSTACK_ENDPOINT") { ".dualstack" } else { "" };
            let endpoint = format!("https://{}.s3-fips{stack}.{}.amazonaws.com", self.name, self.region());
            self.variables.insert("AWS_ENDPOINT_URL_S3".into(), endpoint);
            self.variables.insert("AWS_VIRTUAL_HOSTED_STYLE_REQUEST".into(), "true".into());
        }
    }

    /// Settings that variables may override.
    fn defaults(&self) -> [(Setting, String); 5] {
        let is_plain = self.endpoint().is_some_and(|endpoint| endpoint.starts_with("http://"));
        // The bucket verifies every upload. TLS does not cover a proxy, a sidecar or their memory, and a bit that flips there
        // would be acknowledged. A signature needs the SHA-256 anyway, and Object Lock wants it as a checksum too. An upload
        // whose body is not signed carries a CRC-64 instead, which is cheaper, but which older servers ignore.
        let checksum = if self.signs_bodies() { Checksum::SHA256 } else { Checksum::CRC64NVME };
        [
            (Setting::Checksum, checksum.to_string()),
            (Setting::Client(ClientConfigKey::AllowHttp), is_plain.to_string()),
            (Setting::Client(ClientConfigKey::NoSystemCertificates), is_plain.to_string()),
            // A bucket may have few connections to give. Once it refuses some, `pool` keeps ours for less than this.
            (Setting::Client(ClientConfigKey::PoolIdleTimeout), "1500ms".to_owned()),
            // Only a backstop: `Bucket` decides how long a request may take.
            (Setting::Client(ClientConfigKey::Timeout), "10m".to_owned()),
        ]
    }

    fn signs_bodies(&self) -> bool {
        !self.is_on("AWS_UNSIGNED_PAYLOAD") && !self.is_on("AWS_SKIP_SIGNATURE")
    }

    /// Those to trust beside the system's.
    fn authorities<C, E>(&self, parse: fn(&[u8]) -> Result<Vec<C>, E>) -> Result<Vec<C>, String> {
        let Some(path) = self.get(&["AWS_CA_BUNDLE"]) else { return Ok(Vec::new()) };
        let text =
            std::fs::read(path).map_err(|error| format!("cannot read AWS_CA_BUNDLE, {path}: {error}"))?;
        match parse(&text) {
            Ok(certificates) if !certificates.is_empty() => Ok(certificates),
            _ => Err(format!("AWS_CA_BUNDLE, {path}, must hold certificates in PEM form")),
        }
    }

    pub fn transport(&self) -> Result<Transport, String> {
        let authorities = self.authorities(reqwest::Certificate::from_pem_bundle)?;
        Ok(Transport { options: self.http.clone(), authorities, addresses: self.addresses.clone() })
    }

    /// It ends with a slash. With virtual-hosted requests an endpoint is one bucket's own, and the name is sent nowhere.
    pub fn bucket_url(&self) -> Result<String, String> {
        let name = &self.name;
        let Some(endpoint) = self.endpoint() else { return Ok(format!("s3://{name}/")) };
        if !self.is_on("AWS_VIRTUAL_HOSTED_STYLE_REQUEST") {
            Ok(format!("{endpoint}/{name}/"))
        } else if endpoint.contains(&format!("://{name}.")) || endpoint.ends_with(&format!("/{name}")) {
            Ok(format!("{endpoint}/"))
        } else {
            Err(format!(
                "the endpoint {endpoint} is not that of the bucket {name}. With AWS_VIRTUAL_HOSTED_STYLE_REQUEST, each \
                 bucket needs an endpoint of its own, which begins with its name"
            ))
        }
    }

    pub fn pays_for_requests(&self) -> bool {
        self.is_on("AWS_REQUEST_PAYER")
            || self.get(&["AWS_REQUEST_PAYER"]).is_some_and(|it| it.eq_ignore_ascii_case("requester"))
    }

    /// For a client that builds requests, and leaves them unsigned.
    pub fn unsigned(&self) -> AmazonS3Builder {
        let none = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        self.library
            .clone()
            .with_skip_signature(true)
            .with_credentials(Arc::new(StaticCredentialProvider::new(none)))
    }

    pub fn signer(&self, host: &Host) -> Result<Option<Signer>, String> {
        if self.is_on("AWS_SKIP_SIGNATURE") {
            return Ok(None);
        }
        let (clock, region) = (BucketClock::new(host), self.region().to_owned());
        Ok(Some(Signer {
            keys: Keys::new(host, &clock, self.issuer()?),
            clock,
            region,
            signs_bodies: self.signs_bodies(),
        }))
    }

    /// As in AWS's own tools, the variables come before the profile, and that before a container's role or the machine's.
    fn issuer(&self) -> Result<Issuer, String> {
        let has = |name| self.variables.contains_key(name);
        let library = || Issuer::Library { settings: Box::new(self.library.clone()), provider: None };
        match (self.get(&["AWS_ACCESS_KEY_ID"]), self.get(&["AWS_SECRET_ACCESS_KEY"])) {
            (Some(id), Some(secret)) => {
                let token = self.get(&["AWS_SESSION_TOKEN", "AWS_TOKEN"]).map(str::to_owned);
                return Ok(Issuer::Fixed(aws_credential_types::Credentials::from_keys(id, secret, token)));
            }
            (None, None) => {}
            _ => return Err("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither".into()),
        }
        if has("AWS_WEB_IDENTITY_TOKEN_FILE") {
            return if has("AWS_ROLE_ARN") {
                Ok(library())
            } else {
                Err("AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN".into())
            };
        }
        if let Some(name) = self.get(&["AWS_PROFILE"]) {
            // An issuer may be served otherwise than the bucket is.
            let http = self
                .http
                .clone()
                .with_allow_http(true)
                .with_config(ClientConfigKey::NoSystemCertificates, "false");
            let (profile, region) = (Profile::new(name, &self.variables), self.region().to_owned());
            return Ok(Issuer::Profile { profile, region, http: Box::new(http) });
        }
        if has("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") {
            Ok(library())
        } else if has("AWS_CONTAINER_CREDENTIALS_FULL_URI") && !has("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")
        {
            Err("AWS_CONTAINER_CREDENTIALS_FULL_URI needs AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE".into())
        } else if self.is_on("AWS_EC2_METADATA_DISABLED") && !has("AWS_CONTAINER_CREDENTIALS_FULL_URI") {
            Err("there are no credentials in the AWS_* variables or a profile, and AWS_EC2_METADATA_DISABLED is set".into())
        } else {
            Ok(library())
        }
    }
}

/// As the library reads a boolean.
pub fn is_true(value: &str) -> bool {
    ["true", "1", "on", "yes", "y"].contains(&&*value.to_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(variables: &str) -> Result<Settings, String> {
        let variables = variables.split(' ').filter_map(|it| it.split_once('='));
        Settings::new(
            &Host::real(),
            "ledger",
            variables.map(|(name, it)| (format!("AWS_{name}"), it.into())).collect(),
        )
    }

    #[tokio::test]
    async fn an_endpoint_leads_to_the_bucket_that_is_named() {
        let hosted = "VIRTUAL_HOSTED_STYLE_REQUEST=true ENDPOINT_URL";
        for (given, expected) in [
            ("ENDPOINT_URL=http://a/ ENDPOINT_URL_S3=http://b/".into(), Some("http://b/ledger/")),
            ("ENDPOINT_URL=HTTP://MinIO.corp/Path".into(), Some("http://minio.corp/Path/ledger/")),
            (format!("{hosted}=https://ledger.example"), Some("https://ledger.example/")),
            (format!("{hosted}=https://vault.ledger.example"), None),
            ("USE_FIPS_ENDPOINT=true REGION=r".into(), Some("https://ledger.s3-fips.r.amazonaws.com/")),
        ] {
            assert_eq!(settings(&given).unwrap().bucket_url().ok().as_deref(), expected, "{given}");
        }
    }

    #[tokio::test]
    async fn half_an_identity_is_not_passed_over_for_the_machines() {
        for given in [
            "ACCESS_KEY_ID=k",
            "WEB_IDENTITY_TOKEN_FILE=f",
            "CONTAINER_CREDENTIALS_FULL_URI=u",
            "EC2_METADATA_DISABLED=true",
        ] {
            let refusal = settings(given).unwrap().issuer().err().expect(given);
            assert!(refusal.contains(given.split('=').next().unwrap()), "{refusal}");
        }
    }
}
