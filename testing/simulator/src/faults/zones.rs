//! Faults of zones and their log buckets.

use std::rc::Rc;

use futures::future::join_all;

use super::processes::restart_after_delay;
use super::trigger::choose_phase;
use super::{end_interceptions, generate_fault_duration};
use crate::client::Target;
use crate::cluster::Cluster;
use crate::environment::{Effect, Interception, Phase, ZONE_COUNT};
use crate::executor::{random, sleep};
use crate::machine::Machine;
use crate::statistics::count_event;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum ZoneFault {
    /// Some or all requests to one log bucket are held, delayed or failed.
    BucketOutage,
    /// One machine reaches only some log buckets, and a sealer only others.
    AsymmetricCut,
    /// A zone's machines and its bucket are cut off from the others, and later return.
    ZoneCut,
    /// A zone's machines die, and its bucket ends for good or restarts empty.
    ZoneLoss,
    /// A bucket restarts empty while all nodes run.
    EmptyRestart,
    /// Nodes that start from now on name other log buckets.
    BucketChange,
}

impl Cluster {
    pub async fn inject_zone_fault(self: &Rc<Self>, fault: ZoneFault) {
        tracing::info!("injecting {fault}");
        count_event(&format!("fault.{fault}"));
        let (machine, mut interceptions) = self.choose_victim().await;
        let (index, zone) = (machine.index, machine.index % ZONE_COUNT);
        match fault {
            ZoneFault::BucketOutage => {
                let probability = random::choose_item(&[0.3, 0.7, 1.0, 1.0]);
                let delay = Effect::Delay(random::generate_log_uniform_duration(8..2048));
                let effect = random::choose_item(&[Effect::Hold, Effect::Fail, delay]);
                interceptions.push(self.intercept_store(choose_phase(), effect, move |request| {
                    request.get_bucket_zone() == Some(zone) && random::generate_bool(probability)
                }));
                self.wait_for_fault_end(index).await;
            }
            ZoneFault::AsymmetricCut => {
                let [own_zone, other_zone] = [(); 2].map(|()| random::generate_integer(0..3));
                interceptions.push(self.intercept_store(Phase::Request, Effect::Hold, move |r| {
                    r.get_bucket_zone()
                        == Some(if r.machine == index { own_zone } else { other_zone })
                }));
                self.seal_machine(&machine).await;
            }
            ZoneFault::ZoneCut => {
                interceptions.extend(self.cut_zone(zone));
                self.wait_for_fault_end(index).await;
            }
            ZoneFault::ZoneLoss => {
                let machines = self.list_zone_machines(zone);
                machines.iter().for_each(|machine| machine.kill());
                self.destroy_bucket_once(zone, random::generate_bool(0.5));
                self.start_operations(Target::Any);
                join_all(machines.iter().map(restart_after_delay)).await;
            }
            ZoneFault::EmptyRestart => {
                self.destroy_bucket_once(zone, false);
                self.wait_for_fault_end(index).await;
            }
            ZoneFault::BucketChange => {
                self.change_log_buckets();
                self.drain_machine().await;
                sleep(generate_fault_duration()).await;
            }
        }
        end_interceptions(interceptions);
        tracing::info!("{fault} has ended");
    }

    pub fn list_zone_machines(&self, zone: usize) -> Vec<Rc<Machine>> {
        self.machines.iter().filter(|m| m.index % ZONE_COUNT == zone).cloned().collect()
    }

    /// Drops all traffic between `zone` and the rest, which has the main bucket.
    pub fn cut_zone(&self, zone: usize) -> Vec<Interception> {
        let is_inside = move |machine: usize| machine % ZONE_COUNT == zone;
        let mut cuts = self.cut_links(Effect::Hold, move |a, b| is_inside(a) != is_inside(b));
        for phase in [Phase::Request, Phase::Response] {
            cuts.push(self.intercept_store(phase, Effect::Hold, move |request| {
                is_inside(request.machine) != (request.get_bucket_zone() == Some(zone))
            }));
        }
        cuts
    }

    /// Returns the configured log buckets.
    pub fn get_log_bucket_numbers(&self) -> Vec<usize> {
        self.store.log_buckets.lock().configured_numbers.clone().unwrap_or_default()
    }

    pub fn set_log_bucket_numbers(&self, numbers: impl Into<Vec<usize>>) {
        self.store.log_buckets.lock().configured_numbers = Some(numbers.into());
    }

    /// The bucket loses its objects. With `is_permanent` it never answers again, and otherwise it restarts.
    pub fn destroy_bucket(&self, number: usize, is_permanent: bool) {
        tracing::info!("destroying log bucket {number}, is_permanent={is_permanent}");
        self.store.empty_log_bucket(number);
        self.store.restart_log_bucket(number);
        let effect = random::choose_item(&[Effect::Hold, Effect::Fail]);
        let outage = is_permanent.then(|| {
            self.intercept_store(Phase::Request, effect, move |r| r.bucket == Some(number))
        });
        self.destroyed_buckets.borrow_mut().insert(number, outage);
    }

    /// A log survives the loss of one of its three buckets. A bucket cannot be added while it is down.
    fn destroy_bucket_once(&self, zone: usize, is_permanent: bool) {
        let registered_ids = self.read_log_bucket_registry().map(|registry| registry.current);
        let numbers = self.get_log_bucket_numbers();
        if numbers.len() == ZONE_COUNT
            && self.destroyed_buckets.borrow().is_empty()
            && let Some(number) = numbers.iter().find(|number| *number % ZONE_COUNT == zone)
            && registered_ids.iter().flatten().any(|e| e.get_name() == format!("s3://{number}"))
        {
            count_event("fault.bucket_destroyed");
            self.destroy_bucket(*number, is_permanent);
        }
    }

    /// Replaces the destroyed bucket or any other, or goes from fewer buckets to three new ones.
    fn change_log_buckets(&self) {
        let mut numbers = self.get_log_bucket_numbers();
        let next_number = numbers.iter().max().map_or(0, |number| number + 1);
        let first_number = next_number.next_multiple_of(ZONE_COUNT);
        if numbers.len() < ZONE_COUNT {
            numbers = (first_number..first_number + ZONE_COUNT).collect();
        } else {
            let destroyed = self.destroyed_buckets.borrow();
            let index = numbers.iter().position(|number| destroyed.contains_key(number));
            let index = index.unwrap_or_else(|| random::generate_integer(0..ZONE_COUNT));
            numbers[index] = first_number + index;
        }
        tracing::info!("the log buckets become {numbers:?}");
        self.set_log_bucket_numbers(numbers);
    }
}
