//! `ThreadCache` as the global allocator, over one that checks the layouts that it gets.

#![expect(unsafe_code, reason = "the test has an allocator of its own")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use flotilla_system::{ThreadCache, disable_thread_cache, enable_thread_cache};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: ThreadCache<CountingAllocator> = ThreadCache(CountingAllocator);

thread_local! {
    /// The sizes that this thread has allocated, less those that it has freed.
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: It passes each call to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        // SAFETY: The caller's guarantees are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: The caller's guarantees are the same.
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn blocks_keep_their_content_and_return_with_their_layout() {
    let initial_bytes = LIVE_BYTES.get();
    enable_thread_cache();
    let mut random = StdRng::seed_from_u64(1);
    let mut buffers = vec![Vec::<u8>::new(); 255];
    for _ in 0..30_000 {
        let (index, max_length) = (random.random_range(0..255), 1 << random.random_range(1..16));
        let (buffer, length) = (&mut buffers[index], random.random_range(0..max_length));
        assert!(buffer.iter().all(|byte| *byte == index as u8 + 1));
        if random.random() {
            *buffer = vec![0; length];
            assert!(buffer.iter().all(|byte| *byte == 0));
            buffer.clear();
        }
        buffer.resize(length, index as u8 + 1);
        buffer.shrink_to_fit();
    }
    drop(buffers);
    assert!((1..=2 << 20).contains(&(LIVE_BYTES.get() - initial_bytes)));
    disable_thread_cache();
    assert_eq!(LIVE_BYTES.get(), initial_bytes);
}

#[test]
fn block_of_another_thread_is_reused_by_the_thread_that_frees_it() {
    let buffer = std::thread::spawn(|| vec![1_u8; 5000]).join().unwrap();
    let address = buffer.as_ptr();
    enable_thread_cache();
    drop(buffer);
    let buffer = Vec::<u8>::with_capacity(4900);
    assert_eq!(buffer.as_ptr(), address);
    disable_thread_cache();
}

#[test]
fn pages_that_one_thread_frees_serve_another_up_to_the_limit_of_the_depot() {
    const PAGE_BYTES: usize = 4096;
    let create_pages = || Vec::from_iter((0..10_000).map(|index| vec![index as u8; PAGE_BYTES]));
    let pages = create_pages();
    let free_pages = || {
        enable_thread_cache();
        drop(pages);
        disable_thread_cache();
    };
    std::thread::spawn(free_pages).join().unwrap();
    enable_thread_cache();
    let initial_bytes = LIVE_BYTES.get();
    let pages = create_pages();
    let page_bytes = (LIVE_BYTES.get() - initial_bytes) as usize - size_of_val(&pages[..]);
    assert_eq!(page_bytes / PAGE_BYTES, 10_000 - 4096);
    assert!((0..).zip(&pages).all(|(index, page)| page.iter().all(|byte| *byte == index as u8)));
}
