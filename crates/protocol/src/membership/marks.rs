//! Reading a listing of `nodes/`.

use std::collections::BTreeMap;

use bucket::Listed;

use super::{heartbeat::Beat, roster::Location};
use crate::{keys, names::IncarnationId};

/// A late write under this key cannot undo an enlisting, since the usual key sorts first.
pub const STANDBY: &str = "-standby";

/// What a listing shows of one node.
#[derive(Default)]
pub struct Marks {
    /// The node's location and its heartbeat.
    pub beat: Option<(Location, Beat)>,
    pub heartbeat_key: Option<String>,
    /// When the heartbeat was stored, by the bucket's clock.
    pub date: Option<i64>,
    pub is_on_standby: bool,
    pub gone: bool,
}

pub fn read(listed: Vec<Listed>) -> BTreeMap<IncarnationId, Marks> {
    let mut seen: BTreeMap<IncarnationId, Marks> = BTreeMap::new();
    for Listed { key, size, modified, .. } in listed {
        let Some((of, location)) = keys::parse_mark(&key) else { continue };
        let marks = seen.entry(of).or_default();
        match location {
            // Any later one is from its standby, or is somebody's copy with more at the end of its name.
            Some(_) if marks.beat.is_some() => {}
            Some((node, name)) => {
                let address = name.strip_suffix(STANDBY).unwrap_or(&name).into();
                marks.beat = Some((Location { node, address }, Beat::of_size(size)));
                (marks.date, marks.is_on_standby) = (modified, name.ends_with(STANDBY));
                marks.heartbeat_key = Some(key);
            }
            None => marks.gone = true,
        }
    }
    // A delayed PUT can recreate a mark after its node was removed. We treat a node without a heartbeat as
    // gone, so that it is removed again.
    seen.values_mut().for_each(|marks| marks.gone |= marks.beat.is_none());
    seen
}
