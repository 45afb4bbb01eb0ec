//! A checkpoint of format 1: one value for the outline of all groups, one for the accounts, and one
//! for each stream's whole state. Blocks are stored alike in every format.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{
    Card, Chain, GroupId, HandoffOutcome, Hash, Head, Header, Hint, Invite, Member, MerkleMap,
    Order, Owed, PublicKey, Refusal, SecretKey, Settings, Signed, Succession, Time, decode,
};
use guildhall_store::{Key, Space, StoreError};
use imbl::OrdMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::history::{self, Archive, Block};
use crate::refusals::Refusals;
use crate::restore::{damaged, restore};
use crate::stored_chain;
use crate::{self as now, Group, Halt, TenureId, View};

const ACCOUNTS: Key = Key { space: [0; 16], index: 1 };

fn state_key(blocks: Space) -> Key {
    Key { space: blocks.map(|byte| !byte), index: 0 }
}

fn get<T: DeserializeOwned>(archive: &Archive, key: Key) -> Result<T, StoreError> {
    decode(&archive.store.get(key)?.ok_or(StoreError::DamagedValue(key))?).map_err(damaged)
}

/// The view and the log's mark.
pub fn load(archive: &Archive, root: &[u8]) -> Result<(View, Vec<u8>), StoreError> {
    let Root { mark, time, groups, directory, offers, .. } = decode(root).map_err(damaged)?;
    let accounts: OrdMap<String, PublicKey> = get(archive, ACCOUNTS)?;
    let mut view = View { time, offers, accounts: Arc::new(accounts.into()), ..View::default() };
    view.replay_as(1);
    for (group, known) in directory {
        view.directory.insert(group, Arc::new(known.into()));
    }
    for (tenure, heads) in groups {
        let tenure = Arc::new(now::TenureState::from(tenure));
        let stream = |head: &Head| {
            let saved: SavedStream = get(archive, state_key(tenure.space(head.stream)))?;
            let stream = restore(archive, &tenure, (saved.into(), 1), (None, time))?;
            match stream.tip().previous() == head.id {
                true => Ok((head.stream, Arc::new(stream))),
                false => Err(damaged("a stream's state is not the checkpoint's")),
            }
        };
        let streams = heads.iter().map(stream).collect::<Result<_, _>>()?;
        view.groups.insert(tenure.id, Arc::new(Group::with_streams(tenure, streams)));
    }
    Ok((view, mark))
}

#[derive(Deserialize)]
struct Root {
    _format: u32,
    mark: Vec<u8>,
    time: Time,
    groups: Vec<(TenureState, Vec<Head>)>,
    directory: BTreeMap<GroupId, Known>,
    offers: OrdMap<GroupId, (u32, u64)>,
}

#[derive(Deserialize)]
pub(super) struct Known {
    #[serde(with = "stored_chain")]
    chain: Arc<Chain>,
    card: Option<Signed<Card>>,
}

impl From<Known> for now::Known {
    fn from(Known { chain, card }: Known) -> Self {
        Self { card, ..chain.into() }
    }
}

#[derive(Deserialize)]
struct TenureState {
    id: TenureId,
    arrival: u64,
    #[serde(with = "stored_chain")]
    chain: Arc<Chain>,
    key: SecretKey,
    phase: Phase,
    attempt: u64,
    _requested_by: Option<Hash>,
    aborted: Option<HandoffOutcome>,
    /// By deadline and entry hash.
    refusals: BTreeMap<(Time, Hash), Refusal>,
}

impl From<TenureState> for now::TenureState {
    fn from(old: TenureState) -> Self {
        let mut refusals = Refusals::default();
        for ((deadline, entry), refusal) in old.refusals {
            refusals.insert(now::Refused { deadline, entry, refusal, account: PublicKey::ZERO });
        }
        Self {
            attempt: old.attempt,
            aborted: now::Aborted::latest(old.attempt, old.aborted),
            refusals,
            ..Self::new(old.id, old.arrival, old.chain, old.key, old.phase.into())
        }
    }
}

#[derive(Deserialize)]
enum Phase {
    Incoming(Incoming),
    Serving,
    Copying(Attempt),
    Frozen(Attempt),
    Released { attempt: Attempt, activated: bool },
    Halted(Halt),
}

impl From<Phase> for now::Phase {
    fn from(phase: Phase) -> Self {
        match phase {
            Phase::Incoming(incoming) => Self::Incoming(incoming.into()),
            Phase::Serving => Self::Serving,
            Phase::Copying(attempt) => Self::Copying(attempt.into()),
            Phase::Frozen(attempt) => Self::Frozen(attempt.into()),
            Phase::Released { attempt, activated } => {
                Self::Released { attempt: attempt.into(), activated }
            }
            Phase::Halted(halt) => Self::Halted(halt),
        }
    }
}

#[derive(Deserialize)]
struct Attempt {
    order: Signed<Order>,
    target: Hint,
    accepted: Option<(Signed<Succession>, Signed<Card>)>,
}

impl From<Attempt> for now::Attempt {
    fn from(Attempt { order, target, accepted }: Attempt) -> Self {
        Self { order, target, accepted }
    }
}

#[derive(Deserialize)]
pub(super) struct Incoming {
    source: Hint,
    succession: Signed<Succession>,
    ready: Option<Hash>,
}

impl From<Incoming> for now::Incoming {
    fn from(Incoming { source, succession, ready }: Incoming) -> Self {
        Self { source, succession, ready }
    }
}

#[derive(Deserialize)]
struct SavedStream {
    state: State,
    open: Block,
    head: Header,
    expired: u64,
    owed: Owed,
    retries_from: u64,
}

impl From<SavedStream> for history::SavedStream {
    fn from(SavedStream { state, open, head, expired, owed, retries_from }: SavedStream) -> Self {
        let purged = (expired > 0).then_some((0_u64, expired)).into_iter().collect();
        let (state, (warrants, unread)) = (state.into(), Default::default());
        Self { state, open, head, expired, owed, retries_from, purged, warrants, unread }
    }
}

#[derive(Deserialize)]
struct State {
    settings: Arc<Settings>,
    roster: MerkleMap<Member>,
    bans: MerkleMap<u64>,
    invites: MerkleMap<Invite>,
}

impl From<State> for guildhall_protocol::State {
    fn from(State { settings, roster, bans, invites }: State) -> Self {
        Self::decoded(settings, roster, bans, invites)
    }
}
