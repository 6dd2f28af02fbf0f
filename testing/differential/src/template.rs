//! In a template, ` | ` separates statements, `#` is a small number, and `~` is 0 or 1.

use rand::RngExt;
use rand::rngs::StdRng;

pub(crate) fn expand_template(template: &str, rng: &mut StdRng) -> Vec<String> {
    let expand_character = |character| match character {
        '#' => rng.random_range('0'..='3'),
        '~' => rng.random_range('0'..='1'),
        _ => character,
    };
    let text: String = template.chars().map(expand_character).collect();
    text.split(" | ").map(str::to_owned).collect()
}
