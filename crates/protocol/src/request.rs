//! What clients send.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ask::{broken_hint, over, stripped};
use crate::certificate::by_user;
use crate::codec::tagged;
use crate::limits::*;
use crate::message::decode_request;
use crate::{
    Ask, Certificate, ChainPart, Charter, DecodeError, Delivery, Entry, GroupId, Hash, Hint,
    LossOrder, Mandate, Nonce, Operation, PublicKey, Secret, SecretKey, Signed, Statement, Submit,
    Tick, Time, Wanted, encode_versioned,
};

/// The body of a call. Later releases add variants at the end: see [`DecodeError::Unsupported`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To anyone: the chain after its first `known` records, as far as the server knows it. If
    /// that chain lacks the record `last`, it is sent whole.
    Chain { group: GroupId, known: u32, last: Option<Hash> },
    /// To the user's home: the same, but the home may ask other servers.
    Lookup(Signed<Lookup>),
    /// To the authority: entries to commit.
    Submit(Submit),
    /// To the authority: anything that depends on who asks.
    Ask(Signed<Ask>),
    /// To a home: claims a handle.
    Register(Signed<Registration>),
    /// To a server that may govern: founds a group, whose owner then submits its creation entry.
    Found(Signed<Charter>),
    /// To a server that seems to be behind: a longer chain, or a head that it signed and lacks.
    Witness { group: GroupId, chain: ChainPart, statement: Option<Signed<Statement>> },
    /// To the user's home: a request to carry to the authority, which `lookup` helps it find.
    /// The user waits `time_left_ms` more for the answer. `chain` saves a home that does not know
    /// the group a call to the hints.
    ViaHome {
        lookup: Signed<Lookup>,
        request: Relayed,
        time_left_ms: u32,
        chain: Option<ChainPart>,
    },
    /// To an authority, for a home that sent [`crate::Status::Check`]: sign this nonce.
    Attest(Nonce),
    /// To the replica of the home that sent it: what the authority signed.
    Reached(Signed<Attestation>),
    /// From the owner, to a server that knows the group: the chain after a handoff.
    Endorse(Signed<Endorsement>),
    /// From the owner, to the target of a handoff: take this attempt, or drop it.
    Mandate(Signed<Mandate>),
    /// From the owner, to either server of a handoff: what the other could not send itself.
    Deliver(Signed<Delivery>),
    /// To a home or a witness: file this chain, and answer with what is filed. For one that does not
    /// know the group, `joins` are entries of the group-wide stream by which its users came in.
    Tell { group: GroupId, chain: ChainPart, joins: Vec<Entry> },
    /// To a witness: sign the last record that you know of each group that `servers` govern. The
    /// caller has the leaves under `root`. It is the first of `servers`, and has `tick` kept.
    Vouch { servers: Vec<PublicKey>, root: Hash, tick: Option<Signed<Tick>> },
    /// To anyone: file this chain, if there is one, and answer with every branch that is filed.
    Compare { group: GroupId, chain: Option<ChainPart> },
    /// From the owner, to a server that holds a stopped copy: go on from it.
    Reopen(Reopen),
    /// From the owner, to the authority: any amendment that names no standby.
    Amend(Signed<crate::Amendment>),
    /// To the user's home: keep this for their recovery phrase.
    Deposit(Signed<crate::Deposit>),
    /// To a home: what is kept for this recovery key.
    Recall(Signed<crate::Recall>),
    /// To the user's home: close their account.
    Unregister(Signed<crate::Unregistration>),
    /// From the owner, to the authority: make the server at `hint` the standby.
    Appoint { amendment: Signed<crate::Amendment>, hint: Hint },
    /// From the owner, to the standby: file this chain, and say how far behind the copy is. `clock` is hers.
    Lag { word: Signed<Endorsement>, cosignature: Option<crate::Cosignature>, clock: crate::Time },
    /// As [`Self::Register`], with a token that the home's operator has made.
    RegisterWithToken { registration: Signed<Registration>, token: String },
    /// To a home: replace the lists in this vault.
    Relist(Signed<crate::Relisting>),
    /// From the owner, to the authority: dismiss the standby, and go on even if no other server stores that.
    DismissRiskingFork(Signed<crate::Amendment>),
    /// To a home: which key does it sign its pushes with?
    PushKey,
    /// To the user's home: wake this device.
    WakeUp(Signed<crate::WakeUp>),
    /// To anyone: what is its card now?
    Card,
}

