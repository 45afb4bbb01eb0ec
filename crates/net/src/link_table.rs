//! A process's links, by address. A server has thousands, and the log's calls wait for the table's
//! lock, so only making room looks through them all.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::time::Instant;

use crate::connect::Target;
use crate::link::Link;

#[derive(Default)]
pub(crate) struct LinkTable {
    /// Each with the time of its last call.
    by_address: HashMap<Arc<str>, Vec<(Arc<Link>, Instant)>>,
    count: usize,
}

impl LinkTable {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn to(&self, address: &str) -> impl Iterator<Item = &Arc<Link>> {
        self.by_address.get(address).into_iter().flatten().map(|(link, _)| link)
    }

    /// The link for a call that is made now.
    pub fn use_link(&mut self, target: &Target) -> Option<Arc<Link>> {
        let links = self.by_address.get_mut(&target.address)?;
        let (link, used) = links.iter_mut().find(|(link, _)| link.target == *target)?;
        *used = Instant::now();
        Some(link.clone())
    }

    pub fn add(&mut self, link: Arc<Link>) {
        self.count += 1;
        let links = self.by_address.entry(link.target.address.clone());
        links.or_insert_with(|| Vec::with_capacity(1)).push((link, Instant::now()));
    }

    pub fn close(&mut self, address: &str) {
        self.count -= self.by_address.remove(address).map_or(0, |links| links.len());
    }

    /// Closes the longest unused. Returns whether there was one.
    pub fn make_room(&mut self) -> bool {
        let unused = self.by_address.values().flatten().filter(|(link, _)| link.is_unused());
        let Some((oldest, _)) = unused.min_by_key(|(_, used)| *used).cloned() else { return false };
        let links = self.by_address.get_mut(&oldest.target.address).expect("it was just found");
        links.retain(|(link, _)| !Arc::ptr_eq(link, &oldest));
        if links.is_empty() {
            self.by_address.remove(&oldest.target.address);
        }
        self.count -= 1;
        true
    }
}
