use std::borrow::Cow;
use std::ffi::{CStr, c_char, c_int};
use std::{ptr, slice};

use rusqlite::ffi;
use rusqlite::types::ValueRef;

use crate::like_guard::LikeGuard;
use crate::meter::Charge;
use crate::{Connection, Error, extension, scope};

const MAX_ENCODED_COLUMN_BYTES: usize = 8 << 10;

/// Owns a compiled statement. It must be dropped before its connection.
pub(crate) struct RawStatement(*mut ffi::sqlite3_stmt);

/// A statement between its uses.
pub(crate) struct CachedStatement {
    pub raw: RawStatement,
    columns: Option<EncodedColumns>,
}

struct EncodedColumns {
    bytes: Box<[u8]>,
    /// A recompilation may change the columns.
    recompilation_count: c_int,
    _charge: Charge,
}

impl From<RawStatement> for CachedStatement {
    fn from(raw: RawStatement) -> Self {
        Self { raw, columns: None }
    }
}

impl RawStatement {
    /// See `Connection::prefetch_state`.
    pub fn prefetch_program(&self) {
        // SAFETY: The statement is valid.
        unsafe { extension::flotilla_prefetch_statement(self.0) };
    }

    pub fn prepare(connection: &Connection, sql: &str) -> Result<Self, Error> {
        let size = c_int::try_from(sql.len())
            .map_err(|_| Error::new(ffi::SQLITE_TOOBIG, "statement too long"))?;
        let mut statement = Self(ptr::null_mut());
        connection.context.authorizer.borrow_mut().like_guard = LikeGuard::default();
        let (start, mut tail) = (sql.as_ptr().cast::<c_char>(), ptr::null());
        // SAFETY: The handle is open, and `start` has `size` bytes.
        connection.call(|| unsafe {
            ffi::sqlite3_prepare_v2(
                connection.get_handle(),
                start,
                size,
                &mut statement.0,
                &mut tail,
            )
        })?;
        if connection.context.authorizer.borrow().has_redefined_like {
            // SAFETY: The handle is open.
            unsafe { extension::flotilla_mark_like_as_constant(connection.get_handle()) };
        }
        if statement.0.is_null() || tail.addr() != start.addr() + sql.len() {
            let message = "the SQL text must be exactly one statement, without NUL characters";
            return Err(Error::new(ffi::SQLITE_ERROR, message));
        }
        Ok(statement)
    }
}

impl Drop for RawStatement {
    fn drop(&mut self) {
        // SAFETY: The pointer is null or a statement of an open connection.
        unsafe { ffi::sqlite3_finalize(self.0) };
    }
}

/// A statement in use. Parameters and columns are indexed from 0, and bound values live for `'a`.
///
/// A statement that is dropped before its last row keeps its changes. `abort` undoes them.
pub struct Statement<'a> {
    connection: &'a Connection,
    raw: RawStatement,
    columns: Option<EncodedColumns>,
    /// The key under which the statement returns to the connection's cache.
    cache_key: Option<Box<str>>,
    /// Makes `'a` invariant, so that `bind` accepts no shorter lifetime.
    bindings: std::marker::PhantomData<&'a mut &'a [u8]>,
}

impl<'a> Statement<'a> {
    pub(crate) fn new(
        connection: &'a Connection,
        statement: impl Into<CachedStatement>,
        cache_key: Option<Box<str>>,
    ) -> Self {
        let CachedStatement { raw, columns } = statement.into();
        Self { connection, raw, columns, cache_key, bindings: std::marker::PhantomData }
    }

    pub fn is_read_only(&self) -> bool {
        // SAFETY: The statement is valid.
        unsafe { ffi::sqlite3_stmt_readonly(self.raw.0) != 0 }
    }

    pub fn is_explain(&self) -> bool {
        // SAFETY: The statement is valid.
        unsafe { ffi::sqlite3_stmt_isexplain(self.raw.0) != 0 }
    }

    pub fn get_parameter_count(&self) -> usize {
        // SAFETY: The statement is valid.
        unsafe { ffi::sqlite3_bind_parameter_count(self.raw.0) as usize }
    }

