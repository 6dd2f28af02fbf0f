//! The deadline of a deleted database's bytes.

use flotilla_node::Operation;

use super::MINUTE;
use super::client::DatabaseClient;
use super::step_times::replace_owner;
use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::scenarios::script::run_script;

fn list_keys_with_text(cluster: &Cluster, text: &str) -> Vec<String> {
    let has_text = |key: &String| {
        let bytes = cluster.store.get_object(key).expect("it is listed").bytes;
        bytes.windows(text.len()).any(|window| window == text.as_bytes())
    };
    cluster.store.list_objects("").into_iter().map(|entry| entry.key).filter(has_text).collect()
}

/// A small database shares its packs with a larger one, and is deleted. The shard stays idle, with too little garbage
/// for a compaction. Then no object has the deleted rows, nor those that the database had overwritten.
pub async fn run_deleted_pages_in_idle_shard() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.history_retention = choose_item(&[0, 1]) * MINUTE;
    config.node.catalog_block_bytes = choose_item(&[100, 8 << 10]);
    run_script(config, async |cluster| {
        let [deleted, kept] =
            ["deleted", "kept"].map(|name| DatabaseClient::new(cluster, name.into()));
        for client in [&deleted, &kept] {
            client.create_database().await.map_err(|error| error.to_string())?;
            client.run_script("CREATE TABLE items (payload)", "SELECT 1").await?;
        }
        let texts = [(); 3].map(|()| format!("{:x}", random::generate_u64()));
        for text in &texts {
            let script = format!("REPLACE INTO items (rowid, payload) VALUES (1, '{text}')");
            deleted.run_script(&script, "SELECT 1").await?;
            kept.run_script("INSERT INTO items VALUES (randomblob(200000))", "SELECT 1").await?;
            sleep(choose_item(&[1, 8]) * MINUTE).await;
        }
        require(!list_keys_with_text(cluster, &texts[2]).is_empty(), || {
            "no object has the last row in plain text".to_owned()
        })?;
        deleted.execute(Operation::Delete).await.map_err(|error| error.to_string())?;
        sleep(random::generate_log_uniform_duration(1..1 << 17)).await;
        replace_owner(cluster).await?;
        sleep(15 * MINUTE).await;
        let keys = Vec::from_iter(texts.iter().flat_map(|text| list_keys_with_text(cluster, text)));
        require(keys.is_empty(), || format!("{keys:?} have rows of the deleted database"))?;
        let bytes =
            kept.run_script("SELECT 1", "SELECT sum(length(hex(payload))) / 2 FROM items").await?;
        require(bytes == "600000", || format!("the other database has {bytes} bytes"))
    })
    .await
}
