//! `text REGEXP pattern`, which SQLite calls as `regexp(pattern, text)`. It uses the C interface, because
//! `rusqlite` panics when reading an argument passes the memory limit.

use std::ffi::{c_int, c_void};
use std::fmt::Display;
use std::{ptr, slice};

use regex_automata::Input;
use regex_automata::meta::{Cache, Regex};
use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::look::Look;
use regex_syntax::ast::parse::Parser;
use regex_syntax::hir::Hir;
use regex_syntax::hir::translate::TranslatorBuilder;
use rusqlite::ffi;

use crate::extension::flotilla_charge_work;
use crate::handle::MAX_PATTERN_BYTES;
use crate::meter::Charge;
use crate::regexp_cost::estimate_translation;
use crate::{Error, python_pattern, scope};

/// The limits on an automaton, and on the cache of a lazy DFA. Each is charged in full, so the larger applies only
/// to patterns that need it.
const SIZE_LIMITS: [usize; 2] = [128 << 10, 4 << 20];
/// Ours, and the library's for a forward search, a reverse search, and a reverse search from an inner literal.
const MAX_AUTOMATON_COUNT: usize = 4;
/// One for each automaton of the library.
const MAX_CACHE_COUNT: usize = 3;
/// The sets of states of the library's PikeVM and of `simulate_automaton`.
const SEARCH_BYTES_PER_STATE: usize = 96;
/// The library's fixed limit on the table of its backtracker.
const BACKTRACKER_BYTES: usize = 256 << 10;
/// The library's search cannot be interrupted, and its worst case is the product of the number of states
/// and the text's length. Above this product, `simulate_automaton` searches instead.
const MAX_UNINTERRUPTED_WORK: usize = 1 << 25;
/// Case folding cannot be interrupted either. This is 240 classes of all characters.
const MAX_FOLDED_CODE_POINT_COUNT: usize = 1 << 28;

struct CompiledPattern {
    automaton: NFA,
    regex: Regex,
    cache: Cache,
    is_python: bool,
    _charge: Option<Charge>,
}

fn create_pattern_error(cause: impl Display) -> Error {
    Error::new(ffi::SQLITE_ERROR, format!("invalid REGEXP pattern: {cause}"))
}

/// Returns the expression, with the charge for its memory.
fn parse_pattern(pattern: &[u8]) -> Result<(Hir, Option<Charge>), Error> {
    let pattern = String::from_utf8_lossy(pattern);
    let tree = Parser::new().parse(&pattern).map_err(create_pattern_error)?;
    let cost = estimate_translation(&pattern, &tree);
    if cost.folded_code_point_count > MAX_FOLDED_CODE_POINT_COUNT {
        return Err(create_pattern_error(format!(
            "its classes need the case folding of over {MAX_FOLDED_CODE_POINT_COUNT} code points"
        )));
    }
    let mut charge = scope::get_meter().map(Charge::new);
    charge.as_mut().map_or(Ok(()), |charge| charge.grow(cost.memory_bytes))?;
    let expression = TranslatorBuilder::new().utf8(false).build().translate(&pattern, &tree);
    Ok((expression.map_err(create_pattern_error)?, charge))
}

/// Returns the charge for a compiled pattern and its searches.
fn estimate_search_bytes(automaton: &NFA, regex: &Regex, size_limit: usize) -> usize {
    automaton.memory_usage()
        + regex.memory_usage()
        + MAX_CACHE_COUNT * size_limit
        + SEARCH_BYTES_PER_STATE * automaton.states().len()
        + BACKTRACKER_BYTES
}

