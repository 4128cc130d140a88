//! Where everything is in the bucket. Numbers are padded so that keys sort in numeric order.
//!
//! A listing may also show keys that someone else has put there. So a key is ours only if it is exactly the one that
//! we would have made of its parts, and any other is neither read nor deleted.
//!
//! ```text
//! cluster/format, cluster/key           written by the first node
//! cluster/identity                      what backups know the cluster by
//! cluster/peers/<key>-<address>         from format 14, each node's own key
//! cluster/retention/<number>            how much of the past is kept; newest first
//! cluster/revocation/<generation>       the roles had lost some right by this generation; only the last is kept
//! cluster/standbys/<place>              from format 14; the promotion of the standby there retires this cluster
//! cluster/standbys/.<id>                from format 15, the same for one that has a pairing, with how far it has been shipped to
//! cluster/successor-id                  from format 15, in a standby: what its primary knows it by as its successor; it has a copy
//! cluster/primary, cluster/succession   from format 15, in a standby: where its primary is, and whether that has been fenced
//! cluster/lacks/<shard>/<moment>-<kind>   from format 15, in a standby: it lacks that database's changes
//! cluster/backup..., <hash>/backup/...   only in a bucket that backups have gone to
//! audit/<time>-<random>                 lines of the audit log that standard error did not take; only operators read them
//! nodes/<incarnation>-at-<node>-<address>   heartbeat; also -gone
//! nodes/-time-<moment>                  the latest moment that a client has been told
//! nodes/map-<number>                    which nodes should own databases; from format 14; only the last is kept
//! nodes/upgrade-<format>                the bar: no build may run that cannot read this format
//! nodes/retired-<moment>                a standby has taken over, so no node that joins may write; -sealed once no other can
//! nodes/retired-for                     from format 15, the one standby that may do so; it has a copy, .copy
//! nodes/retired-for.turn-<number>       from format 15, a standby is about to be promoted, so others wait a little
//! cluster/groups                        every database is in a directory
//! <group's first digits>/lease/<group>/<epoch>-<revision>.main   directories, newest first; each has a copy, !witness
//! <hash>/db/..., <hash>/witness/...     the leases that each shard had in formats 9 to 11
//! <hash>/history/<hash>/db/<shard>/image/...   snapshots, newest first (written by the page store)
//! <hash>/pages/<hash>/db/<shard>/...    the pages of snapshots (the page store again)
//! <hash>/pack/<group>/...               both of those, of several snapshots together, while they are young
//! <hash>/log/<incarnation>/<position>   batches and seals; from format 13 each has a copy, .copy
//! <hash>/fence/<incarnation>/<copy>     from format 14, its log is sealed and it may confirm no read; stored three times
//! <hash>/truncation/<incarnation>/<number>   truncation points; from format 13 each has a copy, .copy
//! <hash>/roll/<incarnation>/<number>    what several points have in common; each is stored twice
//! <hash>/milestone/<incarnation>/<position>   roughly where a log begins, should its point be lost
//! <hash>/milestone/<incarnation>/<position>.copy   the first position whose batch has a copy
//! <hash>/segment/<incarnation>/<id>     compacted stretches of log; from format 13 most have a spare, .copy
//! <hash>/decision/<incarnation>/<term>/<position>   decisions and seals
//! <hash>/decision/<incarnation>/<term>/final   a copy of a sealed term's last decision
//! <hash>/signpost/<folder>              roughly where a numbered folder now begins
//! <hash>/probe/...                      for a moment, while a node tests the bucket
//! ```

use std::fmt::{self, Write};

use bucket::spread;

use crate::names::{Epoch, GroupId, IncarnationId, NodeId, Position, ShardId, Term, Timestamp};

pub const NODES: &str = "nodes/";
/// Time marks sort before the heartbeats, so that a listing can begin past those that were deleted.
const TIME_MARK: &str = "nodes/-time-";
pub const PAST_TIME_MARKS: Option<&str> = Some("nodes/0");
const MAP: &str = "nodes/map-";
const TIME_MARK_OF_FORMAT_11: &str = "nodes/time-";
/// What the signpost of the time marks is named after.
pub(crate) const TIME: &str = "cluster/time/";
pub(crate) const GROUPS_FOUNDED: &str = "cluster/groups";
pub(crate) const RETENTION: &str = "cluster/retention/";
/// No escaped name has this in it.
const WITNESS: &str = "!witness";
const COPY: &str = ".copy";
const LAST_EPOCH: u64 = 9_999_999_999;
/// A takeover reads one chunk per shard from each segment. Object stores limit the request rate per prefix,
/// so a log's segments are spread over this many.
pub(crate) const SEGMENT_PREFIXES: u64 = 4;