    pub fn get_parameter_name(&self, index: usize) -> Option<Cow<'_, str>> {
        // SAFETY: SQLite checks the index. The name is valid until the next step.
        unsafe { convert_text(ffi::sqlite3_bind_parameter_name(self.raw.0, index as c_int + 1)) }
    }

    pub fn get_column_count(&self) -> usize {
        // SAFETY: The statement is valid.
        unsafe { ffi::sqlite3_column_count(self.raw.0) as usize }
    }

    pub fn get_column_name(&self, index: usize) -> Option<Cow<'_, str>> {
        // SAFETY: SQLite checks the index. The name is valid until the next step.
        unsafe { convert_text(ffi::sqlite3_column_name(self.raw.0, index as c_int)) }
    }

    pub fn get_declared_type(&self, index: usize) -> Option<Cow<'_, str>> {
        // SAFETY: SQLite checks the index. The type is valid until the next step.
        unsafe { convert_text(ffi::sqlite3_column_decltype(self.raw.0, index as c_int)) }
    }

    /// Returns the argument of `set_encoded_columns`, unless SQLite has recompiled the statement since.
    pub fn get_encoded_columns(&self) -> Option<&[u8]> {
        let columns = self.columns.as_ref()?;
        (columns.recompilation_count == self.get_recompilation_count()).then_some(&columns.bytes)
    }

    /// Keeps the caller's description of the columns for the statement's later uses, if it is cached. Each name and
    /// type is an allocation of its own, and so a cache miss.
    pub fn set_encoded_columns(&mut self, bytes: &[u8]) {
        if self.cache_key.is_some() && bytes.len() <= MAX_ENCODED_COLUMN_BYTES {
            let mut _charge = Charge::new(self.connection.context.meter.clone());
            _charge.grow_beyond_limit(bytes.len());
            let recompilation_count = self.get_recompilation_count();
            self.columns =
                Some(EncodedColumns { bytes: bytes.into(), recompilation_count, _charge });
        }
    }

    fn get_recompilation_count(&self) -> c_int {
        // SAFETY: The statement is valid.
        unsafe { ffi::sqlite3_stmt_status(self.raw.0, ffi::SQLITE_STMTSTATUS_REPREPARE, 0) }
    }

    pub fn bind(&mut self, index: usize, value: ValueRef<'a>) -> Result<(), Error> {
        let (statement, number) = (self.raw.0, index as c_int + 1);
        if let ValueRef::Text(bytes) | ValueRef::Blob(bytes) = value {
            self.connection.context.record_value_size(bytes.len());
        }
        // SAFETY: SQLite checks the index. The bytes outlive `self`, whose `drop` unbinds them. The
        // pointer of an empty slice is not null, so it does not bind NULL.
        let bind = || unsafe {
            match value {
                ValueRef::Null => ffi::sqlite3_bind_null(statement, number),
                ValueRef::Integer(integer) => ffi::sqlite3_bind_int64(statement, number, integer),
                ValueRef::Real(float) => ffi::sqlite3_bind_double(statement, number, float),
                ValueRef::Text(text) => {
                    let text = if text.is_empty() { &b"\0"[..0] } else { text };
                    let (start, size) = (text.as_ptr().cast(), text.len() as u64);
                    let encoding = ffi::SQLITE_UTF8 as u8;
                    ffi::sqlite3_bind_text64(statement, number, start, size, None, encoding)
                }
                ValueRef::Blob([]) => ffi::sqlite3_bind_zeroblob(statement, number, 0),
                ValueRef::Blob(blob) => {
                    let (start, size) = (blob.as_ptr().cast(), blob.len() as u64);
                    ffi::sqlite3_bind_blob64(statement, number, start, size, None)
                }
            }
        };
        self.connection.call(bind).map(drop)
    }

    /// Runs the statement up to its next row, and returns false at its end.
    pub fn step(&mut self) -> Result<bool, Error> {
        let running_statement = &self.connection.context.running_statement;
        running_statement.set(self.raw.0);
        // SAFETY: The statement is valid.
        let code = self.connection.call(|| unsafe { ffi::sqlite3_step(self.raw.0) });
        running_statement.set(ptr::null_mut());
        Ok(code? == ffi::SQLITE_ROW)
    }

    /// Ends the statement. If it writes and is unfinished, SQLite rolls back the whole transaction.
    pub fn abort(mut self) {
        // An EXPLAIN counts as its statement's kind, and ignores an interrupt after its last row.
        let is_write = !self.is_read_only() && !self.is_explain();
        // SAFETY: The statement is valid.
        if is_write && unsafe { ffi::sqlite3_stmt_busy(self.raw.0) } != 0 {
            // SAFETY: The handle is open. SQLite clears the flag when it starts the next statement.
            unsafe { ffi::sqlite3_interrupt(self.connection.get_handle()) };
            // The step fails before its first opcode.
            drop(self.step());
        }
    }

    /// Returns a column of the current row.
    pub fn get_value(&self, index: usize) -> Result<ValueRef<'_>, Error> {
        let mut value = ValueRef::Null;
        // SAFETY: The statement is valid, and SQLite checks the index.
        let column_type = unsafe { ffi::sqlite3_column_type(self.raw.0, index as c_int) };
        if !matches!(column_type, ffi::SQLITE_TEXT | ffi::SQLITE_BLOB) {
            // SAFETY: The statement is valid, and the value borrows nothing.
            let value = unsafe { read_column(self.raw.0, index) };
            return Ok(value.expect("a number needs no allocation"));
        }
        // SAFETY: The statement is valid, and cannot be stepped while the value is borrowed.
        self.connection.call(|| match unsafe { read_column(self.raw.0, index) } {
            Some(column) => {
                value = column;
                ffi::SQLITE_OK
            }
            None => ffi::SQLITE_NOMEM,
        })?;
        Ok(value)
    }
}

