//! Exports the state of the cluster's controllers.

use metrics::gauge;

use crate::control::{Resource, compute_limit};
use crate::{Cluster, Impairment};

impl Cluster {
    pub fn export_gauges(&self) {
        let now = self.runtime.get_monotonic_time();
        {
            let view = self.get_view();
            let limited = view.get_members().filter(|member| member.get_capacity().is_limited());
            gauge!("flotilla_limited_members").set(limited.count() as f64);
            gauge!("flotilla_members").set(view.get_members().count() as f64);
        }
        {
            let health = self.health.lock();
            gauge!("flotilla_write_timeout_seconds").set(health.get_write_timeout());
            for kind in Impairment::ALL {
                gauge!("flotilla_stalled_seconds", "requests" => kind.get_name())
                    .set(health.get_stalled_time(kind, now));
            }
        }
        let reference = self.get_watched_delays().unwrap_or_default();
        let controller = self.capacity.lock();
        let (capacity, delays) = (controller.get_capacity(), controller.get_delays());
        gauge!("flotilla_weight").set(capacity.get_weight());
        gauge!("flotilla_slow_entry").set(u8::from(capacity.is_slow_entry));
        gauge!("flotilla_remaining_probes").set(controller.get_remaining_probe_count());
        for resource in Resource::ALL {
            let name = resource.get_name();
            gauge!("flotilla_delay_seconds", "resource" => name).set(delays.get_delay(resource));
            gauge!("flotilla_delay_limit_seconds", "resource" => name)
                .set(compute_limit(&reference, resource));
        }
    }
}
