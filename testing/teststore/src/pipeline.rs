//! Takes one S3 request through its faults and its latency.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cluster::Cluster;
use crate::counters::{RequestKind, RequestRecorder, RequestTotals};
use crate::faults::{FaultEffect, FaultTable, RequestSummary, TriggeredFault};
use crate::key_class::KeyClass;
use crate::latency::{Latency, get_unix_time};
use crate::link::{Direction, HEADER_BYTES, split_into_windows};
use crate::object_map::Condition;
use crate::s3::{Action, MultipartUploads, Response, S3Error, S3Request, apply_action};
use crate::timer::{sleep_until, sleep_until_approximately};

const LATE_RESPONSE_THRESHOLD: Duration = Duration::from_millis(1);

/// Dropping it closes the connection without a response.
pub(crate) type Responder = oneshot::Sender<Response>;

pub(crate) struct Pipeline {
    pub cluster: Cluster,
    pub uploads: MultipartUploads,
    pub latency: Mutex<Latency>,
    pub faults: FaultTable,
    pub recorder: RequestRecorder,
    pub has_control_routes: bool,
}

impl Pipeline {
    /// Runs to completion even if the caller disconnects. The latency counts from `arrived_at`, the
    /// arrival of the request head.
    pub async fn process_request(
        &self,
        request: S3Request,
        arrived_at: Instant,
        mut responder: Responder,
    ) {
        let S3Request { caller, mut action } = request;
        let kind = action.get_kind();
        let class = KeyClass::from_path(&action.get_paths()[0]);
        let upload_size = action.get_upload_size();
        let record_totals = |totals| self.recorder.add_totals(&caller, kind, class, totals);
        record_totals(RequestTotals {
            request_count: 1,
            uploaded_bytes: upload_size as u64,
            ..Default::default()
        });
        let faults = self.faults.trigger_faults(&RequestSummary {
            caller: &caller,
            kind,
            paths: action.get_paths(),
            is_conditional_put: matches!(&action, Action::Put { condition, .. } if *condition != Condition::None),
        });

        for fault in &faults {
            match fault.effect {
                FaultEffect::Refuse => return,
                FaultEffect::Hang => {
                    fault.removal.run_until_cancelled(responder.closed()).await;
                    return;
                }
                _ => modify_action(&mut action, fault.effect),
            }
        }
        let started_at = arrived_at + self.wait_for_faults(&faults, upload_size).await;
        let latency = *self.latency.lock();
        let duration = latency.sample_duration(&mut rand::rng(), get_unix_time())
            + latency.get_transfer_time(upload_size)
            + if kind == RequestKind::Put { latency.get_put_delay() } else { Duration::ZERO };

        // If several faults determine the outcome, the first one that was installed applies.
        let failure = faults.iter().find_map(|fault| Failure::from_effect(fault.effect));
        if let Some(Failure::BeforeApplying { error, apply_delay }) = failure {
            sleep_until(started_at + duration).await;
            let _ = responder.send(error.to_response());
            if let Some(apply_delay) = apply_delay {
                tokio::time::sleep(apply_delay).await;
                let _ = apply_action(&self.cluster, &self.uploads, action).await;
            }
            return;
        }

        let effect_window = duration.saturating_sub(self.get_forwarding_allowance(&action));
        sleep_until_approximately(started_at + effect_window.mul_f64(rand::random())).await;
        let result = apply_action(&self.cluster, &self.uploads, action).await;
        let download_size = result.as_ref().map_or(0, |response| response.body().len());
        let respond_at = started_at + duration + latency.get_transfer_time(download_size);
        sleep_until(respond_at).await;
        let is_late = !duration.is_zero() && respond_at.elapsed() > LATE_RESPONSE_THRESHOLD;
        record_totals(RequestTotals {
            downloaded_bytes: download_size as u64,
            late_response_count: is_late.into(),
            ..Default::default()
        });
        for fault in &faults {
            self.throttle_transfer(fault, download_size).await;
        }
        self.transfer_on_link(&caller, Direction::Download, HEADER_BYTES + download_size).await;
        let result = match failure {
            Some(Failure::LostResponse) => return,
            Some(_) => Err(create_injected_error()),
            None => result,
        };
        let _ = responder.send(result.unwrap_or_else(|error| error.to_response()));
    }

