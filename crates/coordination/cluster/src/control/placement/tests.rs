use super::*;

const BASE_LOAD: u32 = 1000;

/// The shards of each member, whose index is its incarnation.
struct Model(Vec<Vec<ShardLoad>>);

impl Model {
    /// Deals the shards to the first `owner_count` members.
    fn new(member_count: usize, owner_count: usize, loads: impl IntoIterator<Item = f64>) -> Self {
        let mut members = vec![Vec::new(); member_count];
        for (index, load) in loads.into_iter().enumerate() {
            members[index % owner_count].push((ShardId(index as u32), load));
        }
        Self(members)
    }

    fn get_usage(&self, index: usize) -> Usage {
        let shards = &self.0[index];
        let loads = shards.iter().map(|(_, load)| *load);
        Usage {
            member: IncarnationId(index as u64),
            shard_count: shards.len() as u32,
            load: loads.clone().sum(),
            peak_load: loads.fold(0.0, f64::max),
            is_saturated: false,
            capacity: Capacity::default(),
        }
    }

    fn list_usages(&self) -> Vec<Usage> {
        (0..self.0.len()).map(|index| self.get_usage(index)).collect()
    }

    fn create_placement(&self) -> Placement {
        let shard_count = self.0.iter().map(|shards| shards.len() as u32).sum();
        Placement::new(self.list_usages(), shard_count, BASE_LOAD)
    }

    /// All members plan from the same figures. Returns the number of moves.
    fn run_round(&mut self, seed: u64) -> usize {
        let (placement, usages, mut move_count) = (self.create_placement(), self.list_usages(), 0);
        for (index, receiver) in usages.iter().enumerate() {
            for (donor, request) in placement.plan_requests(receiver, |_| true, seed + index as u64)
            {
                let donor = donor.0 as usize;
                let shards = self.0[donor].clone();
                let usage = self.get_usage(donor);
                let get_scores = |shard: ShardId| {
                    [usage, request.receiver]
                        .map(|usage| compute_score(usage.member.0, shard.0.into()))
                };
                let selected = placement.select_shards(usage, shards, &request, get_scores);
                self.0[donor].retain(|shard| !selected.contains(shard));
                move_count += selected.len();
                self.0[index].extend(selected);
            }
        }
        move_count
    }

    /// Returns the number of moves, which must end within 40 rounds.
    fn balance_shards(&mut self) -> usize {
        let move_count = (0..40).map(|round| self.run_round(round << 32)).sum();
        assert_eq!((40..50).map(|round| self.run_round(round << 32)).sum::<usize>(), 0);
        move_count
    }

    fn list_shard_counts(&self) -> Vec<usize> {
        self.0.iter().map(|shards| shards.len()).collect()
    }
}

/// Returns the loads of 1,024 shards, to which each member's 2,000 Zipf-skewed databases are hashed.
fn generate_skewed_loads(member_count: u64, seed: u64) -> Vec<f64> {
    let mut loads = vec![0.0; 1024];
    for database in 0..member_count * 2000 {
        let shard = compute_score(seed, database) % 1024;
        loads[shard as usize] += 200.0 / (database % 2000 + 1) as f64;
    }
    loads
}

#[test]
fn idle_shards_spread_with_no_extra_move() {
    let mut model = Model::new(4, 1, [0.0; 120]);
    assert_eq!(model.balance_shards(), 90);
    assert_eq!(model.list_shard_counts(), [30; 4]);
}

#[test]
fn joining_member_gets_its_share_of_skewed_load_and_of_the_shards() {
    for (member_count, seed) in [3, 5, 10, 40].into_iter().flat_map(|n| (0..5).map(move |s| (n, s)))
    {
        let loads = generate_skewed_loads(member_count as u64, seed);
        let mean_load = loads.iter().sum::<f64>() / member_count as f64;
        let mut model = Model::new(member_count, member_count - 1, loads);
        let initial_usages = model.list_usages();
        let move_count = model.balance_shards();
        assert!(move_count < 1024 / member_count + 80, "{move_count} moves");
        for usage in model.list_usages() {
            let count_share = f64::from(usage.shard_count) * member_count as f64 / 1024.0;
            // Hashing alone can give a member that much, which must not move shards.
            let is_unchanged = usage.load == initial_usages[usage.member.0 as usize].load;
            let tolerance = if is_unchanged { DRIFT_TOLERANCE } else { 0.35 };
            assert!((usage.load / mean_load - 1.0).abs() < tolerance, "{usage:?}");
            assert!((0.6..1.4).contains(&count_share), "{usage:?}");
        }
    }
}

