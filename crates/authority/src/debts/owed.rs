//! Finds the debts in a log's view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::{Directory, Group, Known, TenureId, View, diff};
use guildhall_protocol::{GroupId, Hint};
use guildhall_replica::Replica;

use super::queues::Queues;
use super::sifting::{FEW, Sifted};
use super::{Debt, Debts, Kind};

/// Groups of one log that a home is reminded of at a time. Further ones take turns.
const REMINDERS_AT_ONCE: usize = 16;

/// Owes the chain to each of the group's homes that has not filed it, and to each former server that
/// may have a copy.
pub fn chains(group: &Group) -> impl Iterator<Item = (Hint, Debt)> {
    let untold = group.homes.contacts().filter(|kept| !kept.is_told);
    let keepers = group.tenure.ancestry.keepers.iter().map(|it| (&it.hint, Kind::News));
    let all = untold.map(|kept| (kept.hint(), Kind::Chain)).chain(keepers);
    let all = all.filter(|_| group.tenure.governs());
    all.map(|(hint, kind)| (hint.clone(), Debt { tenure: group.id(), kind }))
}

/// Owes homes their groups' chains once more. One that is put back from a backup
/// has forgotten them, and cannot know whom to ask.
pub fn reminders(view: &View, round: usize) -> Debts {
    let mut told = BTreeMap::<&Hint, Vec<TenureId>>::new();
    for group in view.groups.values().filter(|it| it.tenure.governs()) {
        for kept in group.homes.contacts().filter(|kept| kept.is_told) {
            told.entry(kept.hint()).or_default().push(group.id());
        }
    }
    let mut debts = Vec::new();
    for (hint, tenures) in told {
        let turns = tenures.iter().cycle().skip(round * REMINDERS_AT_ONCE % tenures.len());
        for &tenure in turns.take(REMINDERS_AT_ONCE) {
            debts.push((hint.clone(), Debt { tenure, kind: Kind::Chain }));
        }
    }
    debts
}

impl Debt {
    /// Whether it is a chain that `home` has not filed.
    pub(super) fn is_untold(&self, view: &View, home: &Hint) -> bool {
        let group = view.groups.get(&self.tenure).filter(|group| group.tenure.governs());
        self.kind == Kind::Chain
            && group.and_then(|it| it.homes.contact_at(home)).is_some_and(|kept| !kept.is_told)
    }
}

/// The groups in the directory that have not acknowledged this server's card. A home cannot tell
/// which of them name it, nor whether its addresses have changed since they last heard. So a new
/// leader owes it to all of them, and then to each that it comes to know.
#[derive(Default)]
pub struct Unannounced {
    groups: BTreeSet<GroupId>,
    /// More, most of which will turn out to have it.
    unsifted: Vec<GroupId>,
    /// What has been looked through, for the card with that serial.
    seen: (Directory, Option<u64>),
}

impl Unannounced {
    /// Adds the groups that are new since the last look, or have a new tenure: a loss can undo a card.
    pub fn look(&mut self, replica: &Replica, directory: &Directory) {
        let (seen, serial) = &mut self.seen;
        if serial.take_if(|serial| *serial != replica.card().value.serial).is_some() {
            *seen = Directory::default();
        }
        let tenure = |known: Option<&Arc<Known>>| known.map(|known| known.tenure());
        let new = diff(seen, directory).filter(|(_, old, new)| tenure(*old) != tenure(*new));
        self.unsifted.extend(new.map(|(group, ..)| *group));
        *seen = directory.clone();
    }

    /// Takes the groups that are to be [sifted](super::sifting), if they are many.
    pub fn take_many(&mut self) -> Option<Vec<GroupId>> {
        (self.unsifted.len() > FEW).then(|| std::mem::take(&mut self.unsifted))
    }

    pub fn give_back(&mut self, Sifted { owed, later }: Sifted) {
        self.groups.extend(owed);
        self.unsifted.extend(later);
    }

    /// Owes the card to each one's present authority.
    pub fn sweep(&mut self, replica: &Replica, queues: &mut Queues<Debt>) {
        self.seen.1.get_or_insert_with(|| replica.card().value.serial);
        if self.unsifted.len() <= FEW {
            self.groups.extend(self.unsifted.drain(..));
        }
        for known in self.groups.iter().filter_map(|group| replica.known(*group)) {
            if let Some(authority) = authority_of(replica, &known) {
                queues.owe(authority, Debt { tenure: known.tenure(), kind: Kind::Card });
            }
        }
    }

    /// Notes that `debt` is settled with `creditor`. A card stays owed if the group has gone elsewhere.
    pub fn settle(&mut self, replica: &Replica, debt: Debt, creditor: &Hint) {
        if debt.kind == Kind::Card && is_governed_at(replica, debt.tenure, creditor) {
            self.groups.remove(&debt.tenure.group);
        }
    }
}

/// Where the group's authority can be called.
pub fn authority_of(replica: &Replica, known: &Known) -> Option<Hint> {
    match known.chain.current().server == replica.config.key.public() {
        true => Some(replica.hint()),
        false => known.hint().cloned(),
    }
}

/// Whether `tenure` is the last that is known here, and its server is at `hint`.
pub fn is_governed_at(replica: &Replica, tenure: TenureId, hint: &Hint) -> bool {
    let known = replica.known(tenure.group).filter(|known| known.tenure() == tenure);
    known.is_some_and(|known| authority_of(replica, &known).as_ref() == Some(hint))
}
