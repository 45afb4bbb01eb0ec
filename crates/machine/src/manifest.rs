//! A view described to a replica that is catching up.

use std::sync::Arc;

use guildhall_protocol::{GroupId, Head, Owed, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::homes::Cards;
use super::{Accounts, Directory, Group, Mandates, TenureState, View};
use crate::history::Stream;

/// A view without its streams' contents.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub time: Time,
    pub groups: Vec<(Arc<TenureState>, Vec<Head>, Cards)>,
    pub directory: Directory,
    pub offers: OrdMap<GroupId, (u32, u64)>,
    pub mandates: Mandates,
}

impl Outline {
    fn of(view: &View) -> Self {
        let group = |group: &Arc<Group>| {
            (
                group.tenure.clone(),
                group.streams.values().map(|stream| stream.head().head()).collect(),
                group.homes.cards.clone(),
            )
        };
        let groups = view.groups.values().map(group).collect();
        Self {
            time: view.time,
            groups,
            directory: view.directory.clone(),
            offers: view.offers.clone(),
            mandates: view.mandates.clone(),
        }
    }

    /// The view, given its accounts and each of its streams in order.
    pub fn filled(self, accounts: Arc<Accounts>, streams: Vec<Stream>) -> View {
        let mut streams = streams.into_iter().map(Arc::new);
        let group = |(tenure, heads, cards): (Arc<TenureState>, Vec<Head>, Cards)| {
            let streams = heads.iter().map(|head| head.stream).zip(&mut streams).collect();
            (tenure.id, Arc::new(Group::with_streams(tenure, streams).with_cards(cards)))
        };
        let groups = self.groups.into_iter().map(group).collect();
        View {
            time: self.time,
            groups,
            directory: self.directory,
            offers: self.offers,
            mandates: self.mandates,
            accounts,
            ..View::default()
        }
    }

    /// Each stream's tenure and head, in order.
    pub fn streams(&self) -> impl Iterator<Item = (&Arc<TenureState>, &Head)> {
        self.groups
            .iter()
            .flat_map(|(tenure, heads, _)| heads.iter().map(move |head| (tenure, head)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub outline: Outline,
    pub accounts: Arc<Accounts>,
    /// For each stream in order. The slots that are fetched may show later purges, which this
    /// state must not wait for: whether a copy is ready is decided alike on every replica.
    pub owed: Vec<Owed>,
}

impl Manifest {
    pub fn of(view: &View) -> Self {
        let streams = view.groups.values().flat_map(|group| group.streams.values());
        let owed = streams.map(|stream| stream.owed.clone()).collect();
        Self { outline: Outline::of(view), accounts: view.accounts.clone(), owed }
    }
}
