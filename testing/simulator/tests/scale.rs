//! The control plane at two sizes. `flotilla-simulator scale` runs larger ones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use flotilla_simulator::{PhaseReport, measure_scale};

const SHARDS_PER_NODE: u32 = 16;

fn measure_phases(node_count: u32) -> BTreeMap<&'static str, PhaseReport> {
    let phases = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded_phases = phases.clone();
    let record_phase = move |phase: PhaseReport| {
        recorded_phases.borrow_mut().insert(phase.name, phase);
    };
    measure_scale(0, node_count as usize, node_count * SHARDS_PER_NODE, record_phase).unwrap();
    phases.take()
}

#[test]
fn idle_traffic_and_takeover_time_do_not_grow_with_the_cluster() {
    let (small, large) = (measure_phases(10), measure_phases(60));
    assert!(large["idle"].store_request_count < 1.2 * small["idle"].store_request_count);
    assert!(large["idle"].peer_request_count < 1.2 * small["idle"].peer_request_count);
    for phases in [small, large] {
        assert!(phases["kill one"].duration <= Duration::from_secs(1), "{phases:#?}");
        assert!(phases["pause one"].duration <= Duration::from_secs(2), "{phases:#?}");
        assert!(phases["kill a third"].duration <= Duration::from_secs(5), "{phases:#?}");
    }
}
