//! SQLite connections whose file is an image.
//!
//! A connection belongs to no shard. It is given an image for one transaction, and keeps between
//! transactions exactly what is still true: its page cache if the image is the one it last saw or
//! made, and its schema and prepared statements if the image has the same schema fingerprint.
#![allow(unsafe_code)]

mod ahead;
mod collation;
mod compare;
mod file;
mod glue;
pub mod heap;
mod prepared;
mod recent;
mod scratch;
mod spill;
mod temporary;

pub use collation::add_collation;
pub use file::{MAX_WRITTEN_BYTES, Mark};
pub use prepared::{Prepared, Text};
use rusqlite::OpenFlags;
pub use spill::Spill;
pub use temporary::Spool;

use self::file::File;
use crate::{Image, Miss, PageError};

/// The journal is what undoes a failed statement. In exclusive locking mode SQLite would never ask
/// whether the file has changed. Any `mmap_size` lets it read our pages in place. Temporary files
/// go through the VFS, which bounds them. A deleted row is zeroed, unless that takes [more pages](crate::purge).
const SETTINGS: &str = "
    PRAGMA journal_mode = MEMORY;
    PRAGMA locking_mode = NORMAL;
    PRAGMA synchronous = OFF;
    PRAGMA secure_delete = FAST;
    PRAGMA mmap_size = 4096;
    PRAGMA temp_store = FILE;";

/// What a read does when its page is not in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnMiss {
    /// Stop the run and report a [`Miss`].
    Stop,
    /// Block this thread until the page is here. For long runs on offloaded threads.
    Wait,
}

#[derive(Debug)]
pub enum ReadFailure {
    Miss(Miss),
    Failed(PageError),
}

/// A SQLite connection whose file is whichever image it is given.
///
/// Its prepared statements stay valid across images, of any shard, that have the same
/// *fingerprint*: the header's `user_version` and `application_id`. Whoever changes a schema or its
/// root pages must change the fingerprint in the same transaction, or leave both fields zero, in
/// which case the schema is loaded afresh for each image.
pub struct Connection {
    /// They point to `sqlite`, so they are dropped first, and it is boxed.
    statements: prepared::Idle,
    sqlite: Box<rusqlite::Connection>,
    /// Owned by `sqlite`.
    file: *mut File,
}

// SAFETY: the file is `Send`. It and the statements are reached only through this connection, and move with it.
unsafe impl Send for Connection where File: Send {}

impl Connection {
    pub fn open() -> rusqlite::Result<Self> {
        glue::register();
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
            | OpenFlags::SQLITE_OPEN_CREATE
            | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let name = glue::NAME.to_str().expect("ASCII");
        let sqlite = rusqlite::Connection::open_with_flags_and_vfs(name, flags, glue::NAME)?;
        sqlite.execute_batch(SETTINGS)?;
        // ATTACH could name another VFS, and through it a real file.
        sqlite.set_limit(rusqlite::limits::Limit::SQLITE_LIMIT_ATTACHED, 0)?;
        Ok(Self { file: glue::main_file(&sqlite), sqlite: sqlite.into(), statements: Default::default() })
    }

    pub fn sqlite(&self) -> &rusqlite::Connection {
        &self.sqlite
    }

