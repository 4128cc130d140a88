//! Asking for memory before it is needed.
//!
//! Whatever waits for the bucket leaves the processor's cache, and each piece of it then takes some 300 ns to come back. Code
//! that meets the pieces one by one waits for each in turn. Asked for together, they take little longer than one.

const LINE_BYTES: usize = 64;
/// The processor fetches the rest of anything longer by itself, as it is read.
const MOST_BYTES: usize = 1 << 10;

/// Starts to bring a value into the processor's cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    Span::of(value).fetch();
}

/// Where a value was. It is never read through this, so it may since have moved or gone.
#[derive(Clone, Copy, Default)]
pub struct Span {
    address: usize,
    bytes: usize,
}

impl Span {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        Self { address: std::ptr::from_ref(value).addr(), bytes: size_of_val(value).min(MOST_BYTES) }
    }

    pub(crate) fn of_end<T: ?Sized>(value: &T) -> Self {
        let bytes = size_of_val(value).min(4 * LINE_BYTES);
        Self { address: Self::of(value).address + size_of_val(value) - bytes, bytes }
    }

    #[inline]
    #[allow(unsafe_code)]
    pub fn fetch(self) {
        let mut line = self.address & !(LINE_BYTES - 1);
        while self.bytes > 0 && line < self.address + self.bytes {
            // SAFETY: a prefetch reads nothing that the program can see, and never faults.
            #[cfg(target_arch = "x86_64")]
            unsafe {
                std::arch::x86_64::_mm_prefetch(
                    std::ptr::without_provenance(line),
                    std::arch::x86_64::_MM_HINT_T0,
                );
            }
            line += LINE_BYTES;
        }
    }
}
