//! Collations that are given bytes. rusqlite's are given text, and checking that takes longer than most comparisons.

use std::{
    cmp::Ordering,
    ffi::{CString, c_int, c_void},
    panic::{AssertUnwindSafe, catch_unwind},
    slice,
};

use rusqlite::ffi;

/// After a panic in `compare` the order is arbitrary. The thread's [`account`] then refuses the run.
pub fn add_collation<F>(sqlite: &rusqlite::Connection, name: &str, compare: F) -> rusqlite::Result<()>
where
    F: Fn(&[u8], &[u8]) -> Ordering + Send + 'static,
{
    let (name, compare) = (CString::new(name)?, Box::into_raw(Box::new(compare)).cast());
    // SAFETY: the handle is open. SQLite passes `compare` to `call` until it passes it to `free`, which it does not after a failure.
    unsafe {
        let (text, call, destroy) = (ffi::SQLITE_UTF8, Some(call::<F> as _), Some(free::<F> as _));
        match ffi::sqlite3_create_collation_v2(sqlite.handle(), name.as_ptr(), text, compare, call, destroy) {
            ffi::SQLITE_OK => Ok(()),
            code => {
                free::<F>(compare);
                Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None))
            }
        }
    }
}

unsafe extern "C" fn call<F: Fn(&[u8], &[u8]) -> Ordering>(
    compare: *mut c_void,
    left_length: c_int,
    left: *const c_void,
    right_length: c_int,
    right: *const c_void,
) -> c_int {
    // SAFETY: SQLite passes so many bytes of each, which stay as they are meanwhile. An empty one may be null.
    let [left, right] = [(left, left_length), (right, right_length)].map(|(bytes, length)| match length {
        ..=0 => &[],
        _ => unsafe { slice::from_raw_parts(bytes.cast(), length as usize) },
    });
    let compare = unsafe { &*compare.cast::<F>() };
    catch_unwind(AssertUnwindSafe(|| compare(left, right))).map_or(0, |order| order as c_int)
}

unsafe extern "C" fn free<F>(compare: *mut c_void) {
    drop(unsafe { Box::from_raw(compare.cast::<F>()) });
}
