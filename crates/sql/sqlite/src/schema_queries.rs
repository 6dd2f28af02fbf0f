//! The interface of `build/schema_queries.c`, which reads SQLite's parsed schema. SQL on the pragmas would compile a
//! statement for each table, and cannot see inside an expression.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr;

use rusqlite::ffi::sqlite3;

use crate::{Connection, Error, Reuse};

type Name = *const c_char;

unsafe extern "C" {
    fn flotilla_load_schema(handle: *mut sqlite3) -> c_int;
    fn flotilla_find_table_schema(handle: *mut sqlite3, schema: Name, table: Name) -> Name;
    fn flotilla_find_missing_module(handle: *mut sqlite3, schema: Name, table: Name) -> Name;
    fn flotilla_visit_children(
        handle: *mut sqlite3,
        schema: Name,
        parent: Name,
        visit: unsafe extern "C" fn(*mut c_void, Name),
        argument: *mut c_void,
    );
    pub(crate) fn flotilla_find_stored_like(handle: *mut sqlite3, schema: Name, name: Name)
    -> Name;
    fn flotilla_find_unbound_name(
        handle: *mut sqlite3,
        schema: Name,
        table: Name,
        column: Name,
        includes_strings: c_int,
    ) -> Name;
    fn flotilla_set_placeholder_module(
        handle: *mut sqlite3,
        name: Name,
        is_registered: c_int,
    ) -> c_int;
}

/// A table as a statement names it.
pub(crate) struct TableName {
    pub schema: Option<String>,
    pub name: String,
}

/// A name with a NUL becomes empty. SQLite refuses its statement anyway.
pub(crate) fn convert_name(name: &str) -> CString {
    CString::new(name).unwrap_or_default()
}

impl Connection {
    /// Returns the schema that has the ordinary table `table`.
    pub(crate) fn find_table_schema(&self, table: &TableName) -> Result<Option<String>, Error> {
        // SAFETY: See `search_schema`.
        self.search_schema(table, |handle, schema, name| unsafe {
            flotilla_find_table_schema(handle, schema, name)
        })
    }

    /// Returns the module of the virtual table `table`, if no such module exists.
    pub(crate) fn find_missing_module(&self, table: &TableName) -> Result<Option<String>, Error> {
        // SAFETY: See `search_schema`.
        self.search_schema(table, |handle, schema, name| unsafe {
            flotilla_find_missing_module(handle, schema, name)
        })
    }

    /// Returns an index or a generated column of `table` in which `column` is a boolean, the rowid or, with
    /// `includes_strings`, a double-quoted string.
    pub(crate) fn find_unbound_name(
        &self,
        table: &TableName,
        column: &str,
        includes_strings: bool,
    ) -> Result<Option<String>, Error> {
        let column = convert_name(column);
        // SAFETY: See `search_schema`. `column` is a C string.
        self.search_schema(table, |handle, schema, name| unsafe {
            flotilla_find_unbound_name(
                handle,
                schema,
                name,
                column.as_ptr(),
                includes_strings.into(),
            )
        })
    }

    /// Returns the tables of `schema`, which is `main` or `temp`, that reference the name `parent`.
    pub(crate) fn list_children(
        &self,
        schema: &str,
        parent: &str,
    ) -> Result<BTreeSet<String>, Error> {
        unsafe extern "C" fn add_child(children: *mut c_void, name: Name) {
            // SAFETY: `list_children` passes its set, and SQLite a C string.
            let (children, name) =
                unsafe { (&mut *children.cast::<BTreeSet<String>>(), CStr::from_ptr(name)) };
            children.insert(name.to_string_lossy().into_owned());
        }

        assert!(matches!(schema, "main" | "temp"), "{schema} is not a schema");
        let mut children = BTreeSet::new();
        let table = TableName { schema: Some(schema.to_owned()), name: parent.to_owned() };
        self.search_schema(&table, |handle, schema, name| {
            // SAFETY: See `search_schema`. The schema exists, and `children` outlives the call.
            unsafe {
                flotilla_visit_children(handle, schema, name, add_child, (&raw mut children).cast())
            };
            ptr::null()
        })?;
        Ok(children)
    }

    /// Runs `function`, during which a table of the missing module `module` can be dropped.
    pub(crate) fn run_with_placeholder_module<E: From<Error>>(
        &self,
        module: &str,
        function: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        self.context.restrict_reuse(Reuse::Never);
        let module = convert_name(module);
        let set_module = |is_registered: bool| {
            // SAFETY: The handle is open, and SQLite copies the name.
            self.call(|| unsafe {
                flotilla_set_placeholder_module(
                    self.get_handle(),
                    module.as_ptr(),
                    is_registered.into(),
                )
            })
        };
        set_module(true)?;
        let result = function();
        // The removal allocates nothing, and its result code can only repeat an error of `function`.
        drop(set_module(false));
        result
    }

    /// Calls `search` with the open handle, whose schema is parsed, and with two C strings, of which the schema's may
    /// be null. `search` returns a C string of that schema, or null.
    fn search_schema(
        &self,
        table: &TableName,
        search: impl FnOnce(*mut sqlite3, Name, Name) -> Name,
    ) -> Result<Option<String>, Error> {
        self.verify_schema()?;
        // SAFETY: The handle is open.
        self.call(|| unsafe { flotilla_load_schema(self.get_handle()) })?;
        let (schema, name) = (table.schema.as_deref().map(convert_name), convert_name(&table.name));
        let schema = schema.as_deref().map_or(ptr::null(), CStr::as_ptr);
        let result = search(self.get_handle(), schema, name.as_ptr());
        // SAFETY: The schema has not changed since `search`.
        Ok((!result.is_null())
            .then(|| unsafe { CStr::from_ptr(result) }.to_string_lossy().into_owned()))
    }
}
