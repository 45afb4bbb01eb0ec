//! Signs a loss, and begins the tenure that goes on by it.

use std::sync::Arc;

use guildhall_machine::{Command, Group, Known, LostKey, Outcome, StoredLoss, TenureId};
use guildhall_protocol::{Chain, GroupId, Loss, Record, SecretKey};
use guildhall_tenure::lease::Attempt;
use tokio::time::Instant;

use super::grounds::lacks_settlement;
use crate::key_logs::LOST_KEYS_MAX;
use crate::rollback::begin_firm_ticks;
use crate::{Authority, Reopening};

/// What a standby's loss goes by.
pub struct Rescue {
    /// The one that must still be under way. There is none if the standby had no say, and a person took the risk.
    pub attempt: Option<Attempt>,
    /// Whether someone else's clock agrees with this server's, so that the group may take its time.
    pub is_time_agreed: bool,
    /// Homes are asked for lost keys only before this. They submit the rest to the new tenure.
    pub keys_by: Instant,
    /// Those that the old server has left with a witness.
    pub left_keys: Vec<LostKey>,
}

impl Authority {
    pub(crate) fn stored_loss(&self, group: GroupId) -> Option<Arc<StoredLoss>> {
        self.replica.shard(group).view().stored_losses.get(&group).cloned()
    }

    /// The chain that ends with a loss by which `copy` goes on after `known`, and the new tenure's key.
    fn sign_loss(&self, copy: &Group, known: &Known) -> Result<(Arc<Chain>, SecretKey), Reopening> {
        if lacks_settlement(known) {
            return Err(Reopening::Disputed);
        }
        let (server, random) = (&self.replica.config.key, &self.replica.host.random);
        let taken =
            Vec::from_iter(known.rivals.iter().flat_map(|it| it.chain.tenures()).map(|it| it.loss));
        let number = known.chain.draw_loss_number(known.rival_loss, &taken, random.below(u64::MAX));
        let (key, order) = (SecretKey::from_seed(random.bytes()), known.order.as_deref().cloned());
        let copied = self.replica.shard(copy.id().group).view().copied(copy);
        let loss = known.chain.loss((server.public(), key.public()), number, copied, order);
        let loss = Loss { entrustment: copy.entrustment(&known.chain, server.public()), ..loss };
        let chain = Chain::clone(&known.chain).appended(&[Record::Loss(server.sign(loss))]);
        Ok((Arc::new(chain.or(Err(Reopening::ChainFull))?), key))
    }

    /// Has `copy` go on after `known` at once, by the order there if any.
    pub(crate) async fn declare_loss(
        self: &Arc<Self>,
        copy: &Group,
        known: Known,
        rescue: Option<Rescue>,
    ) -> Reopening {
        let (chain, key) = match self.sign_loss(copy, &known) {
            Ok(signed) => signed,
            Err(refusal) => return refusal,
        };
        let shard = self.replica.shard(chain.group());
        let Ok(missing) = shard.state.missing_texts(copy).await else {
            return Reopening::Unreadable;
        };
        let known = Known { rivals: known.rivals, ..chain.clone().into() };
        let salt = self.replica.host.random.bytes();
        let is_late = rescue.as_ref().is_some_and(|it| it.keys_by <= Instant::now());
        let mut keys = if is_late { Vec::new() } else { self.lost_keys(copy).await };
        let command = match rescue {
            Some(Rescue { attempt, is_time_agreed, left_keys, .. }) => {
                keys.extend(left_keys);
                keys.truncate(LOST_KEYS_MAX);
                Command::Rescue { attempt, is_time_agreed, known, key, salt, missing, keys }
            }
            None => Command::DeclareLoss { known, key, salt, missing, keys },
        };
        self.propose_loss(&chain, &command).await
    }

    /// Stores such a loss instead, and returns the one that the log has kept.
    pub(crate) async fn store_loss(
        &self,
        copy: &Group,
        known: &Known,
    ) -> Result<Arc<Chain>, Reopening> {
        let ((chain, key), group) = (self.sign_loss(copy, known)?, copy.id().group);
        let (time, cut) = (self.replica.shard(group).log.now(), copy.tenure.last_cut());
        let loss = StoredLoss { chain, key, may_be_filed: true, time, cut };
        let outcome = self.replica.shard(group).propose(&Command::StoreLoss(loss)).await;
        let stored = self.stored_loss(group).filter(|_| matches!(outcome, Ok(Outcome::Done)));
        stored.map(|it| it.chain.clone()).ok_or(Reopening::Unsaved)
    }

    /// Begins the tenure of the stored loss that ends `chain`, from the copy as it is now.
    pub(crate) async fn begin_stored_loss(self: &Arc<Self>, chain: &Chain) -> Reopening {
        let (replica, group, record) = (&self.replica, chain.group(), chain.last());
        if !replica.config.can_govern() {
            return Reopening::OneReplica;
        }
        // The witness may have shown a rival too, which must be in the log first.
        if let Some(known) = replica.known(group).filter(|it| !it.rivals.is_empty())
            && replica.file(&known).await.is_err()
        {
            return Reopening::Unsaved;
        }
        let shard = replica.shard(group);
        let Some(copy) = shard.view().stopped(group).cloned() else { return self.fate_of(chain) };
        let keys = self.lost_keys(&copy).await;
        // A standby may have been fed meanwhile.
        let copy = shard.view().stopped(group).cloned().unwrap_or(copy);
        let Ok(missing) = shard.state.missing_texts(&copy).await else {
            return Reopening::Unreadable;
        };
        let salt = replica.host.random.bytes();
        self.propose_loss(chain, &Command::BeginLoss { group, record, salt, missing, keys }).await
    }

    async fn propose_loss(self: &Arc<Self>, chain: &Chain, command: &Command) -> Reopening {
        let (group, tenure) = (chain.group(), chain.current());
        // Machines that replace these must have begun their ticks later, however soon that is.
        let run = u64::from_le_bytes(std::array::from_fn(|index| tenure.record.0[index]));
        if begin_firm_ticks(&self.replica, run).await.is_err() {
            return Reopening::Unsaved;
        }
        if matches!(self.replica.shard(group).propose(command).await, Ok(Outcome::Done)) {
            tracing::warn!(%group, loss = tenure.loss, copied = tenure.copied, "reopened by a declared loss");
            self.replica.announce_chain(group);
            self.record_now();
        }
        self.fate_of(chain)
    }

    /// What has become of the loss that ends `chain`. Another call may have begun it.
    pub(super) fn fate_of(&self, chain: &Chain) -> Reopening {
        let (view, tenure) = (self.replica.shard(chain.group()).view(), chain.current());
        let held = view.groups.get(&TenureId::current(chain));
        let serves =
            held.is_some_and(|it| it.tenure.governs() && it.tenure.chain.has(tenure.record));
        match tenure.copied {
            Some(copied) if serves => Reopening::Reopened { loss: tenure.loss, copied },
            _ if view.directory.get(&chain.group()).is_some_and(|it| it.is_disputed()) => {
                Reopening::Disputed
            }
            _ => Reopening::Unsaved,
        }
    }
}
