//! Loads a future's state into the processor's caches before it is polled (`journal/request-path-structure.md`).

use std::pin::Pin;
use std::task::{Context, Poll};

use pin_project_lite::pin_project;

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_BYTES: usize = 8 << 10;

pin_project! {
    /// After a wait for the store, a request's state is in no cache. Each nested future would find the next
    /// only after a miss of its own, whereas prefetches overlap.
    #[must_use = "futures do nothing unless they are polled"]
    pub struct Prefetched<F> {
        #[pin]
        future: F,
    }
}

/// Use it for a future that has an allocation of its own.
pub fn prefetch_on_poll<F: Future>(future: F) -> Prefetched<F> {
    Prefetched { future }
}

impl<F: Future> Future for Prefetched<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let start = std::ptr::from_ref(&self.future).cast::<i8>();
        for offset in (0..size_of::<F>().min(MAX_PREFETCHED_BYTES)).step_by(CACHE_LINE_BYTES) {
            prefetch_line(start.wrapping_add(offset));
        }
        self.project().future.poll(context)
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "std has no safe prefetch")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has SSE, and a prefetch accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
