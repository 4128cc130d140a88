//! Building a b-tree that is larger than memory, such as an index of a large table.
//!
//! A new tree's pages were free, or lay beyond the end of the file, so nothing in the committed database leads
//! to them. They can therefore be committed as the run goes, each batch as a version that differs from the last
//! only in bytes that nobody reads. From there they leave memory as any change does, by a snapshot. Only the
//! run's own commit makes them reachable. If it never comes, the next write cuts the file back to its length.

use std::{cell::RefCell, io, sync::Arc};

use bytes::Bytes;

use crate::{
    Image, Miss, PageStore, ReadFailure, btree,
    dirty::Content,
    fetch::Held,
    image::Version,
    page::{PAGE_SIZE, PageNumber},
    purge::read_trunk,
    snapshot::Cursor,
};

thread_local!(static SPILL: RefCell<Option<Spill>> = const { RefCell::new(None) });

/// Where a run puts what does not fit in memory. Nobody else may write the database meanwhile.
pub struct Spill {
    committed: Image,
    commit: Box<dyn FnMut(Image, Bytes) -> Option<Image> + Send + Sync>,
    pub(super) batch_pages: usize,
    free: FreeLeaves,
    /// Unless it has a folder, sorts stay in memory.
    pub(super) store: Arc<PageStore>,
    /// How much more its sorts may write there.
    disk_bytes: u64,
    /// How much more its spools may, and by what multiple of each commit that grows. `None` if they count as sorts.
    spool_bytes: Option<(u64, u64)>,
    pub(super) disk_error: Option<io::Error>,
}

/// The part of the committed free list that has been read. Its trunks are in use, but its leaves are not.
struct FreeLeaves {
    bits: Vec<u64>,
    /// How many more pages the run has written than we know to be free.
    shortfall: isize,
    next_trunk: PageNumber,
}

impl PageStore {
    /// What the sorts of queries that are waiting for their clients may keep on disk together: as much as the cache does.
    pub fn room_for_waiting_sorts(&self) -> u64 {
        self.disk_capacity().unwrap_or(0)
    }

    /// For a run on `image`. `commit` is given a descendant and its delta, blocks until that is the shard's tip, and returns
    /// it as the shard has it. With `None` it fails the run.
    pub fn spill(
        self: &Arc<Self>,
        image: &Image,
        disk_bytes: u64,
        commit: impl FnMut(Image, Bytes) -> Option<Image> + Send + Sync + 'static,
    ) -> Box<Spill> {
        let bits = vec![0; image.0.length() as usize / 64 + 1];
        Box::new(Spill {
            committed: image.clone(),
            commit: Box::new(commit),
            batch_pages: self.tuning.object_bytes.div_ceil(PAGE_SIZE),
            free: FreeLeaves { bits, shortfall: 0, next_trunk: btree::first_free_trunk(&image.0.header) },
            store: self.clone(),
            disk_bytes,
            spool_bytes: None,
            disk_error: None,
        })
    }
}

impl Spill {
    /// Gives its [spools](crate::Spool) a limit of their own: so many `times` these `bytes` and all that it commits.
    pub fn count_spools_apart(&mut self, times: u64, bytes: u64) {
        self.spool_bytes = Some((times * bytes, times));
    }

    pub(super) fn room(&mut self, is_for_spool: bool) -> &mut u64 {
        self.spool_bytes.as_mut().filter(|_| is_for_spool).map_or(&mut self.disk_bytes, |(left, _)| left)
    }

    /// Does `work` on this thread. Also returns the last image committed, from which the run's result descends.
    pub fn during<T>(self, work: impl FnOnce() -> T) -> io::Result<(T, Image)> {
        SPILL.set(Some(self));
        let done = work();
        let spill = SPILL.take().expect("it was just set");
        spill.disk_error.map_or(Ok((done, spill.committed)), Err)
    }

    /// How much more this thread's sorts may write to disk.
    pub fn disk_bytes_left() -> Option<u64> {
        Self::with(|spill| spill.disk_bytes)
    }

    /// This thread's, if it has one.
    pub(super) fn with<T>(work: impl FnOnce(&mut Spill) -> T) -> Option<T> {
        SPILL.with_borrow_mut(|spill| spill.as_mut().map(work))
    }

    pub(super) fn is_for(&self, image: &Image) -> bool {
        assert!(image.0.generation >= self.committed.0.generation, "a run that has spilled cannot go back");
        self.committed.0.generation == image.0.generation
    }

    /// Commits those of a draft's pages that the database does not use. Returns the same draft as a descendant of
    /// that commit, with how many pages it still differs by, or `None` if the commit was refused.
    pub(super) fn relieve(&mut self, draft: &Version) -> Result<Option<(Version, usize)>, ReadFailure> {
        let written = draft.changed_since(self.committed.0.generation);
        self.read_free_list(written.len())?;
        let length = self.committed.0.length();
        let is_unused = |&(number, _): &(PageNumber, _)| {
            number > length || self.free.bits[number as usize / 64] >> (number % 64) & 1 == 1
        };
        let (unused, kept): (Vec<_>, Vec<_>) = written.into_iter().partition(is_unused);
        let overwritten = |base: &Image, pages: &[(PageNumber, &Content)]| {
            let mut version = base.0.successor();
            for &(number, _) in pages {
                version.write(number, draft.own(number).expect("the run wrote it").clone());
            }
            version
        };
        if !unused.is_empty() {
            let image = Image::from(overwritten(&self.committed, &unused));
            let delta = image.delta_from(&self.committed);
            let Some(committed) = (self.commit)(image, delta) else { return Ok(None) };
            self.committed = committed;
            if let Some((left, times)) = &mut self.spool_bytes {
                *left += *times * (unused.len() * PAGE_SIZE) as u64;
            }
        }
        let (page_count, header) = (draft.page_count, draft.header);
        Ok(Some((Version { page_count, header, ..overwritten(&self.committed, &kept) }, kept.len())))
    }

    /// SQLite takes free pages from the first trunk on, so this keeps up with it.
    fn read_free_list(&mut self, written: usize) -> Result<(), ReadFailure> {
        let (free, image) = (&mut self.free, &self.committed);
        free.shortfall += written as isize;
        while free.shortfall > 0 && (1..=image.0.length()).contains(&free.next_trunk) {
            let trunk = match image.0.at_hand(free.next_trunk, &mut Cursor::default()) {
                Ok(None) => image.fetch_blocking(Miss::of(free.next_trunk), &mut Held::default())?,
                found => found.map_err(ReadFailure::Failed)?.expect("it is at hand"),
            };
            let (next_trunk, leaves) = read_trunk(&trunk);
            for leaf in leaves.filter(|&leaf| leaf <= image.0.length()) {
                free.bits[leaf as usize / 64] |= 1 << (leaf % 64);
                free.shortfall -= 1;
            }
            (free.next_trunk, free.shortfall) = (next_trunk, free.shortfall - 1);
        }
        Ok(())
    }
}
