//! The thresholds of the page store. Sizes are in pages unless they say otherwise.

/// Nodes with different tunings read each other's snapshots.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Compressed bytes of the pages that every transaction starts from, which ride in the manifest.
    /// Larger databases get more.
    pub warm_bytes: usize,
    /// Changed pages ride there too, from one snapshot to the next, until they add more compressed bytes
    /// than this. Until then a snapshot is one PUT.
    pub inline_bytes: usize,
    /// A page object is closed at about this many compressed bytes.
    pub object_bytes: usize,
    /// A larger upload is never put in a [pack](crate::Pack). It would outlast that, and be sent twice.
    pub packed_bytes: usize,
    /// A frame is closed at this many pages, if it is not full first.
    pub frame_pages: usize,
    /// Small objects are merged when there are more than this.
    pub small_objects: usize,
    /// How many more are left unmerged, if each is worth a request of its own.
    pub fair_objects: usize,
    /// A delta of this many bytes goes round the log. That costs it a PUT and a round trip more.
    pub staged_bytes: usize,
    /// How many small objects of such transactions are left unmerged, at 30 bytes of manifest each.
    pub staged_objects: usize,
    /// The page range that one section of the index covers.
    pub section_pages: u32,
    /// Index entries that the manifest holds before some move to their sections. Large databases
    /// get more, or they would rewrite a whole section for a handful.
    pub recent_extents: usize,
    /// A database larger than this spreads its objects over several key prefixes.
    pub wide_pages: u32,
    /// The most that one miss reads ahead.
    pub read_ahead_pages: usize,
    /// The aligned range around a miss that is fetched for a transaction that keeps missing.
    pub neighbourhood_pages: u32,
    /// Whether a page may [shrink](crate::Shrunk) though the disk lacks its old content. The next snapshot then pays a GET for it,
    /// so this is only for tests, which have no disk. See `journal/dirty-pages-shrink.md`.
    pub shrinks_any_page: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            warm_bytes: 12 << 10,
            inline_bytes: 16 << 10,
            object_bytes: 8 << 20,
            packed_bytes: 256 << 10,
            frame_pages: 1024,
            small_objects: 8,
            fair_objects: 256,
            staged_bytes: 64 << 10,
            staged_objects: 4096,
            section_pages: 8 << 10,
            recent_extents: 2048,
            wide_pages: 16 << 10,
            read_ahead_pages: 8192,
            neighbourhood_pages: 1024,
            shrinks_any_page: false,
        }
    }
}

impl Tuning {
    /// Makes a database of a dozen pages behave like a large one, for tests and simulations.
    pub fn tiny() -> Self {
        Self {
            warm_bytes: 600,
            inline_bytes: 300,
            object_bytes: 2 << 10,
            packed_bytes: 20 << 10,
            frame_pages: 2,
            small_objects: 2,
            fair_objects: 0,
            staged_bytes: 512,
            staged_objects: 2,
            section_pages: 4,
            recent_extents: 3,
            wide_pages: 8,
            read_ahead_pages: 8,
            neighbourhood_pages: 4,
            shrinks_any_page: true,
        }
    }
}
