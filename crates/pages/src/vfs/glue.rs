//! The C interface through which SQLite reaches a [`File`] or a [`Scratch`], and never the disk.
//!
//! Safety, for all of it: SQLite passes each method a handle that [`open`] filled in and `close`
//! has not yet emptied, and buffers of the stated lengths. One thread at a time uses a connection,
//! and nothing here calls back into SQLite, so a borrow of the file is exclusive while it lasts.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    mem, ptr, slice,
    sync::Once,
};

use account::{Use, uncharged};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::{
    file::{File, Refusal},
    heap,
    scratch::Scratch,
    temporary::Temporary,
};
use crate::page::{PAGE_FOOTPRINT, PAGE_SIZE};

pub const NAME: &CStr = c"bucketbound";

/// Counting or dropping a table is one instruction to SQLite, however many pages it reads.
const STEPS_PER_PAGE: usize = 8;

#[repr(C)]
struct Handle {
    base: sqlite3_file,
    body: *mut Body,
}

enum Body {
    Database(Box<File>),
    Scratch(Scratch),
    Temporary(Temporary),
}

pub fn register() {
    static ONCE: Once = Once::new();
    // SAFETY: a zeroed `sqlite3_vfs` is one with no methods, and this one is never freed.
    ONCE.call_once(|| unsafe {
        heap::install();
        let vfs = Box::leak(Box::new(sqlite3_vfs {
            iVersion: 1,
            szOsFile: size_of::<Handle>() as c_int,
            mxPathname: 64,
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_pathname),
            xSleep: Some(sleep),
            xCurrentTime: Some(current_time),
            ..mem::zeroed()
        }));
        assert_eq!(ffi::sqlite3_vfs_register(vfs, 0), ffi::SQLITE_OK);
    });
}

/// The main file of a connection that was opened on this VFS. It lives as long as the connection.
pub fn main_file(connection: &rusqlite::Connection) -> *mut File {
    let mut handle: *mut sqlite3_file = ptr::null_mut();
    // SAFETY: this file control stores one pointer, to a handle of ours.
    unsafe {
        let (request, answer) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut handle).cast());
        assert_eq!(ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), request, answer), 0);
        database(handle).expect("the main file is a database")
    }
}

/// Stops the statements that were left half-way, which would keep the file locked.
pub fn reset_statements(connection: &rusqlite::Connection) {
    // SAFETY: the statements are alive while SQLite lists them, and a reset frees none.
    unsafe {
        let mut statement = ffi::sqlite3_next_stmt(connection.handle(), ptr::null_mut());
        while !statement.is_null() {
            ffi::sqlite3_reset(statement);
            statement = ffi::sqlite3_next_stmt(connection.handle(), statement);
        }
    }
}

unsafe fn body<'a>(handle: *mut sqlite3_file) -> &'a mut Body {
    unsafe { &mut *(*handle.cast::<Handle>()).body }
}

unsafe fn database<'a>(handle: *mut sqlite3_file) -> Option<&'a mut File> {
    match unsafe { body(handle) } {
        Body::Database(file) => Some(file),
        Body::Scratch(_) | Body::Temporary(_) => None,
    }
}

fn code(outcome: Result<(), Refusal>) -> c_int {
    match outcome {
        Ok(()) => ffi::SQLITE_OK,
        Err(Refusal::Unreadable) => ffi::SQLITE_IOERR_READ,
        // After an error of I/O, SQLite would roll the transaction back.
        Err(Refusal::NotAtHand) => ffi::SQLITE_CANTOPEN,
        Err(Refusal::PastTheEnd) => ffi::SQLITE_IOERR_SHORT_READ,
        Err(Refusal::TooLarge) => ffi::SQLITE_FULL,
        Err(Refusal::Misaligned | Refusal::Account | Refusal::Spill) => ffi::SQLITE_IOERR,
    }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    handle: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    let body = if name.is_null() {
        Temporary::create().map_or_else(|| Body::Scratch(Scratch::default()), Body::Temporary)
    } else if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 && unsafe { CStr::from_ptr(name) } == NAME {
        Body::Database(Box::default())
    } else {
        unsafe { (*handle).pMethods = ptr::null() };
        return ffi::SQLITE_CANTOPEN;
    };
    let (base, body) = (sqlite3_file { pMethods: &METHODS }, Box::into_raw(Box::new(body)));
    unsafe {
        handle.cast::<Handle>().write(Handle { base, body });
        if let Some(granted) = granted.as_mut() {
            *granted = flags;
        }
    }
    ffi::SQLITE_OK
}

extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// There is never a journal or a write-ahead log to find.
unsafe extern "C" fn access(_: *mut sqlite3_vfs, _: *const c_char, _: c_int, exists: *mut c_int) -> c_int {
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    let length = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if length > room as usize {
        return ffi::SQLITE_CANTOPEN;
    }
    unsafe { ptr::copy_nonoverlapping(name, out, length) };
    ffi::SQLITE_OK
}

extern "C" fn sleep(_: *mut sqlite3_vfs, _: c_int) -> c_int {
    0
}

/// A statement is handed its time, so that it can be run again. SQLite's own `'now'` is NULL.
extern "C" fn current_time(_: *mut sqlite3_vfs, _: *mut f64) -> c_int {
    ffi::SQLITE_ERROR
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: None,
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(fetch),
    xUnfetch: Some(unfetch),
};

unsafe extern "C" fn close(handle: *mut sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*handle.cast::<Handle>()).body) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(
    handle: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast(), length as usize) };
    code(match unsafe { body(handle) } {
        Body::Database(file) => match account::spend(STEPS_PER_PAGE) {
            Ok(()) => uncharged(|| file.read(offset as u64, buffer)),
            Err(refusal) => Err(refusal.into()),
        },
        Body::Scratch(scratch) => scratch.read(offset as u64, buffer),
        Body::Temporary(file) => file.read(offset as u64, buffer),
    })
}

unsafe extern "C" fn write(
    handle: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let bytes = unsafe { slice::from_raw_parts(bytes.cast(), length as usize) };
    code(match unsafe { body(handle) } {
        Body::Database(file) => uncharged(|| file.write(offset as u64, bytes)).and_then(charge_pages),
        Body::Scratch(scratch) => scratch.write(offset as u64, bytes),
        Body::Temporary(file) => file.write(offset as u64, bytes),
    })
}

/// A rollback writes only pages that have been charged already, so it is never refused.
fn charge_pages(count: isize) -> Result<(), Refusal> {
    if count != 0 {
        account::allocated(count * PAGE_FOOTPRINT as isize);
        account::attribute(count * PAGE_FOOTPRINT as isize, Use::Pages);
        account::spend_on(count.unsigned_abs() * PAGE_SIZE)?;
    }
    Ok(())
}

unsafe extern "C" fn truncate(handle: *mut sqlite3_file, length: i64) -> c_int {
    match unsafe { body(handle) } {
        Body::Database(file) => file.truncate(length as u64),
        Body::Scratch(scratch) => scratch.truncate(length as u64),
        Body::Temporary(file) => return code(file.truncate(length as u64)),
    }
    ffi::SQLITE_OK
}

extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_size(handle: *mut sqlite3_file, size: *mut i64) -> c_int {
    let length = match unsafe { body(handle) } {
        Body::Database(file) => file.len(),
        Body::Scratch(scratch) => scratch.len(),
        Body::Temporary(file) => file.len(),
    };
    unsafe { *size = length as i64 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn lock(handle: *mut sqlite3_file, _: c_int) -> c_int {
    if let Some(file) = unsafe { database(handle) } {
        file.lock();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn unlock(handle: *mut sqlite3_file, level: c_int) -> c_int {
    if let Some(file) = unsafe { database(handle) } {
        file.unlock(level != ffi::SQLITE_LOCK_NONE);
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, reserved: *mut c_int) -> c_int {
    unsafe { *reserved = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_control(handle: *mut sqlite3_file, request: c_int, _: *mut c_void) -> c_int {
    match unsafe { database(handle) } {
        Some(file) if request == ffi::SQLITE_FCNTL_COMMIT_PHASETWO => file.commit(),
        _ => return ffi::SQLITE_NOTFOUND,
    }
    ffi::SQLITE_OK
}

/// Writing a page never harms its neighbours, so SQLite need not journal them.
extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

/// SQLite takes the page for a read-only mapping of the file, and never writes to it.
unsafe extern "C" fn fetch(
    handle: *mut sqlite3_file,
    offset: i64,
    length: c_int,
    out: *mut *mut c_void,
) -> c_int {
    let file = unsafe { database(handle) }.filter(|_| account::spend(STEPS_PER_PAGE).is_ok());
    let page = file.and_then(|file| uncharged(|| file.lend(offset as u64, length as usize)));
    unsafe { *out = page.map_or(ptr::null_mut(), |page| page.cast_mut().cast()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn unfetch(handle: *mut sqlite3_file, _: i64, page: *mut c_void) -> c_int {
    if let Some(file) = unsafe { database(handle) } {
        uncharged(|| file.give_back(page.cast_const().cast()));
    }
    ffi::SQLITE_OK
}
