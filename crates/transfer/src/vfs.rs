//! The default VFS, with checksums for all temporary files, and a quota for SQLite's own.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::{io, ptr, slice};

use rusqlite::ffi;

use crate::checksums::Checksums;
use crate::quota::QuotaCharge;
use crate::service::find_checksums;

const VFS_NAME: &CStr = c"flotilla-transfer";

/// Follows the default VFS's structure in the memory of a temporary file, whose `pMethods` points here.
#[repr(C)]
struct Extension {
    methods: ffi::sqlite3_io_methods,
    file: DefaultFile,
    checksums: Arc<Checksums>,
    quota_charge: Option<QuotaCharge>,
}

/// An open file of the default VFS.
struct DefaultFile {
    handle: *mut ffi::sqlite3_file,
    methods: &'static ffi::sqlite3_io_methods,
}

impl FileExt for DefaultFile {
    fn read_at(&self, output: &mut [u8], offset: u64) -> io::Result<usize> {
        let (read, length) = (self.methods.xRead.expect("every file has xRead"), output.len());
        // SAFETY: The file is open, and `output` has `length` bytes.
        match unsafe {
            read(self.handle, output.as_mut_ptr().cast(), length as c_int, offset as i64)
        } {
            // After a short read, the rest of `output` is zero.
            ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => Ok(length),
            code => Err(io::Error::other(ffi::Error::new(code))),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let (write, length) = (self.methods.xWrite.expect("every file has xWrite"), bytes.len());
        // SAFETY: The file is open, and `bytes` has `length` bytes.
        match unsafe { write(self.handle, bytes.as_ptr().cast(), length as c_int, offset as i64) } {
            ffi::SQLITE_OK => Ok(length),
            code => Err(io::Error::other(ffi::Error::new(code))),
        }
    }
}

fn convert_result(result: io::Result<()>) -> c_int {
    match result.map_err(io::Error::downcast::<ffi::Error>) {
        Ok(()) => ffi::SQLITE_OK,
        Err(Ok(error)) => error.extended_code.into(),
        Err(Err(error)) => {
            // SQLite reports only "disk I/O error".
            tracing::warn!(%error, "the cache disk has failed");
            ffi::SQLITE_IOERR_DATA
        }
    }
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
        let journal_flags = ffi::SQLITE_OPEN_MAIN_JOURNAL | ffi::SQLITE_OPEN_CREATE;
        let is_new_journal = flags & journal_flags == journal_flags;
        let checksums = match name.is_null() || is_new_journal {
            true => Some(Arc::default()),
            false => find_checksums(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()).as_ref()),
        };
        if let (ffi::SQLITE_OK, Some(checksums)) = (code, checksums) {
            let default_file = DefaultFile { handle: file, methods: &*(*file).pMethods };
            let methods = ffi::sqlite3_io_methods {
                // Version 1 has no memory mapping, which would bypass `xRead` and `xWrite`.
                iVersion: 1,
                xRead: Some(read_file),
                xWrite: Some(write_file),
                xTruncate: Some(truncate_file),
                xFileSize: Some(get_file_size),
                xClose: Some(close_file),
                ..*default_file.methods
            };
            let quota_charge = name.is_null().then(QuotaCharge::default);
            let extension = file.byte_add(get_extension_offset(default_vfs)).cast::<Extension>();
            extension.write(Extension { methods, file: default_file, checksums, quota_charge });
            (*file).pMethods = extension.cast();
            // Under an exclusive lock, an earlier transaction leaves its obsolete journal.
            if is_new_journal {
                return truncate_file(file, 0);
            }
        }
        code
    }
}

/// # Safety
/// `file` has an `Extension`, as each that has the following methods does, and only the caller uses it.
unsafe fn get_extension<'a>(file: *mut ffi::sqlite3_file) -> &'a mut Extension {
    // SAFETY: The caller guarantees it.
    unsafe { &mut *(*file).pMethods.cast::<Extension>().cast_mut() }
}

unsafe extern "C" fn read_file(
    file: *mut ffi::sqlite3_file,
    data: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes a file with this method, and a buffer of `size` bytes.
    let (Extension { file, checksums, .. }, output) = unsafe {
        data.write_bytes(0, size as usize);
        (get_extension(file), slice::from_raw_parts_mut(data.cast(), size as usize))
    };
    let is_short = offset as u64 + size as u64 > checksums.get_size_bytes();
    match convert_result(checksums.read_bytes(file, output, offset as u64)) {
        ffi::SQLITE_OK if is_short => ffi::SQLITE_IOERR_SHORT_READ,
        code => code,
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    data: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes a file with this method, and a buffer of `size` bytes.
    let (Extension { file, checksums, quota_charge, .. }, bytes) =
        unsafe { (get_extension(file), slice::from_raw_parts(data.cast(), size as usize)) };
    if quota_charge.as_mut().is_some_and(|charge| !charge.try_grow_to(offset as u64 + size as u64))
    {
        return ffi::SQLITE_FULL;
    }
    convert_result(checksums.write_bytes(file, bytes, offset as u64))
}

unsafe extern "C" fn truncate_file(file: *mut ffi::sqlite3_file, size: i64) -> c_int {
    // SAFETY: SQLite passes an open file with this method.
    unsafe {
        let Extension { file, checksums, .. } = get_extension(file);
        match convert_result(checksums.prepare_truncation(file, size as u64)) {
            ffi::SQLITE_OK => {
                file.methods.xTruncate.expect("every file has xTruncate")(file.handle, size)
            }
            code => code,
        }
    }
}

unsafe extern "C" fn get_file_size(file: *mut ffi::sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes a file with this method, and a valid `size`.
    unsafe { *size = get_extension(file).checksums.get_size_bytes() as i64 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: SQLite passes a file with this method, and does not use it afterwards.
    unsafe {
        let extension = ptr::read(get_extension(file));
        extension.file.methods.xClose.expect("every file has xClose")(file)
    }
}
