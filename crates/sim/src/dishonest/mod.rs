//! Servers that lie.
//!
//! Each is the real server, wrapped where it meets the network. All of a run's dishonest servers
//! are one [`Adversary`], which has their server keys, every tenure key that they ever drew, and
//! every byte that reached them. It has nothing else.
//!
//! | Module | Job |
//! |---|---|
//! | `moves` | What a dishonest server can do, and what it does in this run |
//! | `memory` | What it has seen and kept |
//! | `answers`, `calls` | Tampers with what the real server answers, and with what it sends |
//! | `errands` | Calls that the real server would never make |
//! | `copies`, `trunks` | All that is known here of a handoff's messages, and of a trunk's |
//! | `stalls` | Holds users up, while saying that all is well |
//! | `fields` | Changes any one field of a message |
//! | `forgery` | Changes frames, and signs what is false |
//! | `dupe` | The one user to whom an authority signs falsehoods, and what her client must make of them |
//! | `rebuild` | Another past for a group, and the one user who is shown it |
//! | `rivals` | Second branches of a chain, and the one member who is shown them |
//! | `visitor` | A user who joins once, whatever his home keeps |
//! | `leaks` | Judges what the adversary learned |

mod answers;
mod calls;
mod copies;
mod dupe;
mod errands;
mod fields;
mod forgery;
mod leaks;
mod memory;
mod moves;
mod rebuild;
mod rivals;
mod stalls;
mod trunks;
mod visitor;

use std::sync::Arc;

use guildhall_host::{Handler, Host, Task};
use guildhall_protocol::{Chain, GroupId, PublicKey, SecretKey};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::model::Histories;
use crate::{Cast, Stage};
use memory::Memory;
pub use moves::Move;
use moves::Role;
pub use moves::{Dishonesty, MOVES};
pub use rivals::settle;

pub struct Adversary {
    stage: Arc<Stage>,
    memory: Mutex<Memory>,
    /// Tells the errands that a group is about to be handed away.
    leaving: Notify,
    /// The keys of some users, for their clients and the judge. No server signs with them.
    pub dupe: SecretKey,
    visitor: SecretKey,
    stray: SecretKey,
    historian: SecretKey,
}

/// One dishonest server.
#[derive(Clone)]
pub struct Liar {
    adversary: Arc<Adversary>,
    server: PublicKey,
}

/// Lets the dishonest servers lie. The dupe and the visitor join the tasks of the `storm`. Their errands are
/// returned, and hear what comes for as long as they are kept.
pub fn begin(cast: &Arc<Cast>, storm: &mut Vec<Task>) -> Vec<Task> {
    let (plan, mut errands) = (&cast.stage.plan, Vec::new());
    let hints: Vec<_> = cast.operators.iter().map(|operator| operator.hint()).collect();
    cast.stage.set_lying(true);
    for operator in &cast.operators {
        let run = |liar| Task::spawn(errands::run(liar, operator.name.clone(), hints.clone()));
        errands.extend(operator.liar.clone().map(run));
    }
    if plan.dishonesty.servers.iter().any(|&index| index < plan.authorities) {
        storm.extend((0..plan.groups).map(|group| Task::spawn(dupe::run(cast.clone(), group))));
        if [Move::KeepOrder, Move::OfferTwice].iter().any(|it| plan.dishonesty.moves.contains(it)) {
            storm.extend(
                (0..plan.groups).map(|group| Task::spawn(rivals::run(cast.clone(), group))),
            );
        }
        if plan.dishonesty.moves.contains(&Move::RebuildHistory) {
            storm.push(Task::spawn(rebuild::run(cast.clone(), 0)));
        }
    }
    let home = plan.dishonesty.servers.last().map(|&index| hints[index].clone());
    storm.extend(home.map(|home| Task::spawn(visitor::run(cast.clone(), home))));
    errands
}

/// Holds what the dishonest servers achieved against the final histories.
pub fn judge(cast: &Cast, histories: &Histories, chains: &[Arc<Chain>]) {
    if !cast.stage.plan.dishonesty.servers.is_empty() {
        leaks::judge(cast, histories, chains);
        visitor::judge(cast, histories);
    }
}

impl Adversary {
    pub fn new(stage: &Arc<Stage>) -> Arc<Self> {
        let (dupe, visitor) = (stage.dice.key(), stage.dice.key());
        Arc::new(Self {
            stage: stage.clone(),
            memory: Mutex::default(),
            leaving: Notify::new(),
            dupe,
            visitor,
            stray: stage.dice.key(),
            historian: stage.dice.key(),
        })
    }

    /// Makes the server with this `key` dishonest.
    pub fn recruit(self: &Arc<Self>, key: &SecretKey) -> Liar {
        let server = key.public();
        self.memory.lock().keys.insert(server, key.clone());
        self.stage.suspects.lock().dishonest.insert(server);
        Liar { adversary: self.clone(), server }
    }

    /// Notes a user's home, which may read what they can.
    pub fn note_home(&self, user: PublicKey, home: PublicKey) {
        self.memory.lock().users.extend(self.stage.is_dishonest(home).then_some(user));
    }

    /// Notes an owner's order, which entitles `target` to a copy.
    pub fn note_order(&self, group: GroupId, target: PublicKey) {
        self.memory.lock().orders.insert((group, target));
    }
}

impl Liar {
    /// The host of one of the server's replicas, with its calls and its keys in the adversary's hands.
    pub fn wrap_host(&self, host: Host) -> Host {
        let wrapped = Arc::new(calls::Caller { liar: self.clone(), host: host.clone() });
        Host { net: wrapped.clone(), random: wrapped, ..host }
    }

    /// One of the server's replicas, with its answers in the adversary's hands.
    pub fn wrap_handler(&self, real: Arc<dyn Handler>) -> Arc<dyn Handler> {
        Arc::new(answers::Front { liar: self.clone(), real })
    }

    fn stage(&self) -> &Stage {
        &self.adversary.stage
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.adversary.memory.lock()
    }

    /// Whether to make a move that needs a rare opening, now that there is one.
    fn tries(&self, chosen: Move) -> bool {
        let Stage { plan, dice, .. } = self.stage();
        self.stage().is_lying() && plan.dishonesty.moves.contains(&chosen) && dice.one_in(2)
    }

    /// Now and then one of `choices`, which any message is an opening for.
    fn draws(&self, choices: &[Move]) -> Option<Move> {
        let Stage { plan, dice, .. } = self.stage();
        let is_due = self.stage().is_lying() && dice.one_in(plan.dishonesty.odds);
        is_due.then(|| dice.pick(choices)).filter(|chosen| plan.dishonesty.moves.contains(chosen))
    }

    fn count(&self, made: Move, role: Role) {
        tracing::info!("server {:.6} as {role:?}: {made:?}", self.server);
        self.stage().record.count(&format!("lie: {made:?}"));
        self.stage().record.count(&format!("lies as: {role:?}"));
    }

    /// What this server is to a request that names `tenure`.
    fn role(&self, group: GroupId, tenure: u32) -> Role {
        let Some(chain) = self.memory().chains.get(&group).cloned() else { return Role::Home };
        match chain.tenure(tenure).filter(|named| named.server == self.server) {
            Some(named) if named == chain.current() => Role::Authority,
            Some(_) => Role::FormerAuthority,
            None => Role::Home,
        }
    }
}
