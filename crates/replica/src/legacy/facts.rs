//! What a log has done that no later command undoes, by which to compare logs whose entries are trimmed.

use std::collections::BTreeSet;

use guildhall_machine::history::{Archive, Reach, Reader};
use guildhall_machine::{TenureId, View, diff};
use guildhall_protocol::{GroupId, Head, PublicKey};
use serde::{Deserialize, Serialize};

use super::choice::Lack;

/// In the log's order, each with where it came from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Facts(Vec<(Lack, Fact)>);

#[derive(Clone, Serialize, Deserialize)]
enum Fact {
    /// Not of an incoming copy, which may be dropped.
    Commit(TenureId, Head),
    Chain(GroupId),
    Account(String, PublicKey),
}

impl Facts {
    /// Adds what `new` has and `old` lacks.
    pub fn note(&mut self, source: Lack, old: &View, new: &View) {
        let (mut add, none) = (|fact| self.0.push((source, fact)), <_>::default());
        for (id, old, new) in diff(&old.groups, &new.groups) {
            let Some(new) = new.filter(|it| !it.tenure.is_copy()) else { continue };
            let streams = diff(old.map_or(&none, |it| &it.streams), &new.streams);
            streams.filter_map(|it| it.2).for_each(|it| add(Fact::Commit(*id, it.head().head())));
        }
        let chains = diff(&old.directory, &new.directory).filter(|it| it.1.is_none());
        chains.for_each(|(group, ..)| add(Fact::Chain(*group)));
        for (handle, _, user) in diff(old.accounts.handles(), new.accounts.handles()) {
            user.into_iter().for_each(|user| add(Fact::Account(handle.clone(), *user)));
        }
    }

    /// The source of the first that `view` lacks. Blocks.
    pub fn first_lack(&self, view: &View, archive: &Archive) -> Option<Lack> {
        // A commit vouches for all before it in its stream.
        let mut held = BTreeSet::new();
        let mut has = |fact: &Fact| match fact {
            Fact::Commit(id, head) => {
                held.contains(&(*id, head.stream))
                    || may_have(view, archive, *id, head) && held.insert((*id, head.stream))
            }
            Fact::Chain(group) => view.directory.get(group).is_some(),
            Fact::Account(handle, user) => view.accounts.handles().get(handle) == Some(user),
        };
        self.0.iter().rev().filter(|(_, fact)| !has(fact)).map(|(source, _)| *source).min()
    }
}

/// What has been erased or has rotted is no evidence.
fn may_have(view: &View, archive: &Archive, id: TenureId, head: &Head) -> bool {
    let mut groups = view.groups.range(id.onwards()).map(|(_, group)| group);
    let Some(group) = groups.find(|group| !group.tenure.is_copy()) else {
        return view.directory.get(&id.group).is_some_and(|known| known.tenure() > id);
    };
    let Some(stream) = group.streams.get(&head.stream) else {
        return head.stream != id.group.stream();
    };
    let read = || Reader::new(stream, archive, Reach::Bulk).id(head.position);
    head.position < stream.size() && read().ok().is_none_or(|id| id == head.id)
}
