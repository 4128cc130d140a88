//! Quantities as people write them on a command line, for clap's `value_parser`.

use std::time::Duration;

/// Bytes, from `10GiB`, `512MB` or `4096`.
pub fn size(text: &str) -> Result<u64, String> {
    let size = text.parse::<bytesize::ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| "expected a size, such as 10GiB or 512MB".to_owned())
}

/// Bytes a second, from `80MB` or `80MB/s`.
pub fn bandwidth(text: &str) -> Result<u64, String> {
    size(text.strip_suffix("/s").unwrap_or(text))
}

/// From `250ms`, `30s` or `1h30m`. A bare number is seconds.
pub fn duration(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds
        .or_else(|| humantime::parse_duration(text).ok())
        .ok_or_else(|| "expected a duration, such as 250ms, 30s or 5m".to_owned())
}