fn folder(kind: &str, owner: IncarnationId, variant: u64) -> String {
    format!("{}/{kind}/{owner}/", spread(format!("{kind}{owner}{variant}")))
}

fn numbered(folder: String, number: u64) -> String {
    format!("{folder}{number:012}")
}

/// The number of a key in a `folder` of numbered objects.
pub(crate) fn number_in(folder: &str, key: &str) -> Option<u64> {
    let number = key.strip_prefix(folder)?.parse().ok()?;
    (numbered(folder.to_owned(), number) == key).then_some(number)
}

/// The key after which a listing begins, if it is to show a `folder` from this number on.
pub(crate) fn before(folder: &str, number: u64) -> Option<String> {
    Some(numbered(folder.to_owned(), number.checked_sub(1)?))
}

pub fn signpost(folder: &str) -> String {
    let (hash, name) = folder.trim_end_matches('/').split_once('/').expect("every folder is under a hash");
    format!("{hash}/signpost/{}", name.replace('/', "-"))
}

pub(crate) fn is_signpost(key: &str) -> bool {
    let first = numbered(key.replacen("/signpost/", "/", 1).replace('-', "/") + "/", 0);
    let is_ours = parse(&first).is_some() || parse_decision(&first).is_some();
    key == signpost(TIME)
        || is_ours && first.rsplit_once('/').is_some_and(|(folder, _)| signpost(folder) == key)
}

/// Splits the key of a log position, a truncation point, a milestone, a roll, a fence or a segment into its kind, owner and number.
pub(crate) fn parse(key: &str) -> Option<(&str, IncarnationId, u64)> {
    let [_, kind, owner, name] = key.split('/').collect::<Vec<_>>()[..] else { return None };
    let owner = IncarnationId::parse(owner)?;
    let number = match kind {
        "roll" => number_in(&folder(kind, owner, 0), key),
        "fence" => number_in(&fences(owner), key),
        "log" | "milestone" | "truncation" => number_in(&folder(kind, owner, 0), original(key)),
        _ => u64::from_str_radix(original(name), 16)
            .ok()
            .filter(|&id| key == segment(owner, id) || key == spare_segment(owner, id)),
    };
    Some((kind, owner, number?))
}

/// Whether this is a lease or a part of a log. A bucket that nodes have served keeps many of those for ever, and no backup has any.
pub fn shows_service(key: &str) -> bool {
    parse(key).is_some() || DirectoryKey::parse(key).is_some() || former_lease_epoch(key).is_some()
}

pub(crate) fn rolls(writer: IncarnationId) -> String {
    folder("roll", writer, 0)
}

/// Both copies.
pub(crate) fn roll(writer: IncarnationId, number: u64) -> [String; 2] {
    [0, 1].map(|copy| numbered(rolls(writer), number << 1 | copy))
}

pub(crate) fn mark(node: IncarnationId, kind: &str) -> String {
    format!("{NODES}{node}-{kind}")
}

pub fn heartbeat(of: IncarnationId, node: NodeId, address: &str) -> String {
    mark(of, &format!("at-{node}-{}", escape(address)))
}

/// Whose mark this is, with the node and its address if it is a heartbeat. The other mark says that it is gone.
pub fn parse_mark(key: &str) -> Option<(IncarnationId, Option<(NodeId, String)>)> {
    let (of, kind) = key.strip_prefix(NODES)?.split_once('-')?;
    let of = IncarnationId::parse(of)?;
    if key == mark(of, "gone") {
        return Some((of, None));
    }
    let (node, address) = kind.strip_prefix("at-")?.split_once('-')?;
    let (node, address) = (NodeId::parse(node)?, unescape(address)?);
    (key == heartbeat(of, node, &address)).then_some((of, Some((node, address))))
}

pub fn map(number: u64) -> String {
    numbered(MAP.to_owned(), number)
}

pub fn map_number(key: &str) -> Option<u64> {
    number_in(MAP, key)
}

pub(crate) fn bar(format: u8) -> String {
    format!("{NODES}upgrade-{format}")
}

pub(crate) fn parse_bar(key: &str) -> Option<u8> {
    key.strip_prefix(NODES)?.strip_prefix("upgrade-")?.parse().ok().filter(|&format| bar(format) == key)
}

pub const RETIRED: &str = "nodes/retired-";