impl CompiledPattern {
    fn compile(pattern: &[u8]) -> Result<Self, Error> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(create_pattern_error(format!(
                "it is longer than {MAX_PATTERN_BYTES} bytes"
            )));
        }
        let is_python = pattern.starts_with(python_pattern::PREFIX.as_bytes());
        let (expression, _expression_charge) = match is_python {
            true => {
                let pattern = python_pattern::translate_pattern(&String::from_utf8_lossy(pattern));
                parse_pattern(pattern.map_err(create_pattern_error)?.as_bytes())?
            }
            false => parse_pattern(pattern)?,
        };
        let mut charge = scope::get_meter().map(Charge::new);
        for size_limit in SIZE_LIMITS {
            let build_bytes = MAX_AUTOMATON_COUNT * size_limit;
            charge.as_mut().map_or(Ok(()), |charge| charge.grow(build_bytes))?;
            let automaton_config = NFA::config()
                .utf8(false)
                .which_captures(WhichCaptures::None)
                .nfa_size_limit(Some(size_limit));
            // With capture groups, the PikeVM takes memory for each pair of a state and a group.
            let regex_config = Regex::config()
                .utf8_empty(false)
                .which_captures(WhichCaptures::Implicit)
                .onepass(false)
                .nfa_size_limit(Some(size_limit))
                .hybrid_cache_capacity(size_limit);
            let mut compiler = thompson::Compiler::new();
            if let Ok(automaton) = compiler.configure(automaton_config).build_from_hir(&expression)
                && let Ok(regex) =
                    Regex::builder().configure(regex_config).build_from_hir(&expression)
            {
                let size_bytes = estimate_search_bytes(&automaton, &regex, size_limit);
                if let Some(charge) = &mut charge {
                    charge.shrink(size_bytes);
                    charge.grow(size_bytes)?;
                }
                let cache = regex.create_cache();
                return Ok(Self { automaton, regex, cache, is_python, _charge: charge });
            }
        }
        let size_limit = SIZE_LIMITS[1];
        Err(create_pattern_error(format!(
            "it exceeds the compiled size limit of {size_limit} bytes"
        )))
    }

    /// Returns `None` once `charge_work` has returned false.
    fn match_text(&mut self, text: &[u8], charge_work: impl Fn(usize) -> bool) -> Option<bool> {
        let max_work = self.automaton.states().len() * text.len();
        if max_work > MAX_UNINTERRUPTED_WORK
            || self.is_python
                && python_pattern::has_other_assertions(self.automaton.look_set_any(), text)
        {
            return simulate_automaton(self, text, charge_work);
        }
        let input = Input::new(text).earliest(true);
        charge_work(max_work)
            .then(|| self.regex.search_half_with(&mut self.cache, &input).is_some())
    }
}

/// Follows all paths of the automaton at once. Returns `None` once `charge_work` has returned false.
fn simulate_automaton(
    CompiledPattern { automaton, is_python, .. }: &CompiledPattern,
    text: &[u8],
    charge_work: impl Fn(usize) -> bool,
) -> Option<bool> {
    const WORK_PER_STATE: usize = 8;
    let match_assertion = |look: Look, offset| match is_python {
        true => python_pattern::match_assertion(look, text, offset),
        false => automaton.look_matcher().matches(look, text, offset),
    };
    let mut last_visit_offsets = vec![usize::MAX; automaton.states().len()];
    let (mut states, mut next_states) = (vec![automaton.start_unanchored()], Vec::new());
    for offset in 0..=text.len() {
        let mut work = 0;
        while let Some(state) = states.pop() {
            work += WORK_PER_STATE;
            if std::mem::replace(&mut last_visit_offsets[state.as_usize()], offset) == offset {
                continue;
            }
            match automaton.state(state) {
                State::ByteRange { trans } => {
                    next_states.extend(trans.matches(text, offset).then_some(trans.next));
                }
                State::Sparse(transitions) => next_states.extend(transitions.matches(text, offset)),
                State::Dense(transitions) => next_states.extend(transitions.matches(text, offset)),
                State::Look { look, next } => {
                    states.extend(match_assertion(*look, offset).then_some(*next));
                }
                State::Union { alternates } => states.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => states.extend([alt1, alt2]),
                State::Capture { next, .. } => states.push(*next),
                State::Fail => {}
                State::Match { .. } => return Some(true),
            }
        }
        if next_states.is_empty() {
            break;
        }
        charge_work(work).then_some(())?;
        std::mem::swap(&mut states, &mut next_states);
    }
    Some(false)
}

/// Adds `regexp`, which a schema may use, to any connection.
pub fn register_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    // SAFETY: The handle is open, and `call_regexp` expects two arguments.
    let code = unsafe {
        ffi::sqlite3_create_function_v2(
            connection.handle(),
            c"regexp".as_ptr(),
            2,
            ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS | ffi::SQLITE_DETERMINISTIC,
            ptr::null_mut(),
            Some(call_regexp),
            None,
            None,
            None,
        )
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

unsafe extern "C" fn call_regexp(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: There are two arguments, whose text is valid during the call. The auxiliary data of argument
    // 0 is a `CompiledPattern`, which SQLite keeps while the pattern is constant. SQLite copies a message.
    unsafe {
        let [pattern, text] = [*arguments, *arguments.add(1)];
        if [pattern, text].iter().any(|&value| ffi::sqlite3_value_type(value) == ffi::SQLITE_NULL) {
            return;
        }
        let get_text = |value| {
            let start = ffi::sqlite3_value_text(value);
            if start.is_null() {
                return Err(Error::new(ffi::SQLITE_NOMEM, "out of memory"));
            }
            Ok(slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize))
        };
        let handle = ffi::sqlite3_context_db_handle(call);
        let charge_work = |work: usize| flotilla_charge_work(handle, work as i64) == 0;
        let evaluate = || -> Result<Option<bool>, Error> {
            if let Some(compiled) =
                ffi::sqlite3_get_auxdata(call, 0).cast::<CompiledPattern>().as_mut()
            {
                return Ok(compiled.match_text(get_text(text)?, charge_work));
            }
            // A pattern that differs in each row is compiled for each, in up to milliseconds.
            if !charge_work(SIZE_LIMITS[1]) {
                return Ok(None);
            }
            let mut compiled = Box::new(CompiledPattern::compile(get_text(pattern)?)?);
            let result = compiled.match_text(get_text(text)?, charge_work);
            ffi::sqlite3_set_auxdata(call, 0, Box::into_raw(compiled).cast(), Some(drop_pattern));
            Ok(result)
        };
        match evaluate() {
            Ok(Some(is_match)) => ffi::sqlite3_result_int(call, is_match.into()),
            Ok(None) => ffi::sqlite3_result_error_code(call, ffi::SQLITE_INTERRUPT),
            Err(error) => {
                let message = error.to_string();
                ffi::sqlite3_result_error(call, message.as_ptr().cast(), message.len() as c_int);
                ffi::sqlite3_result_error_code(call, error.get_code());
            }
        }
    }
}

