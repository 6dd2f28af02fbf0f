//! Bounds the cost of translating a pattern's syntax tree, which the library neither limits nor interrupts.
//!
//! Its character classes decide that cost: each becomes a list of ranges, and case folding visits every code
//! point of a class, again for each class or set operation that contains it.

use regex_syntax::ast::{self, Ast, ClassSetItem, Flag, Flags, Visitor};
use regex_syntax::hir::translate::Translator;
use regex_syntax::hir::{Class, HirKind};

const ALL_CODE_POINTS: usize = char::MAX as usize + 1;
/// Two code points, in a vector of up to twice its length.
const BYTES_PER_RANGE: usize = 16;
/// Folding a class adds a range for each other case of its characters. Unicode has fewer such pairs.
const MAX_FOLDED_RANGE_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct TranslationCost {
    pub memory_bytes: usize,
    pub folded_code_point_count: usize,
}

pub(crate) fn estimate_translation(pattern: &str, tree: &Ast) -> TranslationCost {
    let Ok(cost) = ast::visit(tree, Estimator { pattern, ..Default::default() });
    cost
}

#[derive(Default)]
struct Estimator<'a> {
    pattern: &'a str,
    cost: TranslationCost,
    is_case_insensitive: bool,
    /// The value of `is_case_insensitive` before each open group, whose end restores it.
    outer_flags: Vec<bool>,
    /// The number of brackets and set operations around the current item.
    depth: usize,
}

impl Estimator<'_> {
    fn add_flags(&mut self, flags: &Flags) {
        self.is_case_insensitive =
            flags.flag_state(Flag::CaseInsensitive).unwrap_or(self.is_case_insensitive);
    }

    fn add_folding(&mut self, code_point_count: usize, fold_count: usize) {
        if self.is_case_insensitive && fold_count > 0 {
            self.cost.folded_code_point_count += code_point_count * fold_count;
            let range_count = (4 * code_point_count).min(MAX_FOLDED_RANGE_COUNT);
            self.cost.memory_bytes += range_count * BYTES_PER_RANGE;
        }
    }

    /// Returns the number of code points in `class`, such as `\w` or `\pL`.
    fn add_named_class(&mut self, class: &Ast) -> usize {
        let expression = Translator::new().translate(self.pattern, class);
        let Ok(HirKind::Class(Class::Unicode(class))) = expression.map(|hir| hir.into_kind())
        else {
            return 1;
        };
        self.cost.memory_bytes += class.ranges().len() * BYTES_PER_RANGE;
        class.iter().map(|range| range.len()).sum()
    }

    fn add_unicode_class(&mut self, class: &ast::ClassUnicode) {
        let size = self.add_named_class(&Ast::class_unicode(class.clone()));
        // It is folded before its negation.
        self.add_folding(if class.is_negated() { ALL_CODE_POINTS - size } else { size }, 1);
        self.add_folding(size, self.depth);
    }
}

impl Visitor for Estimator<'_> {
    type Output = TranslationCost;
    type Err = std::convert::Infallible;

    fn finish(self) -> Result<TranslationCost, Self::Err> {
        Ok(self.cost)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Self::Err> {
        self.depth = usize::from(matches!(node, Ast::ClassBracketed(_)));
        match node {
            Ast::Flags(setting) => self.add_flags(&setting.flags),
            Ast::Group(group) => {
                self.outer_flags.push(self.is_case_insensitive);
                group.flags().into_iter().for_each(|flags| self.add_flags(flags));
            }
            Ast::ClassUnicode(class) => self.add_unicode_class(class),
            Ast::ClassPerl(_) => _ = self.add_named_class(node),
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, node: &Ast) -> Result<(), Self::Err> {
        if matches!(node, Ast::Group(_)) {
            self.is_case_insensitive = self.outer_flags.pop().expect("the group was visited");
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Self::Err> {
        let code_point_count = match item {
            ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => {
                (range.start.c as usize).abs_diff(range.end.c as usize) + 1
            }
            ClassSetItem::Ascii(class) if class.negated => ALL_CODE_POINTS,
            ClassSetItem::Ascii(_) => 128,
            ClassSetItem::Bracketed(class) if class.negated => ALL_CODE_POINTS,
            ClassSetItem::Perl(class) => self.add_named_class(&Ast::class_perl(class.clone())),
            ClassSetItem::Unicode(class) => {
                self.add_unicode_class(class);
                0
            }
            ClassSetItem::Empty(_) | ClassSetItem::Union(_) | ClassSetItem::Bracketed(_) => 0,
        };
        self.add_folding(code_point_count, self.depth);
        self.depth += usize::from(matches!(item, ClassSetItem::Bracketed(_)));
        Ok(())
    }

    fn visit_class_set_item_post(&mut self, item: &ClassSetItem) -> Result<(), Self::Err> {
        self.depth -= usize::from(matches!(item, ClassSetItem::Bracketed(_)));
        Ok(())
    }

    fn visit_class_set_binary_op_pre(
        &mut self,
        _: &ast::ClassSetBinaryOp,
    ) -> Result<(), Self::Err> {
        self.depth += 1;
        Ok(())
    }

    fn visit_class_set_binary_op_post(
        &mut self,
        _: &ast::ClassSetBinaryOp,
    ) -> Result<(), Self::Err> {
        self.depth -= 1;
        Ok(())
    }
}