pub(crate) fn retired(shipped: Timestamp, is_sealed: bool) -> String {
    format!("{RETIRED}{:020}{}", shipped.0, if is_sealed { "-sealed" } else { "" })
}

pub(crate) fn parse_retired(key: &str) -> Option<(Timestamp, bool)> {
    let shipped = Timestamp(key.strip_prefix(RETIRED)?.get(..20)?.parse().ok()?);
    [false, true].into_iter().find(|&is_sealed| retired(shipped, is_sealed) == key).map(|it| (shipped, it))
}

/// It begins as the bars do, so that whoever deletes those to undo a fence deletes this too.
pub const SUCCESSOR: &str = "nodes/retired-for";
pub const TURNS: &str = "nodes/retired-for.turn-";
pub const SUCCESSOR_ID: &str = "cluster/successor-id";
pub const PRIMARY: &str = "cluster/primary";
pub const SUCCESSION: &str = "cluster/succession";
pub const LACKS: &str = "cluster/lacks/";
pub const STANDBYS: &str = "cluster/standbys/";

pub fn standby(place: &str) -> String {
    format!("{STANDBYS}{}", escape(place))
}

pub fn parse_standby(key: &str) -> Option<String> {
    unescape(key.strip_prefix(STANDBYS)?).filter(|place| standby(place) == key)
}

/// No escaped place begins with a dot.
pub(crate) fn paired(id: u64) -> String {
    format!("{STANDBYS}.{id:016x}")
}

pub(crate) fn parse_paired(key: &str) -> Option<u64> {
    u64::from_str_radix(key.strip_prefix(STANDBYS)?.get(1..)?, 16).ok().filter(|&id| paired(id) == key)
}

pub(crate) fn turn(number: u32) -> String {
    format!("{TURNS}{number:08x}")
}

pub(crate) fn parse_turn(key: &str) -> Option<u32> {
    u32::from_str_radix(key.strip_prefix(TURNS)?, 16).ok().filter(|&it| turn(it) == key && it < u32::MAX)
}

pub(crate) fn time_mark(moment: Timestamp) -> String {
    format!("{TIME_MARK}{:020}", moment.0)
}

pub(crate) fn parse_time_mark(key: &str) -> Option<Timestamp> {
    let digits = key.strip_prefix(TIME_MARK).or(key.strip_prefix(TIME_MARK_OF_FORMAT_11))?;
    Some(Timestamp(digits.parse().ok()?)).filter(|&moment| time_mark(moment)[TIME_MARK.len()..] == *digits)
}

pub(crate) fn retention(number: u64) -> String {
    format!("{RETENTION}{:020}", u64::MAX - number)
}

pub(crate) fn retention_number(key: &str) -> Option<u64> {
    let number = u64::MAX - key.strip_prefix(RETENTION)?.parse::<u64>().ok()?;
    (retention(number) == key).then_some(number)
}

/// The page store's keys have a hash and a kind, and then the shard's own prefix.
pub fn uploader_of(key: &str) -> Option<ShardId> {
    shard_of(key.splitn(3, '/').nth(2)?)
}

pub const REVOCATIONS: &str = "cluster/revocation/";

pub fn revocation(generation: u64) -> String {
    format!("{REVOCATIONS}{generation:020}")
}

pub fn parse_revocation(key: &str) -> Option<u64> {
    key.strip_prefix(REVOCATIONS)?.parse().ok().filter(|&generation| revocation(generation) == key)
}

pub fn audit_lines(wall_micros: i64, random: u64) -> String {
    format!("audit/{wall_micros:016}-{random:016x}")
}

pub fn log(writer: IncarnationId) -> String {
    folder("log", writer, 0)
}

pub(crate) fn position(writer: IncarnationId, position: Position) -> String {
    numbered(log(writer), position.0)
}

/// The copy is listed right after the position itself.
pub(crate) fn position_and_copy(writer: IncarnationId, of: Position) -> [String; 2] {
    [position(writer, of), position(writer, of) + COPY]
}

/// It has the hash of the log, so that neither a read nor a takeover depends on one more of the bucket's servers.
fn fences(writer: IncarnationId) -> String {
    log(writer).replace("/log/", "/fence/")
}

pub(crate) fn fence(writer: IncarnationId) -> [String; 3] {
    [0, 1, 2].map(|copy| numbered(fences(writer), copy))
}

pub(crate) fn is_copy(key: &str) -> bool {
    key.ends_with(COPY)
}