/// An owner's order to go on from a stopped copy, and how.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reopen {
    pub chain: ChainPart,
    pub order: Signed<LossOrder>,
    pub cosignature: Option<crate::Cosignature>,
    pub choice: CopyChoice,
    /// Go on even if the servers are silent that could tell of another history, or stop one.
    pub risks_fork: bool,
    /// Her device's time. If the standby's agrees, a rescued group takes that.
    pub clock: Time,
}

/// Which copy an owner means by a [`Reopen`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyChoice {
    /// Any whole one at the server, which she has named.
    Named,
    /// None of an earlier tenure.
    Rescue,
    /// None that lacks a member's commit which the standby's group-wide stream has. The standby may be here.
    Newest(Option<Hint>),
    /// As for a rescue, by a settlement that leaves branches with loss numbers up to this.
    #[allow(missing_docs)]
    Kept { rival_loss: u32 },
    /// None now. The standby keeps the [lasting order](crate::Chain::lasting_order), for its operator to rescue the group by.
    RescueAhead,
}

/// What a home carries. Its tenure is the least that may answer.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relayed {
    Submit(Submit),
    /// The secret stays with the home.
    Ask {
        ask: Signed<Ask>,
        secret: Secret,
    },
}

/// A user's request that their home find a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    /// The signer.
    pub user: PublicKey,
    /// The home that is asked.
    pub home: PublicKey,
    /// The group.
    pub group: GroupId,
    /// How many records the user has.
    pub known: u32,
    /// A chain that has not reached this tenure is of no use.
    pub tenure: u32,
    /// Nor is one that lacks this record: the user's last, or one that a link names.
    pub last: Option<Hash>,
    /// Whom the home may ask.
    pub hints: Vec<Hint>,
    /// That of the key which signs, unless it is the user's first.
    pub certificate: Option<Box<Certificate>>,
}

/// A user's claim to a handle at a home.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub user: PublicKey,
    pub home: PublicKey,
    pub handle: String,
    /// That of the key which signs, unless it is the user's first.
    pub certificate: Option<Box<Certificate>>,
    /// 0, or what [`crate::Problem::Overtaken`] has said to this call.
    pub place: u64,
}

tagged!(Lookup => Lookup, Registration => Registration);
by_user!(Lookup, Registration);

impl Request {
    /// `request` for `home` to carry, from a `user` who has the whole chain and knows of no hints.
    pub fn via_home(user: &SecretKey, home: PublicKey, request: Relayed) -> Self {
        let (group, tenure) = match &request {
            Relayed::Submit(submit) => (submit.group, submit.tenure),
            Relayed::Ask { ask, .. } => (ask.value.group, ask.value.tenure),
        };
        let (known, last, hints) = (u32::MAX, None, Vec::new());
        let lookup = user.sign(Lookup {
            user: user.public(),
            home,
            group,
            known,
            tenure,
            last,
            hints,
            certificate: None,
        });
        Self::ViaHome { lookup, request, time_left_ms: u32::MAX, chain: None }
    }

    /// The same for an ask that names a home, with the `secret` of its nonce. Any other goes bare.
    pub fn for_ask(user: &SecretKey, ask: Signed<Ask>, secret: Secret) -> Self {
        match ask.value.via {
            Some(home) => Self::via_home(user, home, Relayed::Ask { ask, secret }),
            None => Self::Ask(ask),
        }
    }

    /// The ask in it, whichever way that goes.
    pub fn ask(&self) -> Option<&Signed<Ask>> {
        match self {
            Self::Ask(ask) | Self::ViaHome { request: Relayed::Ask { ask, .. }, .. } => Some(ask),
            _ => None,
        }
    }

    /// The entries submitted in it, whichever way they go.
    pub fn submit(&self) -> Option<&Submit> {
        match self {
            Self::Submit(submit) | Self::ViaHome { request: Relayed::Submit(submit), .. } => {
                Some(submit)
            }
            _ => None,
        }
    }

