//! What clients send.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::limits::*;
use crate::message::decode_request;
use crate::{
    Addressed, Attestation, Certificate, ChainPart, Charter, Content, DecodeError, Delivery,
    Endorsement, Entry, Extension, Extensions, GroupId, Hash, Head, Hint, LossOrder, Mandate,
    Order, PublicKey, Refusal, SealedSignatures, SecretKey, Signed, Statement, StreamId, Tag, Tick,
    Time, Wanted, Window, encode_versioned, hash,
};

/// Random bytes that tie an answer to one request.
pub type Nonce = [u8; 16];

/// Random bytes whose hash is an [`Ask`]'s nonce. An authority sees the user's signature, so only
/// these, which a home gets and never passes on, show the home that the caller is the user.
pub type Secret = [u8; 16];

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

/// Entries of any authors, each judged on its own and in order. They need no further signature.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    pub group: GroupId,
    pub tenure: u32,
    /// As [`Ask::record`], but it may always be left out.
    pub record: Option<Hash>,
    pub nonce: Nonce,
    pub entries: Vec<Addressed>,
    /// As [`Open::home`].
    pub home: Option<Hint>,
    /// As [`Open::proof`].
    pub proof: Option<Box<crate::HomeProof>>,
    /// See [`Submit::sealed`].
    pub sealed: Option<Box<SealedSignatures>>,
    /// What later releases add.
    pub extensions: Extensions,
}

/// A request that is good for one tenure, one route and a short time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The group.
    pub group: GroupId,
    /// The tenure that may answer. Through a home, any later one may too.
    pub tenure: u32,
    /// That tenure's [`crate::Tenure::record`], which a direct ask must name. It covers the server
    /// that is sent the ask, which therefore cannot use it anywhere else.
    pub record: Option<Hash>,
    /// The signer.
    pub user: PublicKey,
    /// The home that passes it on, if any.
    pub via: Option<PublicKey>,
    /// See [`Ask::nonce_of`].
    pub nonce: Nonce,
    /// The last time, by the authority's clock, at which it may be answered.
    pub expires: Time,
    /// What is asked.
    pub operation: Operation,
    /// That of the key which signs. The first key needs none. If it is news, it is committed first.
    pub certificate: Option<Box<Certificate>>,
    /// What later releases add.
    pub extensions: Extensions,
}

tagged!(Lookup => Lookup, Registration => Registration, Submit => Submit, Ask => Ask);

/// See [`Ask`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A snapshot of all the user's streams, after any joins, and then perhaps a tail.
    Open(Open),
    /// A snapshot of one stream, for its page. A channel's is followed by the group-wide stream's.
    /// Served in the history lane.
    Read(Want),
    /// Up to `rows` rows of a map, from the hashed key `from`. Served in the history lane.
    List { stream: StreamId, map: MapName, from: Hash, rows: u32 },
    /// By the owner: hand the group to the server at `target`. Answered when the attempt ends.
    /// It is good for one `attempt` only, so no copy of it can begin another. With none it begins
    /// nothing, and is answered with the number to name.
    HandOff { order: Signed<Order>, target: Hint, attempt: Option<u64> },
    /// The heads of all the user's streams.
    Heads,
    /// The user's offers from the circles whose ids come after `after`. Served in the history lane.
    Offers { after: StreamId },
    /// A few members' homes that have the chain, for a link's hints.
    Homes,
    /// The entry with which `tenure` sealed a stream. One from below the user's floor is given only
    /// for a statement of that tenure's about the stream, or if the user first came under it.
    /// Served in the history lane.
    Seal { stream: StreamId, tenure: u32, shown: Option<Box<Signed<crate::Statement>>> },
    /// The user's own [texts](crate::Entry::is_authors_text) among the [`crate::limits::OWN_SLOTS`] slots
    /// from the index `from`, also below their floor. Served in the history lane.
    Own { stream: StreamId, from: u64 },
    /// A [read](Self::Read) that also proves the rows of `users`, or that they have none.
    Members { want: Want, users: Vec<PublicKey> },
    /// A spot check: as [`Self::Heads`] with those of `channels`, unless they have [this hash](Self::check).
    Check { held: Hash, channels: Vec<StreamId> },
    /// Of a later release. A home passes it on, and an authority answers [`crate::Problem::Unsupported`].
    Later(Extension),
    /// What the group shows to a user whom this would admit to it.
    Preview(crate::Admission),
}

impl Operation {
    /// The spot check of a reader who holds `heads`, in any order, and follows no channel.
    pub fn check(heads: &[Head]) -> Self {
        Self::Check { held: Self::digest_of(heads), channels: Vec::new() }
    }

    /// What a spot check names `heads` by.
    pub fn digest_of(heads: &[Head]) -> Hash {
        let mut ids = Vec::from_iter(heads.iter().map(|head| head.id));
        ids.sort_unstable();
        hash(Tag::HeldHeads, &ids)
    }

