//! A cache of freed blocks for each thread, in front of the process's allocator.
//!
//! A request's memory is often freed by another thread than the one that allocated it. mimalloc returns such
//! a block to its first thread, and reuses any block only after the rest of its page, so most allocations miss
//! the processor's caches. This cache reuses the block that the thread has freed last
//! (`journal/request-path.md`).

#![expect(unsafe_code, reason = "an allocator handles raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
/// Block sizes are the multiples of 16 up to 256, and then have eight steps for each doubling.
const CLASS_COUNT: usize = 64;
/// For each class and thread, so a thread keeps at most 2 MiB.
const MAX_CACHED_BYTES: usize = 32 << 10;

/// A stack of free blocks. Each starts with the address of the next.
struct FreeList {
    first_block: Cell<*mut u8>,
    /// Stays zero in a thread whose cache is not enabled.
    free_bytes: Cell<usize>,
}

thread_local! {
    /// It has no destructor, so it is accessible during the whole life of the thread.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { first_block: Cell::new(ptr::null_mut()), free_bytes: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Returns the class of `layout` and the layout of its blocks, or `None` if it is never cached.
#[inline]
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > MAX_BLOCK_BYTES || layout.align() > ALIGNMENT {
        return None;
    }
    let last_offset = layout.size().saturating_sub(1);
    let step_bits = (last_offset | 128).ilog2() as usize - 3;
    let step_index = last_offset >> step_bits;
    let layout = Layout::from_size_align((step_index + 1) << step_bits, ALIGNMENT).ok()?;
    Some((8 * (step_bits - 4) + step_index, layout))
}

fn get_block_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, |(_, block_layout)| block_layout)
}

/// A global allocator that passes what its threads have not cached to `A`. A process may have only one.
pub struct ThreadCache<A>(pub A);

// SAFETY: `A` sees each block with the layout that `get_block_layout` returns, which is the same for a whole
// class, and at least as large and as aligned as the caller's. A block is in a `FreeList` only between its
// `dealloc` and its next `alloc`, and only one thread can reach that list.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ThreadCache<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = find_class(layout).and_then(|(class, block_layout)| {
            FREE_LISTS.with(|lists| lists[class].pop_block(block_layout.size()))
        });
        // SAFETY: The size is not zero.
        block.unwrap_or_else(|| unsafe { self.0.alloc(get_block_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_cached = find_class(layout).is_some_and(|(class, block_layout)| {
            // SAFETY: The caller gives up `block`, which has the layout of its class.
            FREE_LISTS.with(|lists| unsafe { lists[class].push_block(block, block_layout.size()) })
        });
        if !is_cached {
            // SAFETY: `A` has allocated `block` with this layout.
            unsafe { self.0.dealloc(block, get_block_layout(layout)) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The size is not zero, and a block that is not null has that size.
        unsafe {
            if find_class(layout).is_none() {
                return self.0.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `new_size` gives a valid layout, and that it owns `block`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

impl FreeList {
    #[inline]
    fn pop_block(&self, block_bytes: usize) -> Option<*mut u8> {
        let block = Some(self.first_block.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` has written this address, and nothing has used the block since.
        self.first_block.set(unsafe { block.cast::<*mut u8>().read() });
        self.free_bytes.set(self.free_bytes.get() + block_bytes);
        Some(block)
    }

    /// Returns false if the list is full. `block` must be an unused block of the list's class.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8, block_bytes: usize) -> bool {
        let Some(free_bytes) = self.free_bytes.get().checked_sub(block_bytes) else { return false };
        self.free_bytes.set(free_bytes);
        // SAFETY: Every class is large and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.first_block.replace(block)) };
        true
    }
}

/// Lets the calling thread cache blocks, if `ThreadCache` is the global allocator. Call
/// `disable_thread_cache` before the thread exits.
pub fn enable_thread_cache() {
    disable_thread_cache();
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.free_bytes.set(MAX_CACHED_BYTES)));
}

/// Returns the calling thread's cached blocks to the allocator.
pub fn disable_thread_cache() {
    let mut size = 1;
    while let Some((class, layout)) = Layout::array::<u8>(size).ok().and_then(find_class) {
        FREE_LISTS.with(|lists| {
            while let Some(block) = lists[class].pop_block(layout.size()) {
                lists[class].free_bytes.set(0);
                // SAFETY: The global allocator has put `block` in the list, which is now full.
                unsafe { std::alloc::dealloc(block, layout) };
            }
            lists[class].free_bytes.set(0);
        });
        size = layout.size() + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_that_holds_its_layouts_with_little_waste() {
        let mut class_sizes = Vec::new();
        for size in 1..=MAX_BLOCK_BYTES {
            let (class, layout) = find_class(Layout::array::<u8>(size).unwrap()).unwrap();
            assert!(layout.size() >= size && layout.size() - size < 16.max(size.div_ceil(8)));
            if class == class_sizes.len() {
                class_sizes.push(layout.size());
            }
            assert_eq!(class_sizes[class], layout.size());
            assert_eq!(find_class(layout), Some((class, layout)));
        }
        assert_eq!(class_sizes.len(), CLASS_COUNT);
    }
}