    pub fn prepare(&self, text: &Text) -> rusqlite::Result<Prepared<'_>> {
        // SAFETY: see the fields. `configure` could replace the connection, and forgets the statements first.
        unsafe { self.statements.take(&self.sqlite, text) }
    }

    /// Runs a CREATE TABLE that only gives a name to the tree at `root`, until the schema is next read. Its key may hold NULLs.
    pub fn lay_table_over(&self, root: u32, definition: &str) -> rusqlite::Result<()> {
        // SAFETY: the handle is open, and these are the arguments that this operation reads.
        let pretend = |is_on: i32, root: u32| unsafe {
            rusqlite::ffi::sqlite3_test_control(
                rusqlite::ffi::SQLITE_TESTCTRL_IMPOSTER,
                self.sqlite.handle(),
                c"main".as_ptr(),
                is_on,
                root,
            )
        };
        pretend(1, root);
        let created = self.sqlite.execute_batch(definition);
        pretend(0, 0);
        created
    }

    pub fn forget_statements(&self) {
        self.statements.clear();
    }

    /// For installing hooks.
    pub fn configure<T>(&mut self, change: impl FnOnce(&mut rusqlite::Connection) -> T) -> T {
        self.forget_statements();
        let changed = change(&mut self.sqlite);
        assert_eq!(
            glue::main_file(&self.sqlite),
            self.file,
            "the connection that owns the file was replaced"
        );
        changed
    }

    /// Call between SQLite transactions.
    pub fn attach(&self, image: &Image, on_miss: OnMiss) {
        self.end_transaction();
        heap::forget_largest();
        if self.with_file(|file| file.attach(image, on_miss)) {
            // The new cookie stops any statement from running on the old schema, so an authorizer
            // may refuse this. It only keeps statements from being prepared against it.
            let _ = account::unstoppable(|| self.sqlite.execute_batch("PRAGMA writable_schema = RESET"));
        }
    }

    /// While `is_scouting`, a lookup that misses gets a [stand-in](crate::stand_in) in place of its page, and the run goes on.
    /// It is doomed all the same, but its [`Miss`] then names the pages of its later statements too, and one round trip
    /// fetches them all. The caller must keep nothing that it learns from such a run, and must bound its steps.
    pub fn scout(&self, is_scouting: bool) {
        self.with_file(|file| file.set_scouting(is_scouting));
    }

    /// How often this run has [waited](OnMiss::Wait) for a page.
    #[inline]
    pub fn waits(&self) -> u32 {
        self.with_file(|file| file.waits())
    }

    /// How many pages [`fetch_for`](Self::fetch_for) may hold.
    pub fn read_ahead_allowance(&self) -> usize {
        self.with_file(|file| file.read_ahead_allowance())
    }

    /// Each of the `lookups` fails at the first page that it would wait for. Those pages are fetched together, with the
    /// neighbours of any full leaf, and so on until none is lacking. They all stay at hand during `work`.
    pub fn fetch_for<T>(&self, mut lookups: impl FnMut(), work: impl FnOnce() -> T) -> rusqlite::Result<T> {
        /// Each gets one level further down a tree.
        const MOST_ROUNDS: usize = 6;
        // The file sees only the reads that SQLite's cache does not serve.
        self.sqlite.cache_flush().and_then(|()| self.sqlite.release_memory())?;
        let (mut held, mut ahead) = (crate::Held::default(), Some(account::uncharged(Box::default)));
        for _ in 0..MOST_ROUNDS {
            let Some(known) = ahead.take() else { break };
            self.with_file(|file| file.look_ahead(known));
            lookups();
            ahead = account::uncharged(|| self.with_file(|file| file.fetch_lacking(&mut held)));
        }
        // A lookup that was stopped, or could not read a page, has rolled the transaction back.
        let done = (!self.sqlite.is_autocommit()).then(work);
        account::uncharged(|| drop((held, ahead)));
        done.ok_or(rusqlite::Error::SqliteFailure(
            rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_IOERR),
            None,
        ))
    }

    /// Whether [`detach`](Self::detach) will fail.
    pub fn is_doomed(&self) -> bool {
        self.with_file(|file| file.has_failed())
    }

    /// Has SQLite's next allocation take a [spare root page](Image::with_spare_roots), if one is left. Call
    /// between SQLite transactions, just before creating a table or an index.
    pub fn offer_root(&self) {
        account::uncharged(|| self.with_file(File::offer_root));
    }

    /// The attached image, with whatever SQLite has committed to it.
    pub fn mark(&self) -> Mark {
        self.with_file(File::mark)
    }

    /// Rolls back the open transaction, and goes back to an earlier [`mark`](Self::mark). Returns whether SQLite must
    /// forget the schema that it has loaded.
    pub fn return_to(&self, mark: &Mark) -> bool {
        self.end_transaction();
        self.with_file(|file| file.return_to(mark))
    }

    /// Says that the open transaction has deleted something that must [leave the bucket](crate::purge).
    pub fn note_deletion(&self) {
        self.with_file(File::note_deletion);
    }

    /// Says that what has been deleted so far must do so soon. The open transaction must write something.
    pub fn ask_for_purge(&self) {
        self.with_file(File::ask_for_purge);
    }

    /// Lets go of the file: the image with whatever SQLite committed, or why a read failed, in
    /// which case nothing that SQLite said since `attach` may be believed. A transaction that is
    /// still open is rolled back.
    pub fn detach(&self) -> Result<Image, ReadFailure> {
        self.end_transaction();
        account::uncharged(|| self.with_file(File::detach))
    }

    fn end_transaction(&self) {
        if self.with_file(|file| file.is_locked()) {
            glue::reset_statements(&self.sqlite);
        }
        if !self.sqlite.is_autocommit() {
            // Even a rollback that fails ends the transaction, and the file asserts that it did.
            let _ = account::unstoppable(|| self.sqlite.execute_batch("ROLLBACK"));
        }
    }

    fn with_file<T>(&self, work: impl FnOnce(&mut File) -> T) -> T {
        // SAFETY: the connection is not `Sync`, and `work` never calls SQLite, so this is the only borrow.
        work(unsafe { &mut *self.file })
    }
}
