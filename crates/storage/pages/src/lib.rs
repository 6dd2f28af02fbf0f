//! Multi-version page storage on layers in the object store.
//!
//! A `Version` of a database is its changed pages in memory over a stack of layers for each region.
//! Layers are read in blocks through the memory and disk caches.

mod blocks;
mod cache;
mod changed_pages;
mod decoded_pages;
mod device;
mod disk;
mod disk_cache;
mod disk_index;
mod disk_writes;
mod eviction_group;
mod fetches;
mod flush;
mod layer;
mod loader;
mod merge;
mod pack_writer;
mod page_filter;
mod prefetch;
mod reader;
mod recent_blocks;
mod region;
mod round_trips;
mod scan;
mod siblings;
mod slots;
mod standby_factor;
mod version;
mod working_set;

pub use cache::{CacheConfig, PageError, PageStore};
pub use device::{CacheDevice, Extent, NoCacheDevice};
pub use disk_index::has_disk_index;
pub use layer::{Layer, Layers, PackReference, PackSet, get_region_layers};
pub use merge::{Merge, MergedLayer, Replacement};
pub use pack_writer::PackWriter;
pub use prefetch::{LoadGuard, ReadHistory};
pub use version::{PAGE_OVERHEAD_BYTES, Page, Version, VersionSummary};
pub use working_set::{BlockList, WorkingSet};
