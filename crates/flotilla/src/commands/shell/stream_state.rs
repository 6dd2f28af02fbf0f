//! What a user has set on a stream, which the shell must restore or report when it loses that stream.

use flotilla_sqlite::get_default_setting;
use flotilla_sqlite::lexer::Lexer;

use crate::commands::CONNECTION_PRAGMAS;

#[derive(Default)]
pub struct StreamState {
    /// The assignments that have had an effect, each once, with the latest last.
    pub pragmas: Vec<String>,
    pub has_temporary_objects: bool,
}

impl StreamState {
    /// Call it for each statement that has succeeded.
    pub fn record_statement(&mut self, sql: &str, is_in_transaction: bool) {
        let mut lexer = Lexer::new(sql);
        if lexer.accept(&["CREATE"]) {
            let mut head = lexer.take_while(|token| !token.is_any(&["(", "AS", "ON"]));
            self.has_temporary_objects |= head.any(|token| {
                token.is("TEMPORARY") || token.get_name().eq_ignore_ascii_case("temp")
            });
        } else if is_lasting_assignment(lexer, is_in_transaction) == Some(true) {
            self.pragmas.retain(|pragma| pragma != sql);
            self.pragmas.push(sql.to_owned());
        }
    }
}

fn is_lasting_assignment(mut lexer: Lexer, is_in_transaction: bool) -> Option<bool> {
    lexer.accept(&["PRAGMA"]).then_some(())?;
    let name = lexer.parse_qualified_name()?.1.get_name().to_ascii_lowercase();
    lexer.accept(&["=", "("]).then_some(())?;
    Some(match &*name {
        "foreign_keys" => !is_in_transaction,
        _ => get_default_setting(&name).is_some() || CONNECTION_PRAGMAS.contains(&&*name),
    })
}
