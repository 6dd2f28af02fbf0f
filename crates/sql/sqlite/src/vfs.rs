//! The VFS. It opens no path: the main file is the connection's `PageFile`, and every other file is a
//! `TemporaryFile`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::Once;
use std::{mem, ptr, slice};

use rusqlite::ffi;

use crate::context::Context;
use crate::temporary_file::TemporaryFile;
use crate::{Error, Reuse, extension, scope};

pub(crate) const VFS_NAME: &CStr = c"flotilla";

/// The Julian day of the Unix epoch, in milliseconds.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

/// `FLOTILLA_READ_COMMITTED_PAGE` of `build/extension.c`.
const READ_COMMITTED_PAGE: c_int = 1000;

/// `FlotillaPage` of `build/extension.c`.
#[repr(C)]
struct PageRead {
    page_number: u32,
    buffer: *mut u8,
}

#[repr(C)]
struct File {
    base: ffi::sqlite3_file,
    /// Outlives the file, which is closed with its connection at the latest.
    context: *const Context,
    /// `None` for the main database file.
    temporary: Option<TemporaryFile>,
    is_journal: bool,
}

static IO_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

pub(crate) fn register_vfs() {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        let vfs = ffi::sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<File>() as c_int,
            mxPathname: 64,
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(get_full_pathname),
            xCurrentTimeInt64: Some(get_current_time),
            // SAFETY: The remaining fields are nullable pointers. SQLite calls those methods only on
            // the default VFS, for extensions, or from a busy handler, and none of these applies.
            ..unsafe { mem::zeroed() }
        };
        // SAFETY: The structure is leaked, so it stays valid.
        let code = unsafe { ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0) };
        assert_eq!(code, ffi::SQLITE_OK, "sqlite3_vfs_register failed");
    });
}

