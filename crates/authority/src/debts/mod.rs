//! What a server owes others, so that a group can be found once a former server of it is gone, and
//! no such server keeps its text.
//!
//! Each debt is paid until it is acknowledged, whether or not anyone is online: a call that followed
//! use could show a hidden circle.
//!
//! A log's leader pays those of its groups. They follow from its view, so a new leader starts again.

mod addresses;
mod owed;
mod payment;
mod queues;
mod sifting;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::{SWEEP_PERIOD, Scheduler, backoff};
use guildhall_host::Task;
use guildhall_machine::{TenureId, View};
use guildhall_protocol::Hint;
use guildhall_replica::Shard;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use self::owed::Unannounced;
pub use self::owed::authority_of;
use self::queues::{Payment, Queues, Round};
use crate::Authority;
use crate::peers::Peer;

/// Creditors that one log calls at once.
const CREDITORS_AT_ONCE: usize = 64;
/// Of those, one group's. It may have any number of homes that never answer.
const GROUPS_CREDITORS_AT_ONCE: usize = 48;
/// The operator is told of a home that has failed this often in a row.
const UNREACHED_FAILURES: u32 = 2;
/// No request waits for these calls, so the backoff leaves out its quickest steps.
const STEPS_SKIPPED: u32 = 4;
/// The longest wait between two calls to a server that does not answer, and between two looks
/// for debts that no commit announces.
const PAUSE_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Debt {
    tenure: TenureId,
    kind: Kind,
}

/// Each with its creditor.
type Debts = Vec<(Hint, Debt)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// The tenure, which is here, owes a home in its roster the chain.
    Chain,
    /// This server, as a home, owes the tenure its card.
    Card,
    /// The tenure owes a former server the chain, until that has erased its copy.
    News,
    /// This server owes its card to one that depends on it for the tenure, and perhaps for others.
    Addresses,
}

pub async fn pay(authority: Arc<Authority>, shard: Shard) {
    let mut leads = shard.log.leads();
    loop {
        let is_leading = *leads.borrow_and_update();
        shard.state.unreached_homes.lock().clear();
        let _task = is_leading.then(|| Task::spawn(lead(authority.clone(), shard.clone())));
        if leads.changed().await.is_err() {
            return;
        }
    }
}

/// What `find` finds in all the groups of `shard`, which keeps off the live threads.
fn search(
    shard: &Shard,
    find: impl FnOnce(&View) -> Debts + Send + 'static,
) -> BoxFuture<'_, Debts> {
    let view = shard.view();
    shard.state.host.threads.bulk(move || find(&view)).boxed()
}

async fn lead(authority: Arc<Authority>, shard: Shard) {
    shard.until_confirmed().await;
    let (stir, mut stirred) = mpsc::unbounded_channel();
    *shard.state.untold.lock() = Some(stir);
    let (mut tenures, mut searches, mut siftings) =
        (Vec::new(), FuturesUnordered::new(), FuturesUnordered::new());
    searches.push(search(&shard, |view| {
        let chains = view.groups.values().flat_map(|it| owed::chains(it));
        addresses::to_sources(view).into_iter().chain(chains).collect()
    }));
    let (mut unannounced, mut reminders) = (Unannounced::default(), 0);
    let [mut sweeps, mut reminding] = [SWEEP_PERIOD, PAUSE_MAX].map(|period| {
        let mut ticks = interval_at(Instant::now() + period, period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks
    });
    let (replica, places) =
        (&authority.replica, Scheduler::with_quota(CREDITORS_AT_ONCE, GROUPS_CREDITORS_AT_ONCE));
    unannounced.look(replica, &shard.view().directory);
    let play = async |round: Round<Debt>| {
        let (host, creditor) = (&replica.host, &round.line.creditor);
        if round.failures > 0 {
            let step = round.failures.saturating_add(STEPS_SKIPPED);
            sleep(backoff(step, PAUSE_MAX, host.random.below(u64::MAX))).await;
        }
        let _place = places.take(round.debts[0].tenure, 1).await;
        let link = Peer::new(replica, creditor);
        let payments = join_all(round.debts.iter().map(|it| it.pay(&authority, creditor, &link)));
        let payments = payments.await;
        (round, payments)
    };
    let (mut queues, mut rounds) = (Queues::default(), FuturesUnordered::new());
    let mut told_serial = None;
    loop {
        tenures.sort_unstable();
        tenures.dedup();
        for group in tenures.drain(..).filter_map(|id| shard.view().groups.get(&id).cloned()) {
            owed::chains(&group).for_each(|(creditor, debt)| queues.owe(creditor, debt));
        }
        rounds.extend(std::iter::from_fn(|| queues.begin()).map(&play));
        tokio::select! {
            biased;
            1.. = stirred.recv_many(&mut tenures, usize::MAX) => {}
            Some(debts) = searches.next() => {
                debts.into_iter().for_each(|(creditor, debt)| queues.owe(creditor, debt));
            }
            Some(sifted) = siftings.next() => {
                unannounced.give_back(sifted);
                unannounced.sweep(replica, &mut queues);
            }
            Some((Round { line, debts, .. }, payments)) = rounds.next() => {
                let (creditor, paid) = (line.creditor.clone(), debts.into_iter().zip(payments));
                let paid = paid.map(|(debt, payment)| match payment {
                    // A home can lose its row and get it back during a round.
                    Payment::Settled if debt.is_untold(&shard.view(), &creditor) => {
                        (debt, Payment::Failed)
                    }
                    Payment::Settled => { unannounced.settle(replica, debt, &creditor); (debt, payment) }
                    _ => (debt, payment),
                });
                queues.end(line, paid);
                report(&shard, &queues, creditor);
            }
            _ = sweeps.tick() => {
                let serial = replica.card().value.serial;
                if told_serial.is_some_and(|told| told != serial) {
                    searches.push(search(&shard, addresses::to_sources));
                }
                if told_serial.replace(serial) != Some(serial) {
                    searches.push(search(&shard, addresses::to_dependents));
                }
                unannounced.sweep(replica, &mut queues);
                siftings.extend(unannounced.take_many().map(|it| sifting::sift(&authority, it)));
            }
            _ = reminding.tick() => {
                searches.push(search(&shard, move |view| owed::reminders(view, reminders)));
                reminders += 1;
                unannounced.look(replica, &shard.view().directory);
            }
        }
    }
}

/// Lists `hint` for the operator while it fails, unless its home has answered at other addresses.
fn report(shard: &Shard, queues: &Queues<Debt>, hint: Hint) {
    let view = shard.view();
    let overdue = queues.overdue(&hint, UNREACHED_FAILURES).filter(|it| it.kind == Kind::Chain);
    let mut groups = overdue.filter_map(|debt| view.groups.get(&debt.tenure));
    if groups.all(|group| group.homes.is_told(&hint.server)) {
        shard.state.unreached_homes.lock().remove(&hint);
    } else if shard.state.unreached_homes.lock().insert(hint.clone()) {
        tracing::warn!(server = %hint.server, addresses = ?hint.addresses, "cannot tell a home of a handoff");
    }
}