    /// Whether an entry in it names `home`.
    pub fn names_home(&self, home: PublicKey) -> bool {
        let entries = match (self.submit(), self.ask().map(|ask| &ask.value.operation)) {
            (Some(submit), _) => &submit.entries,
            (_, Some(Operation::Open(open))) => &open.joins,
            _ => return false,
        };
        entries.iter().any(|it| it.entry.content.named_home() == Some(home))
    }

    /// The group whose authority must answer it, if that is so.
    pub fn awaited_group(&self) -> Option<GroupId> {
        self.ask().map(|ask| ask.value.group).or(self.submit().map(|submit| submit.group))
    }

    /// The body of the call.
    pub fn to_bytes(&self) -> Bytes {
        encode_versioned(self)
    }

    /// Decodes a body, and checks the limits on its counts and shapes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::weighed(bytes).map(|(request, ..)| request)
    }

    /// As [`Self::from_bytes`], with its [weight](crate::decode_weighed) and what it wants stapled.
    pub fn weighed(bytes: &[u8]) -> Result<(Self, usize, Wanted), DecodeError> {
        let (request, weight, additions) = decode_request::<Self>(bytes)?;
        match request.broken_rule() {
            Some(rule) => Err(DecodeError::Malformed(rule)),
            None => Ok((request, weight, Wanted::among(additions))),
        }
    }

    fn broken_rule(&self) -> Option<String> {
        if let Self::Lookup(lookup) | Self::ViaHome { lookup, .. } = self {
            let Lookup { hints, group, .. } = &lookup.value;
            let is_other = self.awaited_group().is_some_and(|own| own != *group);
            let other = is_other.then(|| "a lookup for another group".to_owned());
            let rule = over(hints.len(), HINTS_MAX, "hints").or_else(|| broken_hint(hints));
            if let Some(rule) = rule.or(other) {
                return Some(rule);
            }
        }
        if let Self::ViaHome { chain: Some(chain), .. } = self
            && let Some(rule) = over(chain.records.len(), HANDED_RECORDS_MAX, "records")
        {
            return Some(rule);
        }
        if let Some(submit) = self.submit() {
            return over(submit.entries.len(), ENTRIES_MAX, "entries")
                .or_else(|| stripped(&submit.entries));
        }
        match self {
            Self::Register(Signed { value, .. })
            | Self::RegisterWithToken { registration: Signed { value, .. }, .. } => {
                over(value.handle.len(), LABEL_BYTES_MAX, "bytes of handle")
            }
            Self::Mandate(Signed { value, .. }) => {
                let terms = value.terms.as_ref()?;
                over(terms.all_heads().count(), MANDATE_HEADS_MAX, "heads")
                    .or_else(|| over(terms.statements.len(), MANDATE_STATEMENTS_MAX, "statements"))
                    .or_else(|| over(terms.homes.len(), MANDATE_HOMES_MAX, "homes"))
                    .or_else(|| broken_hint(&terms.homes))
            }
            Self::Deposit(Signed { value: crate::Deposit { vault, .. }, .. })
            | Self::Relist(Signed { value: crate::Relisting { vault, .. }, .. }) => (!vault
                .is_well_formed())
            .then(|| "a note that is too long, or under another key".to_owned()),
            Self::Appoint { hint, .. } => broken_hint(std::slice::from_ref(hint)),
            Self::WakeUp(signed) => signed.value.broken_rule(),
            Self::Tell { joins, .. } => over(joins.len(), INTRODUCED_JOINS_MAX, "joins"),
            Self::Vouch { servers, .. } => over(servers.len(), VOUCHED_SERVERS_MAX, "servers"),
            _ => self.ask()?.value.broken_rule(),
        }
    }
}

/// The owner's word to one server that the group goes on with this chain.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The server that is told. It cannot pass the word on, so nobody can replay an old one.
    pub server: PublicKey,
    pub group: GroupId,
    pub chain: ChainPart,
}

tagged!(Endorsement => Endorsement);

/// Signed by `server`, it shows that a quorum of its replicas was up after `nonce` was drawn.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub server: PublicKey,
    pub nonce: Nonce,
}

tagged!(Attestation => Attestation);
