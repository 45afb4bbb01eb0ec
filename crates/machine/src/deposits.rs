//! The signatures of a handoff's seals, which a source with many streams *deposits* at the target before
//! it releases the group. They are encrypted, so an attempt that is aborted leaves
//! nothing to use, and what must cross after the release has one size for any number of circles.

use std::sync::Arc;

use guildhall_protocol::{
    Content, Entry, Hash, Parcel, PublicKey, Salt, SecretKey, Signature, StreamId, Tag, Time,
    decode, encode, hash,
};
use serde::{Deserialize, Serialize};

use crate::history::Stream;
use crate::{Group, Outcome, Phase, TenureId, View};

/// The streams of one deposit, which takes 16 KiB. Deposits are numbered in the order of their streams.
pub const DEPOSIT_STREAMS: usize = 256;
pub const DEPOSIT_BYTES_MAX: usize = (DEPOSIT_STREAMS + 1) * size_of::<Signature>();

/// With the final heads, this fixes the entry of every seal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sealing {
    pub salt: Salt,
    pub deadline: Time,
    pub server: PublicKey,
}

/// What a target needs to make the seals from its deposits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    sealing: Sealing,
    time: Time,
    key: SecretKey,
}

impl Sealing {
    /// The unsigned entry that ends `stream`.
    pub(super) fn entry(&self, stream: &Stream, key: &SecretKey) -> Entry {
        let (position, previous) = (stream.size(), stream.tip().previous());
        let seal = Content::Seal { position, previous, server: self.server };
        stream.draft(key, self.salt, self.deadline, seal)
    }
}

impl Group {
    /// How the frozen source seals. Every leader finds the same, also after the release.
    pub fn sealing(&self) -> Option<Sealing> {
        let (attempt, deadline) = (self.tenure.outgoing()?, self.tenure.release_by);
        let successor = attempt.accepted.as_ref()?.0.value.key;
        let secret = hash(Tag::Server, &("release", &self.tenure.key, successor, deadline));
        Some(Sealing { salt: *secret.0.first_chunk()?, deadline, server: attempt.target.server })
    }

    /// What opens the deposits for just these final `heads`. It is secret until they are released.
    pub fn deposits_key(&self, heads: Hash) -> SecretKey {
        let terms = ("deposits", &self.tenure.key, self.tenure.attempt, self.sealing(), heads);
        SecretKey::from_seed(hash(Tag::Server, &terms).0)
    }

    /// That of a source which has released the group.
    pub fn release(&self) -> Option<Release> {
        matches!(self.tenure.phase, Phase::Released { .. }).then_some(())?;
        let key = self.deposits_key(self.unsealed_heads_digest());
        Some(Release { sealing: self.sealing()?, time: self.group_wide()?.tip().time(), key })
    }

    /// The streams of each deposit.
    pub fn deposits_streams(&self) -> Vec<Vec<StreamId>> {
        let all = Vec::from_iter(self.streams.keys().copied());
        all.chunks(DEPOSIT_STREAMS).map(<[_]>::to_vec).collect()
    }

    /// The frozen source's deposit for `streams`. `salt` must be random.
    pub fn deposit(&self, key: &SecretKey, streams: &[StreamId], salt: Salt) -> Option<Parcel> {
        let (group, own, sealing) = (self.id().group, &self.tenure.key, self.sealing()?);
        let sign = |id: &StreamId| {
            Some(sealing.entry(self.streams.get(id)?, own).signed(own, group, *id).signature)
        };
        let signatures: Vec<_> = streams.iter().map(sign).collect::<Option<_>>()?;
        Parcel::pack(&encode(&signatures), 0, (key, key.public()), salt)
    }

    /// A ready copy in which `streams` end as they did at the source.
    /// No signature is checked, so it is good only for reading the seals from.
    pub fn sealed_by(
        &self,
        deposit: &Parcel,
        Release { sealing, time, key }: &Release,
        streams: &[StreamId],
    ) -> Option<Self> {
        let (chain, mut sealed) = (&self.tenure.chain, self.clone());
        let signatures: Vec<Signature> = decode(&deposit.open(key.public(), key)?).ok()?;
        for (id, signature) in streams.iter().zip(signatures) {
            let basis = self.basis_of(*id);
            let (stream, author) = (sealed.streams.get_mut(id)?, chain.current().key);
            let entry = Entry { author, signature, ..sealing.entry(stream, key) };
            let hashes = entry.hashes(chain.group(), *id);
            Arc::make_mut(stream)
                .commit_under((chain, basis.as_deref()), entry, &hashes, *time, None)
                .ok()?;
        }
        Some(sealed)
    }

    fn deposit_count(&self) -> usize {
        self.streams.len().div_ceil(DEPOSIT_STREAMS)
    }
}

impl View {
    /// Whether every stream of `copy` has its deposit.
    pub fn has_deposits(&self, copy: &Group) -> bool {
        (0..copy.deposit_count() as u32).all(|it| self.deposits.contains_key(&(copy.id(), it)))
    }

    pub(super) fn take_deposit(
        &mut self,
        id: TenureId,
        number: u32,
        deposit: Parcel,
    ) -> Option<Outcome> {
        let copy = self.groups.get(&id).filter(|it| (number as usize) < it.deposit_count())?;
        copy.tenure.incoming()?.final_heads()?;
        self.deposits.insert((id, number), deposit);
        Some(Outcome::Done)
    }

    pub(super) fn drop_deposits(&mut self, id: TenureId) {
        let own = self.deposits.range((id, 0)..=(id, u32::MAX));
        for key in Vec::from_iter(own.map(|(key, _)| *key)) {
            self.deposits.remove(&key);
        }
    }
}
