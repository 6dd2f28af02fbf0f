//! Faults that no input is known to cause, for the tests of real processes. A release build has none of this.

use std::fmt::Arguments;

#[cfg(not(debug_assertions))]
#[inline(always)]
pub fn inject_fault(_site: Arguments) {}

/// If the directory `FLOTILLA_FAULT_DIRECTORY` has a file named `site`, has the fault that the file names.
#[cfg(debug_assertions)]
pub fn inject_fault(site: Arguments) {
    use std::path::PathBuf;
    use std::sync::LazyLock;
    use std::time::Duration;

    static DIRECTORY: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("FLOTILLA_FAULT_DIRECTORY").map(PathBuf::from));

    fn overflow_stack(depth: u64) -> u64 {
        let frame = std::hint::black_box([depth; 512]);
        if frame[0] == u64::MAX {
            0
        } else {
            overflow_stack(depth + 1) + std::hint::black_box(frame)[1]
        }
    }

    let Some(directory) = &*DIRECTORY else { return };
    while let Ok(fault) = std::fs::read_to_string(directory.join(site.to_string())) {
        match fault.as_str() {
            "panic" => panic!("injected at {site}"),
            "stack-overflow" => _ = overflow_stack(0),
            // It ends when the file is removed.
            _ => std::thread::sleep(Duration::from_millis(50)),
        }
    }
}
