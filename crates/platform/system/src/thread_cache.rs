//! A cache of freed blocks for each thread, in front of the process's allocator.
//!
//! A request's memory is often freed by another thread than the one that allocated it. mimalloc returns such
//! a block to its first thread, and reuses any block only after the rest of its page, so most allocations miss
//! the processor's caches. This cache reuses the block that the thread has freed last
//! (`journal/request-path.md`). Database pages are freed in bursts that no such cache holds, so the threads
//! exchange those through a depot.

#![expect(unsafe_code, reason = "an allocator handles raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::Mutex;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
/// Block sizes are the multiples of 16 up to 256, and then have eight steps for each doubling.
const CLASS_COUNT: usize = 64;
/// For each class and thread, so a thread keeps about 2 MiB at most.
const MAX_CACHED_BYTES: usize = 32 << 10;
/// For each class and thread.
const MAX_CACHED_BLOCK_COUNT: usize = 126;
/// The class of 4 KiB, the default page size.
const PAGE_CLASS: usize = 47;
/// The number of blocks that move between a thread and the depot at once. A thread keeps twice as many.
const TRANSFER_BLOCK_COUNT: usize = 32;
/// 16 MiB, or the pages that a few snapshots free.
const MAX_DEPOT_BLOCK_COUNT: usize = 4096;

/// A stack of free blocks of `PAGE_CLASS`.
struct Depot {
    block_count: usize,
    blocks: [*mut u8; MAX_DEPOT_BLOCK_COUNT],
}

// SAFETY: Nothing else refers to a free block.
unsafe impl Send for Depot {}

/// The standard mutex never allocates. No thread waits for it: the process's allocator serves it instead.
static DEPOT: Mutex<Depot> =
    Mutex::new(Depot { block_count: 0, blocks: [ptr::null_mut(); MAX_DEPOT_BLOCK_COUNT] });

/// A stack of free blocks. It is no linked list, because a freed block is often outside the processor's caches, and
/// reading a link from it would stall the allocation.
struct FreeList {
    block_count: Cell<usize>,
    /// Stays zero in a thread whose cache is not enabled.
    capacity: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_CACHED_BLOCK_COUNT],
}

thread_local! {
    /// It has no destructor, so it is accessible during the whole life of the thread.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const { [const { FreeList::new() }; CLASS_COUNT] };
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
        let block = find_class(layout).and_then(|(class, _)| {
            FREE_LISTS.with(|lists| {
                let list = &lists[class];
                list.pop_block()
                    .or_else(|| list.uses_depot(class).then(|| list.pop_from_depot())?)
            })
        });
        // SAFETY: The size is not zero.
        block.unwrap_or_else(|| unsafe { self.0.alloc(get_block_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_cached = find_class(layout).is_some_and(|(class, _)| {
            FREE_LISTS.with(|lists| {
                let list = &lists[class];
                list.push_block(block) || list.uses_depot(class) && list.push_to_depot(block)
            })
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
    const fn new() -> Self {
        let blocks = [const { Cell::new(ptr::null_mut()) }; MAX_CACHED_BLOCK_COUNT];
        Self { block_count: Cell::new(0), capacity: Cell::new(0), blocks }
    }

    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let index = self.block_count.get().checked_sub(1)?;
        self.block_count.set(index);
        Some(self.blocks[index].get())
    }

    /// Returns false if the list is full. `block` must be an unused block of the list's class.
    #[inline]
    fn push_block(&self, block: *mut u8) -> bool {
        let index = self.block_count.get();
        if index >= self.capacity.get() {
            return false;
        }
        self.blocks[index].set(block);
        self.block_count.set(index + 1);
        true
    }

    #[inline]
    fn uses_depot(&self, class: usize) -> bool {
        class == PAGE_CLASS && self.capacity.get() > 0
    }

    /// Fills the empty list from the depot, and takes a block.
    #[inline(never)]
    fn pop_from_depot(&self) -> Option<*mut u8> {
        let mut depot = DEPOT.try_lock().ok()?;
        let count = TRANSFER_BLOCK_COUNT.min(depot.block_count);
        depot.block_count -= count;
        for (cell, block) in self.blocks[..count].iter().zip(&depot.blocks[depot.block_count..]) {
            cell.set(*block);
        }
        self.block_count.set(count);
        self.pop_block()
    }

    /// Moves blocks of the full list to the depot, and then tries `push_block` again.
    #[inline(never)]
    fn push_to_depot(&self, block: *mut u8) -> bool {
        let Ok(mut depot) = DEPOT.try_lock() else { return false };
        let Depot { block_count, blocks } = &mut *depot;
        let free_slots = blocks[*block_count..].iter_mut().take(TRANSFER_BLOCK_COUNT);
        for (slot, block) in free_slots.zip(std::iter::from_fn(|| self.pop_block())) {
            (*slot, *block_count) = (block, *block_count + 1);
        }
        self.push_block(block)
    }
}

/// Calls `visit` with each of the calling thread's lists, and the layout of its blocks.
fn visit_free_lists(visit: impl Fn(&FreeList, Layout)) {
    let mut size = 1;
    while let Some((class, layout)) = Layout::array::<u8>(size).ok().and_then(find_class) {
        FREE_LISTS.with(|lists| visit(&lists[class], layout));
        size = layout.size() + 1;
    }
}

/// Lets the calling thread cache blocks, if `ThreadCache` is the global allocator. Call
/// `disable_thread_cache` before the thread exits.
pub fn enable_thread_cache() {
    visit_free_lists(|list, layout| {
        list.capacity.set((MAX_CACHED_BYTES / layout.size()).min(MAX_CACHED_BLOCK_COUNT));
    });
    FREE_LISTS.with(|lists| lists[PAGE_CLASS].capacity.set(2 * TRANSFER_BLOCK_COUNT));
}

/// Returns the calling thread's cached blocks to the allocator.
pub fn disable_thread_cache() {
    visit_free_lists(|list, layout| {
        list.capacity.set(0);
        while let Some(block) = list.pop_block() {
            // SAFETY: The global allocator has put `block` in the list, which now accepts none.
            unsafe { std::alloc::dealloc(block, layout) };
        }
    });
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
        assert_eq!((class_sizes.len(), class_sizes[PAGE_CLASS]), (CLASS_COUNT, 4096));
    }
}
