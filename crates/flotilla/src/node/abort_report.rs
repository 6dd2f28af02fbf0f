//! Tells the cluster which database or shard has made this process abort.

use std::sync::{Arc, Weak};

use flotilla_node::{Node, report_abort};
use flotilla_runtime::Runtime;
use flotilla_store::{Store, StoreBackends, TrafficClass};
use flotilla_system::set_abort_reporter;
use parking_lot::Mutex;

static CURRENT_NODE: Mutex<Weak<Node>> = Mutex::new(Weak::new());

pub fn set_reporting_node(node: &Arc<Node>) {
    *CURRENT_NODE.lock() = Arc::downgrade(node);
}

pub fn start_abort_reporter(runtime: &Runtime, backends: &StoreBackends) -> std::io::Result<()> {
    let (runtime, store) = (runtime.clone(), Store::new(runtime.clone(), backends));
    set_abort_reporter(move |subject| {
        let ((sender, receiver), time) = (std::sync::mpsc::channel(), runtime.get_unix_time());
        // Their pools differ. Either may wait for a lock of the thread that has failed.
        for class in [TrafficClass::Control, TrafficClass::Recovery] {
            let (store, sender) = (store.with_class(class), sender.clone());
            runtime.spawn(store.get_pool(), async move {
                report_abort(store, subject, time).await;
                let node = CURRENT_NODE.lock().upgrade();
                if let Some(node) = node {
                    node.announce_abort().await;
                }
                _ = sender.send(());
            });
        }
        _ = receiver.recv();
    })
}
