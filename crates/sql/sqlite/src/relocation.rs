//! Moves a parsed schema to another database with the same `SchemaDigest`.
//! It is then what SQLite would have built from that database.

use std::cell::LazyCell;
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Arc;

use rusqlite::ffi;

use crate::Schema;
use crate::context::Context;

/// `FlotillaRelocation` of `build/extension.c`.
#[repr(C)]
struct Relocation {
    source_cookie: u32,
    target_cookie: u32,
    map_root_page: Option<unsafe extern "C" fn(*const c_void, u32) -> u32>,
    argument: *const c_void,
}

unsafe extern "C" {
    fn flotilla_relocate_schema(handle: *mut ffi::sqlite3, relocation: &Relocation) -> c_int;
}

impl Relocation {
    /// `find_index` returns the index of a page in `source.root_pages`.
    fn apply<F: Fn(u32) -> Option<usize>>(
        source: &Schema,
        target: &Schema,
        find_index: F,
        relocate: impl FnOnce(&Self) -> c_int,
    ) {
        unsafe extern "C" fn map_root_page<F: Fn(u32) -> Option<usize>>(
            argument: *const c_void,
            root_page: u32,
        ) -> u32 {
            // SAFETY: `apply` passes a pointer to this type, which outlives `relocate`.
            let (find_index, target) = unsafe { &*argument.cast::<(F, &Schema)>() };
            // `sqlite_schema` is not in the list. It has page 1 in every database.
            find_index(root_page).map_or(root_page, |index| target.root_pages[index])
        }

        assert_eq!(source.get_digest(), target.get_digest(), "the schemas must be equal");
        let argument = (find_index, target);
        let is_valid = relocate(&Self {
            source_cookie: source.cookie,
            target_cookie: target.cookie,
            map_root_page: (source.root_pages != target.root_pages).then_some(map_root_page::<F>),
            argument: ptr::from_ref(&argument).cast(),
        }) != 0;
        debug_assert!(is_valid, "SQLite's cookie must be that of the source schema");
    }
}

/// The relocation of a parsed schema. It takes time in proportion to the schema's size,
/// so it waits until SQLite next compiles or parses anything.
pub(crate) struct PendingRelocation {
    handle: *mut ffi::sqlite3,
    source: Arc<Schema>,
    target: Arc<Schema>,
}

impl PendingRelocation {
    pub fn apply(self) {
        let Self { handle, source, target } = self;
        let sorted_roots = LazyCell::new(|| {
            let mut roots: Vec<_> = source.root_pages.iter().copied().zip(0_u32..).collect();
            roots.sort_unstable();
            roots
        });
        let find_index = |root_page| {
            let position = sorted_roots.binary_search_by_key(&root_page, |&(root, _)| root).ok()?;
            Some(sorted_roots[position].1 as usize)
        };
        // SAFETY: The context that held `self` is in scope, so its handle is open.
        let relocate = |relocation: &_| unsafe { flotilla_relocate_schema(handle, relocation) };
        Relocation::apply(&source, &target, find_index, relocate);
    }
}

/// # Safety
/// `handle` is that of `context`. Its parsed schema, after any pending relocation, is `source`.
pub(crate) unsafe fn schedule_relocation(
    context: &Context,
    handle: *mut ffi::sqlite3,
    source: Arc<Schema>,
    target: Arc<Schema>,
) {
    let source = context.pending_relocation.take().map_or(source, |pending| pending.source);
    context.pending_relocation.set(Some(PendingRelocation { handle, source, target }));
}
