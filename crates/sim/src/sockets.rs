//! The connections that each process holds, as its calls and closes imply them.
//!
//! None is closed for being idle, and one that its server has lost counts until it is next called.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_host::{Call, Lane, Route, ServerKey};

#[derive(Default)]
pub struct Sockets {
    /// By caller, and then by address.
    open: BTreeMap<Arc<str>, BTreeMap<Arc<str>, ServerKey>>,
    /// How many each server has been asked for.
    pub dialled: BTreeMap<ServerKey, u64>,
    /// How many calls they have carried to it.
    pub calls: BTreeMap<ServerKey, u64>,
}

impl Sockets {
    /// Only users' live calls count.
    pub fn open(&mut self, from: &Arc<str>, call: &Call) {
        if (call.route, call.lane) == (Route::Client, Lane::Live) {
            let open = self.open.entry(from.clone()).or_default();
            let is_new = open.insert(call.address.clone(), call.server).is_none();
            *self.dialled.entry(call.server).or_default() += u64::from(is_new);
            *self.calls.entry(call.server).or_default() += 1;
        }
    }

    pub fn close(&mut self, from: &str, to: &str) {
        self.open.get_mut(from).map(|open| open.remove(to));
    }

    /// The server at the other end of each connection of `from`.
    pub fn of(&self, from: &str) -> impl Iterator<Item = &ServerKey> {
        self.open.get(from).into_iter().flat_map(BTreeMap::values)
    }
}
