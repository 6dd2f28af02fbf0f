use serde::{Deserialize, Serialize};

/// The kind of Flotilla object that a key names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyClass {
    Cluster,
    Nodes,
    Heartbeats,
    Log,
    Blobs,
    Segments,
    Shards,
    Layers,
    Other,
}

impl KeyClass {
    /// Classifies `path` (`BUCKET/KEY`) by the first component of the key that names a class,
    /// because the store does not know the cluster's prefix.
    pub(crate) fn from_path(path: &str) -> Self {
        path.split('/').skip(1).find_map(Self::from_component).unwrap_or(Self::Other)
    }

    fn from_component(component: &str) -> Option<Self> {
        Some(match component {
            "cluster" => Self::Cluster,
            "nodes" => Self::Nodes,
            "heartbeats" => Self::Heartbeats,
            "log" => Self::Log,
            "blobs" => Self::Blobs,
            "segments" => Self::Segments,
            "shards" => Self::Shards,
            "layers" => Self::Layers,
            _ => return None,
        })
    }

    /// Whether the class carries bulk data, in directories that each have one writer. Segments do too,
    /// but a takeover reads all of a directory at once, which one process's link would serialize.
    pub(crate) fn is_bulk(self) -> bool {
        matches!(self, Self::Log | Self::Blobs | Self::Layers)
    }
}

/// Returns the `KEY` of `BUCKET/KEY`.
pub(crate) fn strip_bucket(path: &str) -> &str {
    path.split_once('/').map_or("", |(_, key)| key)
}