    /// Whether it is a spot check that names `heads`.
    pub fn holds(&self, heads: &[Head]) -> bool {
        matches!(self, Self::Check { held, .. } if *held == Self::digest_of(heads))
    }

    /// The channels that its answer has beside the user's own streams.
    pub fn channels(&self) -> Vec<StreamId> {
        match self {
            Self::Open(open) => open.channels.iter().map(|(channel, _)| *channel).collect(),
            Self::Check { channels, .. } => channels.clone(),
            _ => Vec::new(),
        }
    }
}

/// See [`Operation::Open`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The user's own join entries, the group-wide one first.
    pub joins: Vec<Addressed>,
    /// Pages and proofs for particular streams, each named once.
    pub wants: Vec<Want>,
    /// Whether and how the response goes on.
    pub tail: Option<TailMode>,
    /// Where the home that an entry names can be called, unless that home carries the request and
    /// so adds its card. A group takes no home without either.
    pub home: Option<Hint>,
    /// The channels to follow, ascending, each with the mode that a tail has there. The answer
    /// leaves out one that does not exist.
    pub channels: Vec<(StreamId, TailMode)>,
    /// What a bound id needs for an entry that [sets its home](Content::sets_home).
    pub proof: Option<Box<crate::HomeProof>>,
}

/// What a reader wants of one stream beside its head and state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// The stream.
    pub stream: StreamId,
    /// A position whose id the reader holds, and that the head must be proven to descend from.
    pub known: Option<u64>,
    /// The slots to send.
    pub window: Window,
}

impl Want {
    /// Whether an open shows a stream's seal. A circle's is no check for a reader who holds none
    /// of its heads: an authority that began it anew could as well call it younger than the seal.
    pub fn needs_seal(want: Option<&Self>, is_group_wide: bool) -> bool {
        is_group_wide || want.is_some_and(|want| want.known.is_some())
    }
}

/// Which commits a tail delivers. What it leaves out is skipped with proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TailMode {
    /// Every commit.
    Full,
    /// Every message and purge, but not other people's comings and goings.
    Messages,
    /// Only how far each stream has got.
    Heads,
}

/// One of a stream's large maps.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapName {
    Roster,
    Bans,
    Invites,
    Channels,
    Timeouts,
}

pub(crate) fn check_deadline(deadline: Time, now: Time) -> Result<(), Refusal> {
    match deadline.checked_sub(now) {
        None => Err(Refusal::DeadlinePassed),
        Some(left) if left > DEADLINE_S_MAX => Err(Refusal::DeadlineTooFar),
        Some(_) => Ok(()),
    }
}

impl Ask {
    /// The nonce that `secret` opens.
    pub fn nonce_of(secret: &Secret) -> Nonce {
        let digest = hash(Tag::Nonce, secret);
        std::array::from_fn(|index| digest.0[index])
    }

    /// Whether the request may be answered at `now`.
    pub fn check_expiry(&self, now: Time) -> Result<(), Refusal> {
        check_deadline(self.expires, now)
    }

    fn broken_rule(&self) -> Option<String> {
        let channels = self.operation.channels();
        if !channels.is_sorted_by(|one, next| one < next)
            || !channels.iter().all(StreamId::is_channel)
        {
            return Some("channels that are out of order, or are not channels".to_owned());
        }
        if let Some(rule) = over(channels.len(), CHANNELS_MAX, "channels") {
            return Some(rule);
        }
        let open = match &self.operation {
            Operation::Open(open) => open,
            Operation::HandOff { target, .. } => return broken_hint(std::slice::from_ref(target)),
            Operation::Members { users, .. } => return over(users.len(), NAMED_USERS_MAX, "users"),
            _ => return None,
        };
        let own_join = |Addressed { entry, .. }: &Addressed| {
            entry.author == self.user && matches!(entry.content, Content::Join { .. })
        };
        over(open.joins.len(), ENTRIES_MAX, "joins")
            .or_else(|| stripped(&open.joins))
            .or_else(|| over(open.wants.len(), SNAPSHOT_STREAMS_MAX, "wanted streams"))
            .or_else(|| {
                let mut named = BTreeSet::new();
                let twice = !open.wants.iter().all(|want| named.insert(want.stream));
                twice.then(|| "a stream that is wanted twice".to_owned())
            })
            .or_else(|| {
                let foreign = !open.joins.iter().all(own_join);
                foreign.then(|| "an entry that is not the asker's own join".to_owned())
            })
    }
}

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

fn over(count: usize, most: usize, what: &str) -> Option<String> {
    (count > most).then(|| format!("{count} {what}, but the limit is {most}"))
}

/// Anyone can strip an entry, and it keeps its hash. So it must not be refused
/// as an entry, which would be final for the true one.
fn stripped(entries: &[Addressed]) -> Option<String> {
    entries.iter().any(|it| it.entry.is_stripped()).then(|| "an entry without its text".to_owned())
}

fn broken_hint(hints: &[Hint]) -> Option<String> {
    (!hints.iter().all(Hint::within_limits)).then(|| "a hint's addresses".to_owned())
}
