use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;

/// Page numbers are multiples of this, so that they span several groups.
const STRIDE: u32 = 23;
const MAX_PAGE_COUNT: u32 = 8;

/// A unique value, and a reference that counts the pages in memory.
type TestPage = (usize, Arc<()>);

#[derive(Clone)]
struct State {
    pages: ChangedPages<TestPage>,
    /// The transaction and the value of each page.
    expected: BTreeMap<u32, (u64, usize)>,
    transaction_id: u64,
    page_count: u32,
}

#[derive(Clone, Debug)]
enum Step {
    /// On the last state, or else on any.
    Commit {
        base: Option<Index>,
        page_count: u32,
        pages: Vec<(u32, bool)>,
        keeps_base: bool,
    },
    Drop(Index),
    Rebase(Index, u64),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let page_count = prop_oneof![4 => Just(MAX_PAGE_COUNT), 1 => 0..=MAX_PAGE_COUNT];
    let pages = vec((1..=MAX_PAGE_COUNT, any::<bool>()), 0..4);
    let commit =
        (proptest::option::weighted(0.1, any::<Index>()), page_count, pages, any::<bool>());
    prop_oneof![
        10 => commit.prop_map(|(base, page_count, pages, keeps_base)| Step::Commit { base, page_count, pages, keeps_base }),
        5 => any::<Index>().prop_map(Step::Drop),
        1 => (any::<Index>(), 0..5_u64).prop_map(|(index, age)| Step::Rebase(index, age)),
    ]
}

fn check_state(State { pages, expected, .. }: &State) {
    assert_eq!(pages.get_count(), expected.len());
    for page_number in (1..=MAX_PAGE_COUNT).map(|number| number * STRIDE) {
        let page = pages.read_page(page_number, |id, page| (id, page.0));
        assert_eq!(page.as_ref(), expected.get(&page_number), "page {page_number}");
    }
    for (range, min_id) in [(1..=u32::MAX, 0), (2 * STRIDE..=6 * STRIDE, 3)] {
        let listed = pages.list_pages(range.clone(), min_id).into_iter();
        let later = expected.range(range).filter(|(_, (id, _))| *id > min_id);
        assert_eq!(
            Vec::from_iter(listed.map(|((number, id), page)| (number, (id, page.0)))),
            Vec::from_iter(later.map(|(number, page)| (*number, *page)))
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn each_state_keeps_its_pages_and_no_other_page_stays_in_memory(steps in vec(generate_step(), 1..60)) {
        let (counter, mut values) = (Arc::new(()), 0..);
        let mut states = vec![State {
            pages: ChangedPages::new(),
            expected: BTreeMap::new(),
            transaction_id: 0,
            page_count: MAX_PAGE_COUNT,
        }];
        for step in steps {
            match step {
                Step::Commit { base, page_count, mut pages, keeps_base } => {
                    let index = base.map_or(states.len() - 1, |base| base.index(states.len()));
                    let mut state = if keeps_base { states[index].clone() } else { states.remove(index) };
                    pages.retain(|(number, _)| *number <= page_count);
                    pages.extend((state.page_count + 1..=page_count).map(|number| (number, false)));
                    (state.transaction_id, state.page_count) = (state.transaction_id + 1, page_count);
                    state.expected.retain(|number, _| *number <= page_count * STRIDE);
                    let mut update = state.pages.begin_update(state.transaction_id, page_count * STRIDE);
                    for ((number, is_replayed), value) in pages.into_iter().zip(&mut values) {
                        let previous = state.expected.insert(number * STRIDE, (state.transaction_id, value));
                        if is_replayed {
                            let removed = update.remove_page(number * STRIDE);
                            prop_assert_eq!(removed.map(|page| page.0), previous.map(|page| page.1));
                        }
                        update.insert_page(number * STRIDE, (value, counter.clone()));
                    }
                    states.push(state);
                }
                Step::Drop(index) if states.len() > 1 => drop(states.remove(index.index(states.len()))),
                Step::Drop(_) => {}
                Step::Rebase(index, age) => {
                    let mut state = index.get(&states).clone();
                    let min_id = state.transaction_id.saturating_sub(age);
                    state.pages = state.pages.copy_later_pages(min_id);
                    state.expected.retain(|_, (id, _)| *id > min_id);
                    states.push(state);
                }
            }
            states.iter().for_each(check_state);
            let live_pages = BTreeSet::from_iter(states.iter().flat_map(|state| state.expected.values()));
            prop_assert_eq!(Arc::strong_count(&counter) - 1, live_pages.len());
        }
    }
}
