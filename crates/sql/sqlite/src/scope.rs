//! Tells SQLite's global callbacks, which have no user pointer, which connection is running.

use std::cell::Cell;
use std::ptr;
use std::sync::Arc;

use crate::MemoryAccount;
use crate::context::Context;
use crate::meter::Meter;

#[derive(Clone, Copy)]
struct Scope {
    context: *const Context,
    meter: *const Arc<Meter>,
    /// The stack's position when the scope began, or 0. The stack grows downward.
    stack_address: usize,
}

const EMPTY_SCOPE: Scope = Scope { context: ptr::null(), meter: ptr::null(), stack_address: 0 };

/// Half of a SQL thread's stack. SQLite limits the nesting within a statement, but not that of virtual
/// tables, each of which can compile or run a statement on the next.
pub(crate) const MAX_STACK_BYTES: usize = 8 << 20;

thread_local! {
    static CURRENT_SCOPE: Cell<Scope> = const { Cell::new(EMPTY_SCOPE) };
}

fn run_in_scope<T>(scope: Scope, function: impl FnOnce() -> T) -> T {
    struct Guard(Scope);

    impl Drop for Guard {
        fn drop(&mut self) {
            CURRENT_SCOPE.set(self.0);
        }
    }

    let _guard = Guard(CURRENT_SCOPE.replace(scope));
    function()
}

/// Runs `function`, which calls SQLite on the connection of `context`.
pub(crate) fn enter<T>(context: &Context, function: impl FnOnce() -> T) -> T {
    run_in_scope(
        Scope { context, meter: &context.meter, stack_address: get_stack_address() },
        function,
    )
}

/// Runs `function`, which may block. The simulator then runs other jobs on this thread.
pub(crate) fn leave<T>(function: impl FnOnce() -> T) -> T {
    run_in_scope(EMPTY_SCOPE, function)
}

pub(crate) fn with_context<T>(function: impl FnOnce(&Context) -> T) -> Option<T> {
    // SAFETY: A non-null pointer is borrowed by a call of `enter` further up this stack.
    unsafe { CURRENT_SCOPE.get().context.as_ref() }.map(function)
}

pub(crate) fn get_meter() -> Option<Arc<Meter>> {
    // SAFETY: A non-null pointer is borrowed by a caller of `run_in_scope` further up this stack.
    unsafe { CURRENT_SCOPE.get().meter.as_ref() }.cloned()
}

pub(crate) fn is_stack_exhausted() -> bool {
    CURRENT_SCOPE.get().stack_address > get_stack_address() + MAX_STACK_BYTES
}

fn get_stack_address() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

/// Runs `function`, in which plain `rusqlite` connections get `SQLITE_NOMEM` at the limits of `account`
/// and of the stack.
pub fn run_with_memory_limit<T>(account: &Arc<MemoryAccount>, function: impl FnOnce() -> T) -> T {
    let meter = Meter::new(account);
    let stack_address = get_stack_address();
    run_in_scope(Scope { context: ptr::null(), meter: &meter, stack_address }, function)
}
