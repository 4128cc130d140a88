//! The bucket under a local cluster.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use super::{Launch, Options, Port, Process, cores, process::Family, words};
use crate::bucket::{self, Capacity, Latency};

const NAME: &str = "bucketbound";
const PREFIX: &str = "local";
/// versitygw checks signatures, so all its clients share one key.
const VERSITYGW_CLIENT: &str = "bucketbound";

#[derive(Clone, Debug)]
pub enum Storage {
    /// Our own server, which alone has totals and faults.
    Local { latency: Latency, capacity: Capacity },
    /// Someone else's S3 server, started from its executable.
    Versitygw { binary: PathBuf },
    /// `s3://NAME/PREFIX`, and the `AWS_*` variables that reach it.
    External { url: String, variables: BTreeMap<String, String> },
}

/// A [`Storage`] that is ready for requests.
pub(super) struct OpenStorage {
    kind: Storage,
    dir: PathBuf,
    pub server: Option<(Process, Port)>,
}

impl OpenStorage {
    pub async fn open(options: &Options, family: Arc<Family>) -> anyhow::Result<Self> {
        let kind = options.storage.clone();
        let (port, dir) = (Port::any()?, std::path::absolute(options.dir.join("bucket"))?);
        let address = port.address();
        let (argv, env) = match &kind {
            Storage::External { .. } => return Ok(Self { kind, dir, server: None }),
            Storage::Local { latency, capacity } => {
                let (binary, dir, threads) = (options.binary.display(), dir.display(), (cores() / 4).max(2));
                let argv = words(&[&binary, &"bucket", &"--listen", &address, &"--dir", &dir]);
                let pace = words(&[&"--latency", latency, &"--threads", &threads]);
                ([argv, pace, capacity.flags()].concat(), BTreeMap::new())
            }
            Storage::Versitygw { binary } => {
                std::fs::create_dir_all(dir.join(NAME))?;
                let ours = BTreeMap::from(bucket::variables("", VERSITYGW_CLIENT));
                let env =
                    [("ROOT_ACCESS_KEY", "AWS_ACCESS_KEY_ID"), ("ROOT_SECRET_KEY", "AWS_SECRET_ACCESS_KEY")];
                let argv =
                    words(&[&binary.display(), &"--port", &address, &"--quiet", &"posix", &dir.display()]);
                (argv, env.map(|(theirs, name)| (theirs.to_owned(), ours[name].clone())).into())
            }
        };
        let process = Process::spawn(
            family,
            Launch { argv, env, log: options.dir.join("bucket.log"), address, yields: false },
        )?;
        process.ready().await?;
        Ok(Self { kind, dir, server: Some((process, port)) })
    }

    pub fn is_local(&self) -> bool {
        matches!(self.kind, Storage::Local { .. })
    }

    /// `s3://NAME/PREFIX`.
    pub fn location(&self) -> String {
        match &self.kind {
            Storage::External { url, .. } => url.clone(),
            _ => format!("s3://{NAME}/{PREFIX}"),
        }
    }

    /// The HTTP address of the server that we started, or else the location.
    pub fn url(&self) -> String {
        self.server.as_ref().map_or_else(|| self.location(), |(_, port)| format!("http://{}", port.address()))
    }

    pub fn variables(&self, client: &str) -> BTreeMap<String, String> {
        match &self.kind {
            Storage::Local { capacity, .. } if capacity.secure_bucket => {
                bucket::secure_variables(&self.url(), client, &self.dir)
            }
            Storage::Local { .. } => bucket::variables(&self.url(), client).into(),
            Storage::Versitygw { .. } => bucket::variables(&self.url(), VERSITYGW_CLIENT).into(),
            Storage::External { variables, .. } => variables.clone(),
        }
    }
}
