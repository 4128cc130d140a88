//! Time zones, from the database bundled with the binary so that all nodes agree.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, fail};

/// Cheap to clone. The default is UTC.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Zone(Option<Arc<(String, jiff::tz::TimeZone)>>);

impl Zone {
    pub const UTC: Self = Self(None);

    /// Reads the `TimeZone` setting.
    pub fn named(name: &str) -> Result<Self> {
        if name.is_empty() || name.eq_ignore_ascii_case("utc") {
            return Ok(Self::UTC);
        }
        match jiff::tz::TimeZone::get(name) {
            Ok(rules) => Ok(Self(Some(Arc::new((rules.iana_name().unwrap_or(name).into(), rules))))),
            Err(_) => fail!(INVALID_PARAMETER, "invalid value for parameter \"TimeZone\": \"{name}\""),
        }
    }

    /// As `SHOW TimeZone` gives it.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.0)
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        zone.0.map(|zone| zone.0.clone()).unwrap_or_default()
    }
}

impl TryFrom<String> for Zone {
    type Error = SqlError;

    fn try_from(name: String) -> Result<Self> {
        Self::named(&name)
    }
}
