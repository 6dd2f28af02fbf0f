//! Maps the program's code with huge pages (`journal/request-path.md`).

use std::io;

/// Moves the code into huge pages of the page cache, which all processes of the program share. A request runs
/// through hundreds of small pages, and each TLB miss in a virtual machine walks two page tables.
///
/// Fails before Linux 6.1, on a file system without huge pages, or if the linker has not aligned the code.
#[expect(unsafe_code, reason = "rustix does not wrap MADV_COLLAPSE")]
pub fn collapse_code_pages() -> io::Result<()> {
    const MADV_COLLAPSE: libc::c_int = 25;
    let address = collapse_code_pages as fn() -> _ as usize;
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mappings = std::fs::read_to_string("/proc/self/maps")?;
    let code = mappings.lines().filter_map(parse_range).find(|range| range.contains(&address));
    let code = code.ok_or(io::ErrorKind::NotFound)?;
    // SAFETY: The advice changes neither the contents nor the protection of the range.
    match unsafe { libc::madvise(code.start as *mut libc::c_void, code.len(), MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
