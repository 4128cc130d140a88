//! How much the local bucket can carry, for all its clients together.

use serde::{Deserialize, Serialize};

use crate::units;

/// Too wide to matter. But a bucket that starts with a link gives its sockets a link's small buffers.
pub const WIDE_LINK: u64 = 10_000_000_000;

/// Whether the keys in a top folder are behind [`Capacity::slow_sixth`].
pub fn is_in_slow_sixth(folder: &str) -> bool {
    u8::from_str_radix(folder, 16).is_ok_and(|hash| hash % 6 == 0)
}

/// A limit that is absent or zero is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(skip)]
pub struct Capacity {
    /// Bytes a second that the local bucket's link carries each way, such as 80MB. Its connections
    /// share them evenly. 0 for no limit
    #[arg(long, global = true, env = "BUCKETBOUND_BANDWIDTH", value_parser = units::bandwidth, value_name = "BYTES")]
    pub bandwidth: Option<u64>,
    /// Requests a second that the local bucket serves. The rest get 503 SlowDown
    #[arg(long, global = true, env = "BUCKETBOUND_REQUEST_LIMIT", value_name = "PER_SECOND")]
    pub request_limit: Option<u64>,
    /// Connections that the local bucket keeps open. Any more are closed without an answer
    #[arg(long, global = true, env = "BUCKETBOUND_CONNECTION_LIMIT", value_name = "COUNT")]
    pub connection_limit: Option<u64>,
    /// Bytes a second, each way, for the keys under one in six of the hashed prefixes, as if one of six servers were slow
    #[arg(long, global = true, env = "BUCKETBOUND_SLOW_SIXTH", value_parser = units::bandwidth, value_name = "BYTES")]
    pub slow_sixth: Option<u64>,
    /// Keep a marker for each deleted key, as a bucket with versioning does. A listing takes so many
    /// microseconds for each that it steps over [default: 50, as on MinIO]
    #[arg(long, global = true, env = "BUCKETBOUND_VERSIONING", value_name = "MICROS")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "50")]
    pub versioning: Option<u64>,
    /// Hold all prefixes together to 3,500 writes and 5,500 reads a second, as a new S3 bucket does,
    /// or to this percentage of that
    #[arg(long, global = true, env = "BUCKETBOUND_ONE_PARTITION", value_name = "PERCENT")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "100")]
    pub one_partition: Option<u64>,
    /// Writes a second to any one key. The rest get 429. Google Cloud Storage and R2 allow 1
    #[arg(long, global = true, env = "BUCKETBOUND_WRITES_PER_KEY", value_name = "PER_SECOND")]
    pub writes_per_key: Option<u64>,
    /// Close a connection after so many requests. S3 serves about 100
    #[arg(long, global = true, env = "BUCKETBOUND_REQUESTS_PER_CONNECTION", value_name = "COUNT")]
    pub requests_per_connection: Option<u64>,
    /// The percentage of connections that lead to a slow server, which adds a second to each of their requests
    #[arg(long, global = true, env = "BUCKETBOUND_SLOW_CONNECTIONS", value_name = "PERCENT")]
    pub slow_connections: Option<u64>,
    /// Serve S3's paths only over TLS, and check each request's signature and date. The certificate is certificate.pem in
    /// the bucket's folder, and every key's secret is not-a-secret. It cannot be changed while the bucket runs
    #[arg(long, global = true, env = "BUCKETBOUND_SECURE_BUCKET")]
    pub secure_bucket: bool,
}

impl Capacity {
    /// The default, for constants.
    pub const ABSENT: Self = Self {
        bandwidth: None,
        request_limit: None,
        connection_limit: None,
        slow_sixth: None,
        versioning: None,
        one_partition: None,
        writes_per_key: None,
        requests_per_connection: None,
        slow_connections: None,
        secure_bucket: false,
    };

    /// These limits, and `other`'s in place of any that are absent.
    pub fn or(self, other: Self) -> Self {
        Self {
            bandwidth: self.bandwidth.or(other.bandwidth),
            request_limit: self.request_limit.or(other.request_limit),
            connection_limit: self.connection_limit.or(other.connection_limit),
            slow_sixth: self.slow_sixth.or(other.slow_sixth),
            versioning: self.versioning.or(other.versioning),
            one_partition: self.one_partition.or(other.one_partition),
            writes_per_key: self.writes_per_key.or(other.writes_per_key),
            requests_per_connection: self.requests_per_connection.or(other.requests_per_connection),
            slow_connections: self.slow_connections.or(other.slow_connections),
            secure_bucket: self.secure_bucket || other.secure_bucket,
        }
    }

    /// The flags that give `bucketbound bucket` these limits.
    pub fn flags(self) -> Vec<String> {
        let flags = [
            ("bandwidth", self.bandwidth),
            ("request-limit", self.request_limit),
            ("connection-limit", self.connection_limit),
            ("slow-sixth", self.slow_sixth),
            ("versioning", self.versioning),
            ("one-partition", self.one_partition),
            ("writes-per-key", self.writes_per_key),
            ("requests-per-connection", self.requests_per_connection),
            ("slow-connections", self.slow_connections),
        ];
        let limits = flags.into_iter().filter_map(|(name, limit)| Some(format!("--{name}={}", limit?)));
        limits.chain(self.secure_bucket.then(|| "--secure-bucket".into())).collect()
    }
}
