//! When each source was last asked for the chain, and what came of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use guildhall_link::Link;
use guildhall_protocol::PublicKey;

use crate::Silence;
use crate::time::Moment;

#[derive(Default)]
pub(crate) struct AskedSources {
    pub asked: Vec<Asked>,
    /// When an answer was last let through.
    pub answered: Option<Moment>,
    pub silences: BTreeMap<PublicKey, Silence>,
}

/// The last question to one source.
pub(crate) struct Asked {
    pub source: Arc<Link>,
    pub at: Moment,
    pub is_silent: bool,
    /// Its end, for as long as answers wait for that.
    pub awaited: Option<Shared<BoxFuture<'static, ()>>>,
}

impl AskedSources {
    pub fn of(&self, source: &Arc<Link>) -> Option<&Asked> {
        self.asked.iter().find(|it| Arc::ptr_eq(&it.source, source))
    }

    /// Notes how a request for the chain, which was made `at` that moment, stands.
    pub fn note(&mut self, source: &Arc<Link>, at: Moment, is_silent: bool) {
        if !is_silent {
            self.silences.remove(&source.server());
        }
        self.set(Asked { source: source.clone(), at, is_silent, awaited: None });
    }

    pub fn set(&mut self, asked: Asked) {
        self.asked.retain(|it| !Arc::ptr_eq(&it.source, &asked.source));
        self.asked.push(asked);
    }
}
