//! A digest of the replicated part of a view, by which replicas can tell that they agree.

use std::sync::Arc;

use guildhall_protocol::{Hash, Tag, Time, hash};
use imbl::OrdMap;
use serde::Serialize;

use super::{Group, View, diff};

/// Replicas compare their states this often, by the log's time.
const PERIOD_S: Time = 10;

/// The period that `time` is in. Commands bear their time, so a period begins at one place in the
/// log on every replica, whenever each takes its checkpoints.
pub fn period(time: Time) -> u32 {
    time / PERIOD_S
}

/// The XOR of a hash of each row of a view. A stream's row is its head, whose id covers its history
/// and its state. Moving to another view costs only the rows that differ.
#[derive(Clone)]
pub struct Digest {
    view: Arc<View>,
    sum: Hash,
}

impl Default for Digest {
    fn default() -> Self {
        Self { view: Arc::default(), sum: Hash::ZERO }
    }
}

impl Digest {
    pub fn sum(&self) -> Hash {
        self.sum
    }

    pub fn is_of(&self, view: &Arc<View>) -> bool {
        Arc::ptr_eq(&self.view, view)
    }

    /// Becomes the digest of `new`. Returns how many rows it hashed.
    pub fn move_to(&mut self, new: Arc<View>) -> usize {
        let (old, mut rows) = (std::mem::replace(&mut self.view, new.clone()), Vec::new());
        let (no_streams, no_homes) = (OrdMap::new(), OrdMap::new());
        for (id, old, new) in diff(&old.groups, &new.groups) {
            for tenure in old.into_iter().chain(new).map(|group| &group.tenure) {
                let progress = (
                    tenure.arrival,
                    tenure.stored_as,
                    tenure.attempt,
                    tenure.chain.records().len(),
                );
                let rest =
                    (tenure.release_by, tenure.departed.len(), &tenure.dating, &tenure.ancestry);
                rows.push(row("tenure", id, (progress, tenure.key.public(), &tenure.phase, rest)));
                let standby = (tenure.standby(), &tenure.following);
                rows.extend(
                    (!matches!(standby, (None, None))).then(|| row("standby", id, standby)),
                );
                let backlog = tenure.backlog.bytes();
                rows.extend((backlog > 0).then(|| row("backlog", id, backlog)));
                rows.extend(tenure.incoming().map(|_| row("awaited", id, tenure.awaited.rows())));
            }
            let homes = [old, new].map(|group| group.map_or(&no_homes, |it| &it.homes.rows));
            changed(&mut rows, homes[0], homes[1], |home, it| row("home", (id, home), it));
            let [old, new] = [old, new]
                .map(|group: Option<&Arc<Group>>| group.map_or(&no_streams, |it| &it.streams));
            changed(&mut rows, old, new, |name, it| row("stream", (id, name), it.tip().previous()));
        }
        changed(&mut rows, &old.directory, &new.directory, |group, known| {
            let filed = (known.chain.last(), &known.card, known.rival_loss, &known.order);
            let rivals = Vec::from_iter(known.rivals.iter().map(|it| (it.chain.last(), &it.card)));
            match rivals.is_empty() {
                true => row("chain", group, filed),
                false => row("chain", group, (filed, rivals)),
            }
        });
        changed(&mut rows, &old.added, &new.added, |key, it| row("added", key, it));
        changed(&mut rows, &old.offers, &new.offers, |group, offer| row("offer", group, offer));
        changed(&mut rows, &old.deposits, &new.deposits, |key, it| row("deposit", key, it));
        let mandates = [&old, &new].map(|view| &view.mandates.rows);
        changed(&mut rows, mandates[0], mandates[1], |key, it| row("mandate", key, it));
        changed(&mut rows, &old.stored_losses, &new.stored_losses, |group, it| {
            row("loss", group, (it.chain.last(), it.may_be_filed, it.time, it.cut))
        });
        changed(&mut rows, &old.beats, &new.beats, |line, it| row("beat", line, it));
        let (before, after) = (&old.leases, &new.leases);
        changed(&mut rows, &before.holders, &after.holders, |group, it| row("holder", group, it));
        changed(&mut rows, &before.standbys, &after.standbys, |group, it| {
            row("rescuer", group, it)
        });
        changed(&mut rows, &before.witnesses, &after.witnesses, |id, it| row("witness", id, it));
        changed(&mut rows, &before.orders, &after.orders, |group, it| row("rescue", group, it));
        let handles = [&old, &new].map(|view| view.accounts.handles());
        changed(&mut rows, handles[0], handles[1], |handle, user| row("account", handle, user));
        changed(&mut rows, old.vaults.rows(), new.vaults.rows(), |user, it| row("vault", user, it));
        changed(&mut rows, &old.key_rows, &new.key_rows, |key, it| row("key", key, it));
        changed(&mut rows, &old.rulings, &new.rulings, |subject, it| row("ruling", subject, it));
        changed(&mut rows, &old.orders.last, &new.orders.last, |thing, it| row("order", thing, it));
        changed(&mut rows, &old.witnesses, &new.witnesses, |key, it| row("witness", key, it));
        if old.restart != new.restart {
            rows.extend(
                [&old, &new]
                    .into_iter()
                    .filter_map(|view| Some(row("restart", (), view.restart.as_ref()?))),
            );
        }
        if old.ticks != new.ticks {
            rows.extend([&old, &new].map(|view| row("ticks", (), &view.ticks)));
        }
        for row in &rows {
            self.sum.0.iter_mut().zip(row.0).for_each(|(sum, byte)| *sum ^= byte);
        }
        rows.len()
    }
}

fn row(table: &str, key: impl Serialize, value: impl Serialize) -> Hash {
    hash(Tag::Server, &("digest", table, key, value))
}

/// Adds the old row and the new one of each key whose value differs.
fn changed<K: Ord, V: PartialEq>(
    rows: &mut Vec<Hash>,
    old: &OrdMap<K, V>,
    new: &OrdMap<K, V>,
    row: impl Fn(&K, &V) -> Hash,
) {
    for (key, old, new) in diff(old, new) {
        rows.extend(old.into_iter().chain(new).map(|value| row(key, value)));
    }
}
