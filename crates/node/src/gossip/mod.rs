//! Who is in the cluster, and what each worker last said of itself.

mod rounds;
mod rumour;
mod rumours;
mod trouble;
mod view;

pub(crate) use self::rounds::{DOWN_AFTER, Gossip};
pub(crate) use self::trouble::{IdSet, Trouble};
pub(crate) use self::view::ClusterView;