/// Returns a column of the current row, or `None` if expanding a zeroblob or converting UTF-16 fails to
/// allocate.
///
/// # Safety
/// `statement` is valid, and is neither stepped nor reset during `'a`.
pub unsafe fn read_column<'a>(
    statement: *mut ffi::sqlite3_stmt,
    index: usize,
) -> Option<ValueRef<'a>> {
    let index = index as c_int;
    // SAFETY: SQLite checks the index. Each value is read as its own type, so the bytes stay valid
    // until the next step.
    unsafe {
        let get_bytes = |start: *const u8| match start.is_null() {
            true => (ffi::sqlite3_errcode(ffi::sqlite3_db_handle(statement)) != ffi::SQLITE_NOMEM)
                .then_some(&[][..]),
            false => {
                let length = ffi::sqlite3_column_bytes(statement, index) as usize;
                Some(slice::from_raw_parts(start, length))
            }
        };
        Some(match ffi::sqlite3_column_type(statement, index) {
            ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_column_int64(statement, index)),
            ffi::SQLITE_FLOAT => ValueRef::Real(ffi::sqlite3_column_double(statement, index)),
            ffi::SQLITE_TEXT => {
                ValueRef::Text(get_bytes(ffi::sqlite3_column_text(statement, index))?)
            }
            ffi::SQLITE_BLOB => {
                ValueRef::Blob(get_bytes(ffi::sqlite3_column_blob(statement, index).cast())?)
            }
            _ => ValueRef::Null,
        })
    }
}

impl Drop for Statement<'_> {
    fn drop(&mut self) {
        let context = &self.connection.context;
        // SAFETY: The statement and its handle are valid. The result code repeats that of the last step.
        scope::enter(context, || unsafe {
            ffi::sqlite3_reset(self.raw.0);
            ffi::sqlite3_clear_bindings(self.raw.0);
            extension::flotilla_end_implicit_transaction(self.connection.get_handle());
        });
        context.take_cause();
        context.has_call_committed.set(false);
        if let Some(key) = self.cache_key.take() {
            let raw = std::mem::replace(&mut self.raw, RawStatement(ptr::null_mut()));
            let statement = CachedStatement { raw, columns: self.columns.take() };
            self.connection.statements.borrow_mut().insert(key, statement);
        }
    }
}

/// # Safety
/// `text` is null or a C string that is valid for `'a`.
unsafe fn convert_text<'a>(text: *const c_char) -> Option<Cow<'a, str>> {
    // SAFETY: The caller guarantees it.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy())
}
