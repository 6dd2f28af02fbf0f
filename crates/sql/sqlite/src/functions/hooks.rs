//! The interface of `build/libsql.c`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use rusqlite::ffi;

use super::aggregate::{AGGREGATES, Accumulator, Aggregate};
use super::call::{Call, Exit, set_result};
use super::{FUNCTIONS, Function, TABLE_FUNCTIONS, VARIADIC, table, vector};

unsafe extern "C" {
    fn flotilla_add_builtin_function(
        name: *const c_char,
        argument_count: c_int,
        is_deterministic: c_int,
        user_data: *const c_void,
        call: unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value),
        finalize: Option<unsafe extern "C" fn(*mut ffi::sqlite3_context)>,
    );
}

/// # Safety
/// SQLite calls this while it initializes itself.
pub(crate) unsafe extern "C" fn add_builtin_functions() {
    for function in FUNCTIONS.iter().copied().flatten() {
        let (min_count, max_count) = function.argument_counts.clone().into_inner();
        let counts =
            if max_count == VARIADIC { -1..=-1 } else { min_count as c_int..=max_count as c_int };
        for count in counts {
            for name in function.names {
                // SAFETY: The name and the function are static.
                unsafe {
                    flotilla_add_builtin_function(
                        name.as_ptr(),
                        count,
                        function.is_deterministic.into(),
                        ptr::from_ref(function).cast(),
                        call_function,
                        None,
                    );
                }
            }
        }
    }
    for aggregate in &AGGREGATES {
        let (name, user_data) = (aggregate.name.as_ptr(), ptr::from_ref(aggregate).cast());
        // SAFETY: The aggregate is static.
        unsafe {
            flotilla_add_builtin_function(name, 1, 0, user_data, add_row, Some(finalize_aggregate));
        }
    }
}

unsafe extern "C" fn add_row(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: The user data is a static `Aggregate`. SQLite aligns the state to 8 bytes and zeroes it,
    // which is a valid `Accumulator`.
    unsafe {
        let aggregate = &*ffi::sqlite3_user_data(context).cast::<Aggregate>();
        let state = ffi::sqlite3_aggregate_context(context, size_of::<Accumulator>() as c_int);
        let call = Call::new(ffi::sqlite3_context_db_handle(context), argument_count, arguments);
        let result = match state.cast::<Accumulator>().as_mut() {
            Some(accumulator) => (aggregate.add_row)(accumulator, &call),
            None => Err(Exit::from_code(ffi::SQLITE_NOMEM)),
        };
        if let Err(error @ Exit::Error(_)) = result {
            set_result(context, Err(error));
        }
    }
}

unsafe extern "C" fn finalize_aggregate(context: *mut ffi::sqlite3_context) {
    // SAFETY: As in `add_row`. The state is null if there was no row.
    unsafe {
        let aggregate = &*ffi::sqlite3_user_data(context).cast::<Aggregate>();
        let state = ffi::sqlite3_aggregate_context(context, 0).cast::<Accumulator>();
        let accumulator = state.as_ref().copied().unwrap_or_default();
        set_result(context, Ok((aggregate.get_result)(&accumulator)));
    }
}

unsafe extern "C" fn call_function(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: The user data is a static `Function`, and the rest are SQLite's arguments.
    unsafe {
        let function = &*ffi::sqlite3_user_data(context).cast::<Function>();
        let call = Call::new(ffi::sqlite3_context_db_handle(context), argument_count, arguments);
        let result = match function.argument_counts.contains(&call.get_argument_count()) {
            true => (function.evaluate)(&call),
            false => Err(Exit::from_message(format!(
                "wrong number of arguments to function {}()",
                function.names[0].to_string_lossy()
            ))),
        };
        set_result(context, result);
    }
}

/// Returns null unless `name` is a table-valued function of ours.
///
/// # Safety
/// `name` is a C string, and `user_data` is writable.
pub(crate) unsafe extern "C" fn find_module(
    name: *const c_char,
    user_data: *mut *const c_void,
) -> *const ffi::sqlite3_module {
    // SAFETY: The caller guarantees it.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let mut functions = TABLE_FUNCTIONS.iter();
    match functions.find(|function| name.eq_ignore_ascii_case(function.name.as_bytes())) {
        Some(function) => {
            // SAFETY: The caller guarantees it.
            unsafe { user_data.write(ptr::from_ref(function).cast()) };
            &raw const table::MODULE
        }
        None => ptr::null(),
    }
}

/// # Safety
/// `column_type` is a C string.
pub(crate) unsafe extern "C" fn is_vector_type(column_type: *const c_char) -> c_int {
    // SAFETY: The caller guarantees it.
    let column_type = unsafe { CStr::from_ptr(column_type) }.to_string_lossy();
    vector::parse_column_type(&column_type).is_some().into()
}