#[test]
fn busy_shards_of_one_member_spread_in_the_fewest_moves() {
    let loads = (0..64).map(|index| if index % 16 == 0 { 2000.0 } else { 0.0 });
    let mut model = Model::new(4, 4, loads);
    assert_eq!(model.balance_shards(), 3);
    assert!(model.list_usages().iter().all(|usage| usage.load == 2000.0));
}

#[test]
fn dominant_shard_stays_and_the_others_share_the_rest() {
    let loads = (0..60).map(|index| if index == 0 { 50_000.0 } else { 100.0 });
    let mut model = Model::new(4, 3, loads);
    model.balance_shards();
    assert!((50_000.0..=50_100.0).contains(&model.get_usage(0).load));
    assert!(model.list_shard_counts()[1..].iter().all(|count| (17..=22).contains(count)));
}

#[test]
fn assignment_fills_the_least_utilized_members() {
    let model = Model::new(2, 2, [3000.0, 0.0]);
    let shards = vec![(ShardId(2), 10.0), (ShardId(3), 4000.0)];
    let assignment = model.create_placement().assign_shards(shards);
    assert_eq!(assignment, [(ShardId(3), IncarnationId(1)), (ShardId(2), IncarnationId(0))]);
}

#[test]
fn assignment_does_not_fill_a_member_that_has_just_joined() {
    let placement = Model::new(10, 9, [10.0; 900]).create_placement();
    let assignment = placement.assign_shards((900..1000).map(|id| (ShardId(id), 10.0)).collect());
    assert!(assignment.iter().filter(|(_, member)| member.0 == 9).count() <= 20);
}

#[test]
fn assignment_without_members_is_empty() {
    assert_eq!(Placement::new(Vec::new(), 1, BASE_LOAD).assign_shards(vec![(ShardId(0), 0.0)]), []);
}

#[test]
fn drift_of_skewed_load_moves_no_shard() {
    for seed in 0..200 {
        let mut model = Model::new(3, 3, generate_skewed_loads(3, seed));
        assert_eq!(model.balance_shards(), 0, "seed {seed}");
    }
}

#[test]
fn saturated_member_gives_load_within_the_tolerance_until_it_is_no_busier() {
    let loads = [60.0, 10.0, 25.0, 10.0, 10.0, 10.0, 5.0, 5.0].into_iter().chain([5.0; 40]);
    let model = Model::new(2, 2, loads);
    let (busy, idle) = (model.get_usage(0), model.get_usage(1));
    let select_loads = |is_donor_saturated, is_receiver_saturated| {
        let donor = Usage { is_saturated: is_donor_saturated, ..busy };
        let receiver = Usage { is_saturated: is_receiver_saturated, ..idle };
        let placement = Placement::new(vec![donor, receiver], 48, BASE_LOAD);
        let (_, request) = placement.plan_requests(&receiver, |_| true, 0).pop()?;
        let shards = placement.select_shards(donor, model.0[0].clone(), &request, |_| [0; 2]);
        Some(shards.into_iter().map(|(_, load)| load).collect::<Vec<_>>())
    };
    assert_eq!(select_loads(true, false), Some(vec![25.0, 5.0]));
    assert_eq!([select_loads(false, false), select_loads(true, true)], [None, None]);
}

#[test]
fn member_that_has_given_relief_does_not_ask_for_shards_again() {
    let mut model = Model::new(2, 1, [12.0; 35]);
    model.0[1] = (35..50).map(|id| (ShardId(id), 24.0)).collect();
    let count_requests = |has_recent_saturation| {
        let placement = Placement { has_recent_saturation, ..model.create_placement() };
        placement.plan_requests(&model.get_usage(1), |_| true, 0).len()
    };
    assert_eq!([false, true].map(count_requests), [1, 0]);
}

#[test]
fn idle_member_asks_for_its_share_after_a_saturation() {
    let mut model = Model::new(2, 1, [0.0; 35]);
    model.0[1] = (35..50).map(|id| (ShardId(id), 0.0)).collect();
    let placement = Placement { has_recent_saturation: true, ..model.create_placement() };
    assert_eq!(placement.plan_requests(&model.get_usage(1), |_| true, 0).len(), 1);
}

#[test]
fn member_with_few_shards_and_its_share_of_the_load_gets_no_busy_shard() {
    let mut model = Model::new(2, 1, [[0.0; 10], [20.0; 10], [20.0; 10]].concat());
    model.0[1] = (30..40).map(|id| (ShardId(id), 39.0)).collect();
    model.balance_shards();
    assert_eq!([0, 1].map(|index| model.get_usage(index).load), [400.0, 390.0]);
    assert!(model.list_shard_counts()[1] > 16);
}