unsafe extern "C" fn drop_pattern(pattern: *mut c_void) {
    // SAFETY: `call_regexp` gave up this box, and SQLite calls the destructor once.
    drop(unsafe { Box::from_raw(pattern.cast::<CompiledPattern>()) });
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::cell::Cell;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    thread_local! {
        /// The current and the peak size of the thread's allocations.
        static USAGE_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
    }

    struct CountingAllocator;

    #[global_allocator]
    static ALLOCATOR: CountingAllocator = CountingAllocator;

    fn record_allocation(size_change: isize) {
        let (current, peak) = USAGE_BYTES.get();
        USAGE_BYTES.set((current + size_change, peak.max(current + size_change)));
    }

    // SAFETY: `System` serves every call.
    unsafe impl GlobalAlloc for CountingAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            record_allocation(layout.size() as isize);
            // SAFETY: The caller's guarantees are those of `System`.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            record_allocation(-(layout.size() as isize));
            // SAFETY: The caller's guarantees are those of `System`.
            unsafe { System.dealloc(pointer, layout) }
        }
    }

    #[test]
    fn capture_groups_take_no_memory() {
        let pattern = format!(r"\b{}(?:x{{58000}}|é\b\d)", "()".repeat(50));
        USAGE_BYTES.set((0, 0));
        let mut compiled = CompiledPattern::compile(pattern.as_bytes()).unwrap();
        let (retained_bytes, peak_bytes) = USAGE_BYTES.get();
        assert!(peak_bytes as usize <= MAX_AUTOMATON_COUNT * SIZE_LIMITS[1], "{peak_bytes}");

        USAGE_BYTES.set((retained_bytes, retained_bytes));
        assert_eq!(compiled.match_text("é".repeat(200).as_bytes(), |_| true), Some(false));
        let peak_bytes = USAGE_BYTES.get().1 as usize;
        let charged_bytes =
            estimate_search_bytes(&compiled.automaton, &compiled.regex, SIZE_LIMITS[1]);
        assert!(peak_bytes <= charged_bytes, "{peak_bytes} > {charged_bytes}");
        // That charge is mostly for the caches of lazy DFAs, which this search cannot use.
        let cache_bytes = MAX_CACHE_COUNT * SIZE_LIMITS[1];
        assert!(peak_bytes <= charged_bytes - cache_bytes, "{peak_bytes} of {charged_bytes}");
    }

    /// The simulation, which charges for each byte, is up to 100 times slower.
    #[test]
    fn short_text_outside_ascii_is_not_simulated() {
        let mut compiled = CompiledPattern::compile(br"[\w.+-]{1,64}@example\.com\b").unwrap();
        let charge_count = Cell::new(0);
        let charge_work = |_| {
            charge_count.update(|count| count + 1);
            true
        };
        assert_eq!(compiled.match_text("é".repeat(500).as_bytes(), charge_work), Some(false));
        assert_eq!(charge_count.get(), 1);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn simulation_agrees_with_the_library(
            pattern in r"(\(\?[im]\))?((a|é|\.|\[\^a\]|\\d|\\b|\^|\$|\(a\|b1\)|\(\))[*+?|]?){0,4}",
            texts in prop::collection::vec("[aAb1é \n]{0,6}", 8),
        ) {
            let mut compiled = CompiledPattern::compile(pattern.as_bytes()).unwrap();
            let config = Regex::config().utf8_empty(false);
            let regex = Regex::builder().configure(config).build(&pattern).unwrap();
            for text in texts {
                let expected = Some(regex.is_match(&text));
                let is_match = simulate_automaton(&compiled, text.as_bytes(), |_| true);
                prop_assert_eq!(is_match, expected, "{:?}", text);
                prop_assert_eq!(compiled.match_text(text.as_bytes(), |_| true), expected, "{:?}", text);
            }
        }
    }
}
