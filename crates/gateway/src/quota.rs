//! A limit on how much of something one machine may hold.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

#[derive(Clone)]
pub(crate) struct Quota {
    held: Arc<Mutex<HashMap<IpAddr, u32>>>,
    limit: u32,
}

/// One unit of a [`Quota`], which is given back when this is dropped.
pub(crate) struct Permit {
    quota: Quota,
    holder: IpAddr,
}

impl Quota {
    pub fn new(limit: u32) -> Quota {
        Quota { held: Arc::default(), limit }
    }

    pub fn take(&self, address: IpAddr) -> Option<Permit> {
        let holder = surefoot_http::machine_of(address);
        let mut held = self.held();
        let count = held.get(&holder).map_or(1, |count| count + 1);
        (count <= self.limit).then(|| {
            held.insert(holder, count);
            Permit { quota: self.clone(), holder }
        })
    }

    pub fn is_spent(&self, address: IpAddr) -> bool {
        self.held().get(&surefoot_http::machine_of(address)).map_or(0, |it| *it) >= self.limit
    }

    fn held(&self) -> MutexGuard<'_, HashMap<IpAddr, u32>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.quota.held().entry(self.holder) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[test]
fn a_machine_gains_nothing_by_writing_its_address_in_another_way() {
    let quota = Quota::new(1);
    let take = |address: &str| quota.take(address.parse().unwrap());
    let first = ["10.0.0.1", "::ffff:10.0.0.2", "2001:db8::1", "2001:db8:0:1::1"].map(take);
    assert!(first.iter().all(Option::is_some));
    assert!(
        ["::ffff:10.0.0.1", "10.0.0.2", "2001:db8::2"].into_iter().all(|it| take(it).is_none())
    );
    drop(first);
    assert!(quota.held().is_empty());
}