/// The key of the object that this is a copy of, or else `key` itself.
pub fn original(key: &str) -> &str {
    key.strip_suffix(COPY).unwrap_or(key)
}

pub(crate) fn truncation_points(writer: IncarnationId) -> String {
    folder("truncation", writer, 0)
}

pub(crate) fn truncation_point(writer: IncarnationId, number: u64) -> String {
    numbered(truncation_points(writer), number)
}

/// It is listed right after the point itself.
pub(crate) fn copy_of_point(writer: IncarnationId, number: u64) -> String {
    truncation_point(writer, number) + COPY
}

pub(crate) fn milestones(writer: IncarnationId) -> String {
    folder("milestone", writer, 0)
}

pub(crate) fn milestone(writer: IncarnationId, position: Position) -> String {
    numbered(milestones(writer), position.0)
}

/// Says that no batch from this position on has counted without its copy.
pub(crate) fn copies_begin(writer: IncarnationId, position: Position) -> String {
    milestone(writer, position) + COPY
}

fn segments(writer: IncarnationId, variant: u64) -> String {
    folder("segment", writer, variant)
}

pub(crate) fn segment_folders(writer: IncarnationId) -> impl Iterator<Item = String> {
    (0..SEGMENT_PREFIXES).map(move |variant| segments(writer, variant))
}

pub(crate) fn segment(writer: IncarnationId, id: u64) -> String {
    format!("{}{id:016x}", segments(writer, id % SEGMENT_PREFIXES))
}

/// It is the next after the segment's own, and so probably on another of the bucket's servers.
pub(crate) fn prefix_of_spare(id: u64) -> u64 {
    id.wrapping_add(1) % SEGMENT_PREFIXES
}

pub(crate) fn spare_segment(writer: IncarnationId, id: u64) -> String {
    format!("{}{id:016x}{COPY}", segments(writer, prefix_of_spare(id)))
}

/// The folder that holds all of a sequencer's terms.
pub(crate) fn terms(sequencer: IncarnationId) -> String {
    folder("decision", sequencer, 0)
}

pub(crate) fn term(term: Term) -> String {
    numbered(terms(term.sequencer), term.number) + "/"
}

pub(crate) fn decision(of: Term, position: Position) -> String {
    numbered(term(of), position.0)
}

pub(crate) fn final_decision(of: Term) -> String {
    term(of) + "final"
}

fn term_of(key: &str) -> Option<Term> {
    let [_, _, sequencer, number, _] = key.split('/').collect::<Vec<_>>()[..] else { return None };
    Some(Term { sequencer: IncarnationId::parse(sequencer)?, number: number.parse().ok()? })
}

pub(crate) fn parse_final_decision(key: &str) -> Option<Term> {
    term_of(key).filter(|&of| final_decision(of) == key)
}

pub(crate) fn parse_decision(key: &str) -> Option<(Term, Position)> {
    let of = term_of(key)?;
    Some((of, Position(number_in(&term(of), key)?)))
}

/// The prefixes under which all directories lie.
pub fn group_folders() -> impl Iterator<Item = String> {
    (0..GroupId::COUNT >> 4).map(|first| format!("{first:02x}/lease/"))
}

pub const GROUPS_IN_A_FOLDER: usize = 1 << 4;

pub fn group(group: GroupId) -> String {
    format!("{:02x}/lease/{group}/", group.0 >> 4)
}

/// The newest sorts first, and a witness before the object that it is a copy of.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct DirectoryKey {
    pub group: GroupId,
    pub epoch: Epoch,
    /// The revision, or 0 for the lease, so that all who claim an epoch meet at one key.
    pub number: u32,
    pub is_witness: bool,
}

impl DirectoryKey {
    pub fn parse(key: &str) -> Option<Self> {
        let (group, name) = key.split_once("/lease/")?.1.split_once('/')?;
        let parsed = Self {
            group: GroupId(u16::from_str_radix(group, 16).ok().filter(|&it| it < GroupId::COUNT)?),
            epoch: Epoch(LAST_EPOCH.checked_sub(name.get(..10)?.parse().ok()?)?),
            number: u32::MAX - name.get(11..21)?.parse::<u32>().ok()?,
            is_witness: name.ends_with(WITNESS),
        };
        (parsed.to_string() == key).then_some(parsed)
    }
}

impl fmt::Display for DirectoryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, number) = (LAST_EPOCH.saturating_sub(self.epoch.0), u32::MAX - self.number);
        write!(
            f,
            "{}{epoch:010}-{number:010}{}",
            group(self.group),
            if self.is_witness { WITNESS } else { ".main" }
        )
    }
}

