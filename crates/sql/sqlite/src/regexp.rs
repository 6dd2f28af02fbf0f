//! `text REGEXP pattern`, which SQLite calls as `regexp(pattern, text)`. It uses the C interface, because
//! `rusqlite` panics when reading an argument passes the memory limit.

use std::ffi::{c_int, c_void};
use std::{ptr, slice};

use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::syntax;
use rusqlite::ffi;

use crate::extension::flotilla_charge_work;
use crate::handle::MAX_PATTERN_BYTES;
use crate::meter::Charge;
use crate::{Error, scope};

/// The limits on a compiled pattern. Each is charged in full, so the larger applies only to patterns that
/// need it.
const SIZE_LIMITS: [usize; 2] = [128 << 10, 4 << 20];
/// The automaton, the library's own copy of it, and its lazy DFA.
const COPY_COUNT: usize = 3;
/// The library's search cannot be interrupted, and its worst case is the product of the number of states and
/// the text's length. Above this product, `simulate_automaton` searches instead.
const MAX_UNINTERRUPTED_WORK: usize = 1 << 25;

struct CompiledPattern {
    regex: Regex,
    automaton: NFA,
    _charge: Option<Charge>,
}

impl CompiledPattern {
    fn compile(pattern: &[u8]) -> Result<Self, Error> {
        let create_error =
            |cause| Error::new(ffi::SQLITE_ERROR, format!("invalid REGEXP pattern: {cause}"));
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(create_error(format!("it is longer than {MAX_PATTERN_BYTES} bytes")));
        }
        let syntax_config = syntax::Config::new().utf8(false);
        let expression = syntax::parse_with(&String::from_utf8_lossy(pattern), &syntax_config)
            .map_err(|error| create_error(error.to_string()))?;
        let mut charge = scope::get_meter().map(Charge::new);
        for size_limit in SIZE_LIMITS {
            charge.as_mut().map_or(Ok(()), |charge| charge.grow(COPY_COUNT * size_limit))?;
            let automaton_config = NFA::config()
                .utf8(false)
                .which_captures(WhichCaptures::None)
                .nfa_size_limit(Some(size_limit));
            let regex_config = Regex::config()
                .utf8_empty(false)
                .nfa_size_limit(Some(size_limit))
                .hybrid_cache_capacity(size_limit);
            let mut compiler = thompson::Compiler::new();
            if let Ok(automaton) = compiler.configure(automaton_config).build_from_hir(&expression)
                && let Ok(regex) =
                    Regex::builder().configure(regex_config).build_from_hir(&expression)
            {
                return Ok(Self { regex, automaton, _charge: charge });
            }
        }
        Err(create_error(format!("it exceeds the compiled size limit of {} bytes", SIZE_LIMITS[1])))
    }

    /// Returns `None` once `charge_work` has returned false.
    fn match_text(&self, text: &[u8], charge_work: impl Fn(usize) -> bool) -> Option<bool> {
        let max_work = self.automaton.states().len() * text.len();
        if max_work > MAX_UNINTERRUPTED_WORK {
            return simulate_automaton(&self.automaton, text, charge_work);
        }
        charge_work(max_work).then(|| self.regex.is_match(text))
    }
}

/// Follows all paths of `automaton` at once. Returns `None` once `charge_work` has returned false.
fn simulate_automaton(
    automaton: &NFA,
    text: &[u8],
    charge_work: impl Fn(usize) -> bool,
) -> Option<bool> {
    const WORK_PER_STATE: usize = 8;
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
                    states.extend(
                        automaton.look_matcher().matches(*look, text, offset).then_some(*next),
                    );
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
                ffi::sqlite3_get_auxdata(call, 0).cast::<CompiledPattern>().as_ref()
            {
                return Ok(compiled.match_text(get_text(text)?, charge_work));
            }
            // A pattern that differs in each row is compiled for each, in up to milliseconds.
            if !charge_work(SIZE_LIMITS[1]) {
                return Ok(None);
            }
            let compiled = Box::new(CompiledPattern::compile(get_text(pattern)?)?);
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
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn simulation_agrees_with_the_library(
            pattern in r"(\(\?[im]\))?((a|é|\.|\[\^a\]|\\d|\\b|\^|\$|\(a\|b1\)|\(\))[*+?|]?){0,4}",
            texts in prop::collection::vec("[aAb1é \n]{0,6}", 8),
        ) {
            let compiled = CompiledPattern::compile(pattern.as_bytes()).unwrap();
            for text in texts {
                let is_match = simulate_automaton(&compiled.automaton, text.as_bytes(), |_| true);
                prop_assert_eq!(is_match, Some(compiled.regex.is_match(&text)), "{:?}", text);
            }
        }
    }
}
