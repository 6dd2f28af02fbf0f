//! A VFS that limits the size of SQLite's own temporary files: sorter runs and temporary tables.
//! Apart from that it is the default VFS.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use rusqlite::ffi;

use crate::TransferError;

const VFS_NAME: &CStr = c"flotilla-transfer";

thread_local! {
    /// The total size of this thread's open temporary files.
    static USED_BYTES: Cell<u64> = const { Cell::new(0) };
    static MAX_BYTES: Cell<u64> = const { Cell::new(u64::MAX) };
    static IS_EXCEEDED: Cell<bool> = const { Cell::new(false) };
}

/// Follows the default VFS's structure in the memory of a temporary file, whose `pMethods` points here.
#[repr(C)]
struct Extension {
    methods: ffi::sqlite3_io_methods,
    default_methods: *const ffi::sqlite3_io_methods,
    /// The largest size that the file has had.
    size_bytes: u64,
}

/// Runs `job`, in which the temporary files of this VFS may have `max_bytes` in all. `job` closes the
/// connections that it opens, and gives SQLite no worker threads.
pub(crate) fn run_with_quota<T>(
    max_bytes: u64,
    job: impl FnOnce() -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    MAX_BYTES.set(max_bytes);
    let result = job();
    MAX_BYTES.set(u64::MAX);
    if IS_EXCEEDED.take() {
        return Err(TransferError::TooLarge(format!(
            "sorting and temporary tables exceed the limit of {max_bytes} bytes"
        )));
    }
    result
}

/// Registers the VFS on the first call.
pub(crate) fn get_vfs_name() -> &'static CStr {
    static REGISTRATION: OnceLock<c_int> = OnceLock::new();
    // SAFETY: The default VFS exists, and no thread changes it. The copy is leaked, so it stays valid.
    let register = || unsafe {
        let default_vfs = ffi::sqlite3_vfs_find(ptr::null());
        let vfs = ffi::sqlite3_vfs {
            szOsFile: (get_extension_offset(default_vfs) + size_of::<Extension>()) as c_int,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            // Of the Unix VFS's methods only `xOpen` reads this field, and it gets the default VFS.
            pAppData: default_vfs.cast(),
            xOpen: Some(open_file),
            ..*default_vfs
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0)
    };
    assert_eq!(*REGISTRATION.get_or_init(register), ffi::SQLITE_OK, "sqlite3_vfs_register failed");
    VFS_NAME
}

/// # Safety
/// `default_vfs` is valid.
unsafe fn get_extension_offset(default_vfs: *const ffi::sqlite3_vfs) -> usize {
    // SAFETY: The caller guarantees it.
    (unsafe { (*default_vfs).szOsFile } as usize).next_multiple_of(align_of::<Extension>())
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the registered one, so `file` has room for both structures, with 8-byte alignment.
    unsafe {
        let default_vfs: *mut ffi::sqlite3_vfs = (*vfs).pAppData.cast();
        let open = (*default_vfs).xOpen.expect("every VFS has xOpen");
        let code = open(default_vfs, name, file, flags, output_flags);
        if code == ffi::SQLITE_OK && name.is_null() {
            let default_methods = (*file).pMethods;
            let methods = ffi::sqlite3_io_methods {
                // Version 1 has no memory mapping, which would extend a file without `xWrite`.
                iVersion: 1,
                xWrite: Some(write_file),
                xClose: Some(close_file),
                ..*default_methods
            };
            let extension = file.byte_add(get_extension_offset(default_vfs)).cast::<Extension>();
            extension.write(Extension { methods, default_methods, size_bytes: 0 });
            (*file).pMethods = extension.cast();
        }
        code
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    data: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: Only a file with an `Extension` has this method. The other arguments are SQLite's.
    unsafe {
        let extension = (*file).pMethods.cast::<Extension>().cast_mut();
        let growth_bytes = (offset as u64 + size as u64).saturating_sub((*extension).size_bytes);
        if USED_BYTES.get() + growth_bytes > MAX_BYTES.get() {
            IS_EXCEEDED.set(true);
            return ffi::SQLITE_FULL;
        }
        USED_BYTES.set(USED_BYTES.get() + growth_bytes);
        (*extension).size_bytes += growth_bytes;
        let write = (*(*extension).default_methods).xWrite.expect("every file has xWrite");
        write(file, data, size, offset)
    }
}

unsafe extern "C" fn close_file(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: Only a file with an `Extension` has this method, and SQLite calls it once.
    unsafe {
        let extension = (*file).pMethods.cast::<Extension>();
        USED_BYTES.set(USED_BYTES.get() - (*extension).size_bytes);
        (*(*extension).default_methods).xClose.expect("every file has xClose")(file)
    }
}