/// The folder of a shard's former leases. The page store names the shard's folders after it.
pub fn shard(shard: &ShardId) -> String {
    format!("{}/db/{}/", spread(shard.0.as_bytes()), escape(&shard.0))
}

pub fn snapshots(id: &ShardId) -> String {
    let prefix = shard(id);
    format!("{}/history/{prefix}image/", spread(&prefix))
}

pub(crate) fn former_lease_folders() -> impl Iterator<Item = String> {
    (0..=u8::MAX).map(|hash| format!("{hash:02x}/db/"))
}

/// The prefixes of the batches and the segments whose hash is that of one of [`group_folders`].
pub(crate) fn logs_beside(folder: &str) -> [String; 2] {
    ["/log/", "/segment/"].map(|kind| folder.replace("/lease/", kind))
}

/// The prefix of the pins that have the same hash as a folder of groups.
pub fn pins_beside(folder: &str) -> String {
    folder.replace("/lease/", "/pins/")
}

/// The shard that a key under its [folder](shard) belongs to.
pub fn shard_of(key: &str) -> Option<ShardId> {
    Some(ShardId(unescape(key.split('/').nth(2)?)?.into())).filter(|id| key.starts_with(&shard(id)))
}

pub(crate) fn former_lease(id: &ShardId, epoch: Epoch) -> String {
    format!("{}lease/{:010}", shard(id), LAST_EPOCH.saturating_sub(epoch.0))
}

pub(crate) fn former_lease_epoch(key: &str) -> Option<Epoch> {
    let epoch = Epoch(LAST_EPOCH.checked_sub(key.rsplit_once('/')?.1.parse().ok()?)?);
    (former_lease(&shard_of(key)?, epoch) == key).then_some(epoch)
}

pub(crate) fn former_witness(id: &ShardId, Epoch(epoch): Epoch) -> String {
    let folder = if epoch == 0 { "db" } else { "witness" };
    format!("{}/{folder}/{}{WITNESS}{epoch}", spread(id.0.as_bytes()), escape(&id.0))
}

/// The shard and the epoch whose witness this is. Format 9 had one for all epochs, which only the audit reads.
pub(crate) fn parse_former_witness(key: &str) -> Option<(ShardId, Option<Epoch>)> {
    let (name, epoch) = key.rsplit_once('/')?.1.split_once(WITNESS)?;
    let (id, epoch) = (ShardId(unescape(name)?.into()), epoch.parse().ok().map(Epoch));
    let expected = epoch
        .map_or_else(|| shard(&id).trim_end_matches('/').to_owned() + WITNESS, |it| former_witness(&id, it));
    (expected == key).then_some((id, epoch))
}

/// Encodes a name using only the characters that every object store treats alike.
pub(crate) fn escape(name: &str) -> String {
    let mut escaped = String::with_capacity(name.len());
    for (index, byte) in name.bytes().enumerate() {
        match byte {
            b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'_' | b'-' => escaped.push(byte as char),
            b'.' if index > 0 => escaped.push('.'),
            _ => write!(escaped, "!{byte:02x}").expect("strings grow"),
        }
    }
    escaped
}

pub(crate) fn unescape(escaped: &str) -> Option<String> {
    let mut pieces = escaped.split('!');
    let mut name = pieces.next()?.as_bytes().to_vec();
    for piece in pieces {
        name.push(u8::from_str_radix(piece.get(..2)?, 16).ok()?);
        name.extend_from_slice(&piece.as_bytes()[2..]);
    }
    String::from_utf8(name).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_stays_inside_its_own_prefix() {
        for name in ["m00017", "a/lease/1", "..", "100%!", "Ünï code"] {
            let id = ShardId(name.into());
            let key = former_lease(&id, Epoch(7));
            assert_eq!(key.split('/').count(), 5, "{key}");
            assert_eq!((shard_of(&key), former_lease_epoch(&key)), (Some(id), Some(Epoch(7))));
        }
    }

    #[test]
    fn the_newest_lease_sorts_first() {
        let key = |epoch, number, is_witness| DirectoryKey {
            group: GroupId(0xabc),
            epoch: Epoch(epoch),
            number,
            is_witness,
        };
        let keys = [key(10, 0, true), key(10, 0, false), key(9, 10, false), key(9, 9, true), key(9, 0, true)];
        assert!(keys.map(|it| it.to_string()).is_sorted());
        assert!(keys.iter().all(|&it| DirectoryKey::parse(&it.to_string()) == Some(it)));
    }
}
