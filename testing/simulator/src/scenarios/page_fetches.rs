//! What a cache miss downloads, on a page store without a node.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{DatabaseId, Epoch, LayerBuilder, ShardId};
use flotilla_pages::{
    CacheConfig, NoCacheDevice, PackSet, PackWriter, PageStore, ReadHistory, Version,
};
use flotilla_runtime::Pool;
use flotilla_store::{Store, TrafficClass};
use futures::future::join_all;

use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const PAGE_BYTES: u32 = 4096;
const PAGE_COUNT: u32 = 40;

fn create_page(page_number: u32) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(page_number.into());
    (0..PAGE_BYTES).map(|_| random.u8(..)).collect()
}

async fn write_version(store: &Store, packs: &PackSet) -> Version {
    let (mut writer, mut builder) =
        (PackWriter::new(packs, Epoch(1), store), LayerBuilder::default());
    (1..=PAGE_COUNT).for_each(|number| builder.add_page(number, &create_page(number)));
    let layer = writer.add_layer(0, builder).await;
    writer.finish().await;
    Version::new(DatabaseId(1), 1, PAGE_BYTES, PAGE_COUNT, [layer].into())
}

/// While replays wait for the link, four requests read the same two pages of a cold database of 160 KiB. They must
/// download only its index and each of those pages, once.
pub async fn run_misses_beside_replays() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(1, 1, 1));
    cluster.store.profile.lock().stall_probability = 0.0;
    let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Get, "segments/")
    });
    let script = async |store: Store| {
        let config = CacheConfig { memory_bytes: 64 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), config);
        let version = write_version(&store, &PackSet::new(ShardId(0), page_store.clone())).await;
        for _ in 0..10_000 {
            let replay_store = store.with_class(TrafficClass::Recovery);
            let replay =
                async move { drop(replay_store.get("segments/0", Some(0..32 << 10)).await) };
            store.get_runtime().spawn(Pool::Background, replay);
        }
        sleep(Duration::from_millis(10)).await;
        let read_pages = async |_| {
            let _guard = page_store.load_initial_blocks(&version.get_summary()).await;
            let (history, mut is_correct) = (ReadHistory::default(), true);
            for page_number in [1, 30] {
                let page = page_store.read_page(&version, page_number, &history).await;
                is_correct &= page.is_ok_and(|page| *page == create_page(page_number));
            }
            is_correct
        };
        join_all((0..4).map(read_pages)).await
    };
    let results = cluster.run_store_tool(script).await;
    require(results == [true; 4], || format!("the reads were correct: {results:?}"))?;
    let byte_count = get_statistics().get_count("store_bytes.get.layers");
    require((2 * 4096..3 * 4096).contains(&byte_count), || {
        format!("two pages have cost {byte_count} bytes")
    })
}

/// While the store hangs, reads of a layer without its index must end together, and not one in each timeout.
pub async fn run_misses_in_an_outage() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(1, 1, 1));
    let _hang = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_request_for(Method::Get, "layers/")
    });
    let script = async |store: Store| {
        let config = CacheConfig { memory_bytes: 64 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), config);
        let version = write_version(&store, &PackSet::new(ShardId(0), page_store.clone())).await;
        let start_time = store.get_runtime().get_monotonic_time();
        let read_page = async |_| page_store.read_page(&version, 1, &ReadHistory::default()).await;
        let results = join_all((0..10).map(read_page)).await;
        (results.iter().all(Result::is_err), store.get_runtime().get_elapsed_time(start_time))
    };
    let (have_all_failed, duration) = cluster.run_store_tool(script).await;
    require(have_all_failed && duration < Duration::from_secs(65), || {
        format!("the last read has ended after {duration:?}; all failed: {have_all_failed}")
    })
}
