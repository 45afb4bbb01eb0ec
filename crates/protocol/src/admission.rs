//! What lets a key in: an invite's signature over it. With a deadline that is a *pass*, which whoever
//! holds the invite's secret gives out in place of the secret.

use serde::{Deserialize, Serialize};

use crate::fold::require;
use crate::limits::{ENTRIES_MAX, PASS_S_MAX};
use crate::{
    Claim, Content, Entry, FORMAT_4, GroupId, InviteLink, Meter, Profile, PublicKey, Refusal, Role,
    SecretKey, Signature, State, StreamId, Tag, Time, bounded, hash,
};

/// An invite's word that one user may join one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The invite's public half.
    pub invite: PublicKey,
    /// Its signature.
    pub proof: Signature,
    /// A pass admits once, and until this time.
    pub pass: Option<Time>,
}

/// What a link has in place of its invites' secrets, if it is for one user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whom it admits.
    pub user: PublicKey,
    /// The last time at which it does, by the authority's clock.
    pub until: Time,
    /// For each stream, the invite and its signature.
    #[serde(deserialize_with = "bounded::list::<ENTRIES_MAX, _, _>")]
    pub proofs: Vec<PassProof>,
}

/// A [`Pass`] to one stream.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassProof {
    pub stream: StreamId,
    pub invite: PublicKey,
    pub proof: Signature,
}

type Door = (GroupId, StreamId, PublicKey);

fn digest(door: Door, pass: Option<Time>) -> crate::Hash {
    pass.map_or_else(|| hash(Tag::Admission, &door), |until| hash(Tag::Pass, &(door, until)))
}

impl Admission {
    /// By `invite`, for this group, stream and user.
    pub fn sign(invite: &SecretKey, door: Door, pass: Option<Time>) -> Self {
        Self { invite: invite.public(), proof: invite.sign_digest(&digest(door, pass)), pass }
    }

    /// What must hold for it to be for this group, stream and user.
    pub fn claim(&self, door: Door) -> Claim {
        Claim { key: self.invite, digest: digest(door, self.pass), signature: self.proof }
    }

    /// The join that uses it. The entry's [annex](crate::Annex::pass) has the rest.
    pub fn join(&self, profile: Profile) -> Content {
        Content::Join { invite: self.invite, proof: self.proof, profile }
    }

    /// Runs from the use of a pass until it ends.
    pub(crate) fn meter(&self, user: PublicKey) -> Option<Meter> {
        Some(Meter::Pass(hash(Tag::Pass, &(self.invite, user)), self.pass?))
    }
}

impl InviteLink {
    /// A link that admits only `user`, once and `until` that time, and shows no secret. It asks
    /// nobody, and ends with the invites that it is made from. `None` if this link is itself a pass.
    pub fn pass_for(&self, user: PublicKey, until: Time) -> Option<Self> {
        let prove = |(stream, invite): &(StreamId, SecretKey)| {
            let it = Admission::sign(invite, (self.group, *stream, user), Some(until));
            PassProof { stream: *stream, invite: it.invite, proof: it.proof }
        };
        let pass = Pass { user, until, proofs: self.invites.iter().map(prove).collect() };
        self.pass.is_none().then(|| Self { invites: Vec::new(), pass: Some(pass), ..self.clone() })
    }

    /// Each of its streams, with the public half of the invite there.
    pub fn doors(&self) -> Vec<(StreamId, PublicKey)> {
        match &self.pass {
            Some(pass) => pass.proofs.iter().map(|it| (it.stream, it.invite)).collect(),
            None => self.invites.iter().map(|(stream, key)| (*stream, key.public())).collect(),
        }
    }

    /// What lets `user` into each of its streams.
    pub fn admissions(&self, user: PublicKey) -> Result<Vec<(StreamId, Admission)>, Refusal> {
        let Some(Pass { user: named, until, proofs }) = &self.pass else {
            let sign = |(stream, invite): &(StreamId, SecretKey)| {
                (*stream, Admission::sign(invite, (self.group, *stream, user), None))
            };
            return Ok(self.invites.iter().map(sign).collect());
        };
        require(*named == user, Refusal::PassInvalid)?;
        let given = |&PassProof { stream, invite, proof }| {
            (stream, Admission { invite, proof, pass: Some(*until) })
        };
        Ok(proofs.iter().map(given).collect())
    }
}

impl Entry {
    /// That of a join.
    pub fn admission(&self) -> Option<Admission> {
        let Content::Join { invite, proof, .. } = self.content else { return None };
        Some(Admission { invite, proof, pass: self.annex.pass })
    }

    /// A join ends no later than its pass, so no other clock than the deadline's decides.
    pub(crate) fn check_pass(&self) -> Result<(), Refusal> {
        let Some(until) = self.annex.pass else { return Ok(()) };
        require(self.version >= FORMAT_4 && self.admission().is_some(), Refusal::Misplaced)?;
        require(is_within_pass(self.deadline, until), Refusal::PassInvalid)
    }
}

pub(crate) fn is_within_pass(time: Time, until: Time) -> bool {
    until.checked_sub(time).is_some_and(|left_s| left_s <= PASS_S_MAX)
}

impl State {
    /// Whether `admission`, whose signature holds, lets `user` in at `time`. `told` is what an outsider
    /// is to learn of a refusal that shows the stream.
    pub(crate) fn check_admission(
        &self,
        (user, admission): (PublicKey, Admission),
        time: Time,
        told: impl Fn(Refusal) -> Refusal,
    ) -> Result<(), Refusal> {
        let invite = self.live_invite(&admission.invite, time);
        let invite = invite.filter(|it| !it.is_offer()).ok_or(Refusal::InviteInvalid)?;
        require(self.bans.get(&user).is_none(), told(Refusal::Banned))?;
        self.settings.rules.allow(&admission.join(Profile::default()), Role::Member)?;
        require(!invite.gate.is_paused, told(Refusal::InvitePaused))?;
        let is_used = admission.meter(user).is_some_and(|it| self.meters.is_running(it, time));
        require(!is_used, told(Refusal::PassInvalid))
    }
}