    /// Waits until the bytes have passed the caller's link, if it has one, and returns the time spent.
    pub async fn transfer_on_link(
        &self,
        caller: &str,
        direction: Direction,
        byte_count: usize,
    ) -> Duration {
        let mut total_delay = Duration::ZERO;
        for byte_count in split_into_windows(byte_count) {
            let Some(delay) = self.faults.enqueue_on_link(caller, direction, byte_count) else {
                break;
            };
            sleep_until(Instant::now() + delay).await;
            total_delay += delay;
        }
        total_delay
    }

    fn get_forwarding_allowance(&self, action: &Action) -> Duration {
        self.cluster.get_forwarding_allowance(match action {
            Action::List(_) | Action::BulkDelete { .. } => None,
            _ => Some(&action.get_paths()[0]),
        })
    }

    /// Waits for the faults that postpone a request, and returns the time spent. Removing a fault
    /// ends its wait.
    async fn wait_for_faults(&self, faults: &[TriggeredFault], upload_size: usize) -> Duration {
        let started_at = Instant::now();
        for fault in faults {
            match fault.effect {
                FaultEffect::Hold => fault.removal.cancelled().await,
                FaultEffect::Delay { delay_ms } => {
                    let delay = tokio::time::sleep(Duration::from_millis(delay_ms));
                    fault.removal.run_until_cancelled(delay).await;
                }
                _ => self.throttle_transfer(fault, upload_size).await,
            }
        }
        started_at.elapsed()
    }

    async fn throttle_transfer(&self, fault: &TriggeredFault, byte_count: usize) {
        if let FaultEffect::Throttle { bytes_per_second } = fault.effect
            && byte_count > 0
        {
            let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
            let finished_at = self.faults.reserve_transfer(fault.id, duration);
            fault.removal.run_until_cancelled(tokio::time::sleep_until(finished_at.into())).await;
        }
    }
}

enum Failure {
    BeforeApplying { error: S3Error, apply_delay: Option<Duration> },
    AfterApplying,
    LostResponse,
}

impl Failure {
    fn from_effect(effect: FaultEffect) -> Option<Self> {
        let (error, apply_delay) = match effect {
            FaultEffect::LoseResponse => return Some(Self::LostResponse),
            FaultEffect::FailAfterApplying => return Some(Self::AfterApplying),
            FaultEffect::ApplyLate { delay_ms } => {
                (create_injected_error(), Some(Duration::from_millis(delay_ms)))
            }
            FaultEffect::Conflict => (S3Error::Conflict, None),
            FaultEffect::InternalError => (create_injected_error(), None),
            FaultEffect::SlowDown
            | FaultEffect::RateLimit { .. }
            | FaultEffect::KeyRateLimit { .. } => (S3Error::SlowDown, None),
            _ => return None,
        };
        Some(Self::BeforeApplying { error, apply_delay })
    }
}

fn modify_action(action: &mut Action, effect: FaultEffect) {
    match (action, effect) {
        (Action::Put { condition, .. }, FaultEffect::IgnoreConditions) => {
            *condition = Condition::None
        }
        (Action::BulkDelete { failure_percent, .. }, FaultEffect::FailKeys { percent }) => {
            *failure_percent = percent
        }
        (Action::List(request), FaultEffect::ShuffleListing { page_size }) => {
            request.is_shuffled = true;
            request.page_size = request.page_size.min(page_size);
        }
        _ => {}
    }
}

fn create_injected_error() -> S3Error {
    S3Error::Internal("injected fault: internal error".to_owned())
}
