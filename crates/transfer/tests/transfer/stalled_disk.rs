//! A disk that stalls blocks its caller, so no task of the node's shared pools may call it.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use flotilla_node::Credential;
use flotilla_runtime::{Platform, Pool, Runtime};
use flotilla_system::SystemPlatform;
use flotilla_transfer::{ExportFormat, TransferConfig, Transfers};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::watch;

use crate::owner::MemoryOwner;

/// Starts blocking jobs only while `runs_jobs`.
struct PausingPlatform {
    system: Arc<SystemPlatform>,
    runs_jobs: watch::Receiver<bool>,
}

impl Platform for PausingPlatform {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.system.spawn(pool, task);
    }
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let (system, mut runs_jobs) = (self.system.clone(), self.runs_jobs.clone());
        let start_job = async move {
            drop(runs_jobs.wait_for(|runs_jobs| *runs_jobs).await);
            system.spawn_blocking(job);
        };
        self.spawn(Pool::Background, start_job.boxed());
    }
    fn block_on(&self, future: Pin<&mut (dyn Future<Output = ()> + Send)>) {
        self.system.block_on(future);
    }
    fn yield_blocking(&self) {}
    fn get_monotonic_time(&self) -> Duration {
        self.system.get_monotonic_time()
    }
    fn get_unix_time(&self) -> Duration {
        self.system.get_unix_time()
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.system.sleep(duration)
    }
    fn sleep_precisely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration)
    }
    fn generate_random_u64(&self) -> u64 {
        self.system.generate_random_u64()
    }
}

#[test]
fn only_blocking_jobs_create_and_delete_the_files_of_transfers() {
    let (system, (sender, runs_jobs)) = (SystemPlatform::new().unwrap(), watch::channel(false));
    let runtime = Runtime::new(Arc::new(PausingPlatform { system: system.clone(), runs_jobs }));
    let (directory, owner) = (tempfile::tempdir().unwrap(), Arc::new(MemoryOwner::default()));
    let config =
        TransferConfig { min_free_bytes: 0, ..TransferConfig::new(directory.path().to_owned()) };
    let transfers = Transfers::new(runtime.clone(), config);
    let count_files = || directory.path().read_dir().unwrap().count();
    let finish_after_pause = async |mut transfer: Pin<&mut dyn Future<Output = ()>>| {
        sender.send_replace(false);
        assert_eq!(runtime.run_with_timeout(Duration::from_millis(300), &mut transfer).await, None);
        assert_eq!(count_files(), 0);
        sender.send_replace(true);
        transfer.await;
        while count_files() > 0 {
            runtime.sleep(Duration::from_millis(5)).await;
        }
    };
    system.run_main(async {
        let name = || "app".parse().unwrap();
        let input = stream::iter([Ok("CREATE TABLE t (x);".into())]).boxed();
        let import = transfers.import_database(owner.clone(), name(), Default::default(), input);
        finish_after_pause(pin!(import.map(|result| drop(result.unwrap())))).await;
        let format = ExportFormat::Sql;
        let dump =
            transfers.export_database(owner.clone(), Credential::Admin, name(), format, None);
        finish_after_pause(pin!(dump.map(|result| drop(result.unwrap())))).await;
    });
}
