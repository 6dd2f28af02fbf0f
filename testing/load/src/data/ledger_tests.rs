use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const SEED: u64 = 9;

type Rows = BTreeMap<u32, ObservedRow>;

fn apply_commit(rows: &mut Rows, commit: &Commit) {
    for row in commit.inserted_rows.clone() {
        let event_target = commit.get_event_target();
        rows.insert(row, ObservedRow { version: 0, history: 0, write_number: 0, event_target });
    }
    for update in &commit.updates {
        let Some(row) = rows.get_mut(&update.row) else { continue };
        row.version += 1;
        row.history += WriteKey::new(SEED, update.row, update.write_number).get_history_term();
        row.write_number = update.write_number;
    }
}

fn create_database() -> (Ledger, Rows) {
    let (mut ledger, mut rows) = (Ledger::new(SEED), Rows::new());
    let commit = ledger.begin_commit(3, &[]);
    apply_commit(&mut rows, &commit);
    ledger.finish_commit(commit, Effect::Applied);
    (ledger, rows)
}

/// A commit's shape, the choice of its updated row, and whether it is applied and answered.
type Step = (u8, u32, bool, bool);

/// Runs `steps`. The database does the opposite of its answer at `faulty_index`.
fn check_history(steps: &[Step], faulty_index: Option<usize>) -> Result<u64> {
    let (mut ledger, mut rows) = create_database();
    for (index, &(shape, row_choice, is_applied, is_answered)) in steps.iter().enumerate() {
        let row = ledger.choose_existing_row(row_choice);
        let commit = match shape {
            0 => ledger.begin_commit(2, &[]),
            1 => ledger.begin_commit(0, &[row]),
            _ => ledger.begin_commit(1, &[row]),
        };
        let is_faulty = faulty_index == Some(index);
        if is_applied != is_faulty {
            apply_commit(&mut rows, &commit);
        }
        let effect = match (is_answered || is_faulty, is_applied) {
            (false, _) => Effect::Unknown,
            (true, true) => Effect::Applied,
            (true, false) => Effect::NotApplied,
        };
        ledger.finish_commit(commit, effect);
    }
    ledger.check_rows(&rows)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn check_passes_valid_histories_and_detects_any_false_answer(
        steps in prop::collection::vec((0..3u8, any::<u32>(), any::<bool>(), any::<bool>()), 1..40),
        faulty_index: prop::sample::Index,
    ) {
        prop_assert_eq!(check_history(&steps, None).unwrap(), 0);
        prop_assert!(check_history(&steps, Some(faulty_index.index(steps.len()))).is_err());
    }
}

#[test]
fn check_detects_a_partly_applied_commit_of_unknown_outcome() {
    let (mut ledger, rows) = create_database();
    let commit = ledger.begin_commit(1, &[0]);
    ledger.finish_commit(commit.clone(), Effect::Unknown);
    let mut complete_rows = rows.clone();
    apply_commit(&mut complete_rows, &commit);
    ledger.check_rows(&complete_rows).unwrap();
    for row in [0, 3] {
        let mut partial_rows = rows.clone();
        partial_rows.insert(row, complete_rows[&row]);
        assert!(ledger.check_rows(&partial_rows).is_err());
    }
}

#[test]
fn check_detects_a_duplicated_update_and_a_stale_read() {
    let (mut ledger, mut rows) = create_database();
    let stale_row = rows[&1];
    let commit = ledger.begin_commit(0, &[1]);
    apply_commit(&mut rows, &commit);
    ledger.finish_commit(commit.clone(), Effect::Applied);
    ledger.check_read(1, ledger.get_row(1), Some(rows[&1])).unwrap();
    assert!(ledger.check_read(1, ledger.get_row(1), Some(stale_row)).is_err());
    assert!(ledger.check_read(1, ledger.get_row(1), None).is_err());
    apply_commit(&mut rows, &commit);
    assert!(ledger.check_rows(&rows).is_err());
}

#[test]
fn check_detects_the_payload_of_another_write() {
    let (key, other_key) = (WriteKey::new(SEED, 0, 1), WriteKey::new(SEED, 0, 2));
    let tag = key.get_tag(2000);
    check_content(key, 2000, tag, &key.generate_payload(2000)).unwrap();
    assert!(check_content(key, 2000, tag, &other_key.generate_payload(2000)).is_err());
    assert!(check_content(key, 1000, tag, &key.generate_payload(1000)).is_err());
}