unsafe extern "C" fn open_file(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let is_main = flags & ffi::SQLITE_OPEN_MAIN_DB != 0;
    // Any other named file is an on-disk journal or a WAL, which would bypass page capture.
    let opened_file = scope::with_context(|context| File {
        base: ffi::sqlite3_file { pMethods: &IO_METHODS },
        context,
        temporary: name.is_null().then(|| TemporaryFile::new(context.meter.clone())),
        is_journal: flags & (ffi::SQLITE_OPEN_TEMP_JOURNAL | ffi::SQLITE_OPEN_SUBJOURNAL) != 0,
    });
    // SAFETY: `file` has `szOsFile` bytes with 8-byte alignment. `output_flags` is valid or null.
    unsafe {
        let Some(opened_file) = opened_file.filter(|_| is_main || name.is_null()) else {
            (*file).pMethods = ptr::null();
            return ffi::SQLITE_CANTOPEN;
        };
        file.cast::<File>().write(opened_file);
        if let Some(output_flags) = output_flags.as_mut() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn delete_file(_: *mut ffi::sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_access(
    _: *mut ffi::sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { exists.write(0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_pathname(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string, and `output` has `capacity` bytes.
    unsafe { ffi::sqlite3_snprintf(capacity, output, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_current_time(_: *mut ffi::sqlite3_vfs, output: *mut i64) -> c_int {
    let Some(time) = scope::with_context(|context| context.runtime.borrow().get_unix_time()) else {
        return ffi::SQLITE_ERROR;
    };
    // SAFETY: SQLite passes a valid pointer.
    unsafe { output.write(UNIX_EPOCH_JULIAN_MS + time.as_millis() as i64) };
    ffi::SQLITE_OK
}

/// Calls `operation` with the temporary file, or with `None` for the main file. An error becomes the
/// cause of the statement's failure, and SQLite gets `error_code`.
///
/// # Safety
/// `file` was opened by `open_file`, and is not closed.
unsafe fn access_file(
    file: *mut ffi::sqlite3_file,
    error_code: c_int,
    operation: impl FnOnce(&Context, Option<&mut TemporaryFile>) -> Result<c_int, Error>,
) -> c_int {
    // SAFETY: SQLite uses a file from one thread at a time, and does not call it reentrantly.
    let (file, context) = unsafe { (&mut *file.cast::<File>(), &*(*file.cast::<File>()).context) };
    operation(context, file.temporary.as_mut()).unwrap_or_else(|error| {
        context.set_cause(error);
        error_code
    })
}

unsafe extern "C" fn close_file(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: SQLite closes each open file once.
    unsafe { file.cast::<File>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: The file is open. `buffer` has `size` bytes, which a temporary file gets after they are initialized.
    unsafe {
        let buffer = slice::from_raw_parts_mut(buffer.cast::<MaybeUninit<u8>>(), size as usize);
        let is_journal = (*file.cast::<File>()).is_journal;
        access_file(file, ffi::SQLITE_IOERR_READ, |context, temporary| {
            // Only a rollback reads a journal, and it must end after the deadline too.
            if is_journal {
                context.record_rollback_work(buffer.len())?;
            } else if !context.record_work(buffer.len()) {
                return Ok(ffi::SQLITE_IOERR_READ);
            }
            let is_complete = match temporary {
                Some(temporary) => {
                    buffer.fill(MaybeUninit::new(0));
                    temporary.read(offset as u64, buffer.assume_init_mut())?
                }
                None => context.file.borrow().read(offset as u64, buffer)?,
            };
            context.interrupt_after_deadline();
            Ok(if is_complete { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
        })
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    data: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: The file is open, and `data` has `size` bytes.
    unsafe {
        let data = slice::from_raw_parts(data.cast(), size as usize);
        access_file(file, ffi::SQLITE_FULL, |context, temporary| {
            // A rollback needs the writes, so they only yield.
            context.record_work(data.len());
            match temporary {
                Some(temporary) => temporary.write(offset as u64, data)?,
                None => context.file.borrow_mut().write(offset as u64, data)?,
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn truncate_file(file: *mut ffi::sqlite3_file, size: i64) -> c_int {
    // SAFETY: The file is open.
    unsafe {
        access_file(file, ffi::SQLITE_IOERR_TRUNCATE, |context, temporary| {
            match temporary {
                Some(temporary) => temporary.resize(size as u64)?,
                None => context.file.borrow_mut().truncate(size as u64)?,
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn get_file_size(file: *mut ffi::sqlite3_file, output: *mut i64) -> c_int {
    // SAFETY: The file is open, and `output` is valid.
    unsafe {
        access_file(file, ffi::SQLITE_IOERR_FSTAT, |context, temporary| {
            let size = match temporary {
                Some(temporary) => temporary.get_size(),
                None => context.file.borrow().get_size(),
            };
            output.write(size as i64);
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn lock_file(file: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    // SAFETY: The file is open.
    unsafe {
        access_file(file, ffi::SQLITE_BUSY, |context, temporary| {
            if temporary.is_none() {
                context.file.borrow_mut().lock(level)?;
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn unlock_file(file: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    // SAFETY: The file is open.
    unsafe {
        access_file(file, ffi::SQLITE_IOERR_UNLOCK, |context, temporary| {
            if temporary.is_none() {
                context.file.borrow_mut().unlock(level);
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn control_file(
    file: *mut ffi::sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    if operation == READ_COMMITTED_PAGE {
        // SAFETY: The file is open, and the patch passes this type.
        return unsafe { read_committed_page(file, &*argument.cast()) };
    }
    // `xSync` is no commit point: it also fires on a rollback, and before a commit's truncation.
    if operation != ffi::SQLITE_FCNTL_COMMIT_PHASETWO {
        return ffi::SQLITE_NOTFOUND;
    }
    // SAFETY: The file is open.
    unsafe {
        access_file(file, ffi::SQLITE_IOERR, |context, temporary| {
            if temporary.is_none() {
                // A query continues after the commit of a statement that it has run, as FTS4's `optimize` does.
                let is_nested = extension::flotilla_is_nested_call(context.running_statement.get());
                context.has_call_committed.set(is_nested == 0);
                context.file.borrow_mut().commit()?;
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

/// # Safety
/// `file` is the open main file, and the buffer of `read` has the size of a page.
unsafe fn read_committed_page(file: *mut ffi::sqlite3_file, read: &PageRead) -> c_int {
    // SAFETY: The caller guarantees it.
    unsafe {
        access_file(file, ffi::SQLITE_IOERR_READ, |context, _| {
            // Only the drop of a connection rolls back outside its scope. It needs no page, and must not block.
            if scope::with_context(|current| ptr::eq(current, context)) != Some(true) {
                return Ok(ffi::SQLITE_IOERR_READ);
            }
            let page = context.file.borrow().read_committed_page(read.page_number);
            let page = page.inspect_err(|_| context.restrict_reuse(Reuse::Never))?;
            context.record_rollback_work(page.len())?;
            read.buffer.copy_from_nonoverlapping(page.as_ptr(), page.len());
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn sync_file(_: *mut ffi::sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut ffi::sqlite3_file, output: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { output.write(0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_sector_size(_: *mut ffi::sqlite3_file) -> c_int {
    512
}

unsafe extern "C" fn get_device_characteristics(_: *mut ffi::sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
