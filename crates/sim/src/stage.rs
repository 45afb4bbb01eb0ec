//! What every part of a run shares.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall_host::{Call, ServerKey};
use guildhall_testhost::World;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::blame::Suspects;
use crate::dice::{Dice, ms};
use crate::plan::Plan;
use crate::record::Record;
use crate::sockets::Sockets;

type Hold = Box<dyn Fn(&Call) -> bool + Send + Sync>;

pub struct Stage {
    pub dice: Dice,
    pub plan: Plan,
    pub world: World,
    pub record: Record,
    pub suspects: Mutex<Suspects>,
    /// How many requests each server has been sent, by anyone but its own replicas.
    pub requests: Mutex<BTreeMap<ServerKey, u64>>,
    pub sockets: Mutex<Sockets>,
    stormy: AtomicBool,
    lying: watch::Sender<bool>,
    hold: watch::Sender<Hold>,
}

impl Stage {
    pub fn new(dice: Dice, plan: Plan) -> Arc<Self> {
        tracing::info!("{plan:?}");
        let world = World::new(dice.within(0..u64::MAX));
        world.set_delay(ms(0), plan.delay_max);
        let hold = watch::Sender::<Hold>::new(Box::new(|_| false));
        Arc::new(Self {
            dice,
            plan,
            world,
            record: Record::new(),
            suspects: Mutex::default(),
            requests: Mutex::default(),
            sockets: Mutex::default(),
            stormy: false.into(),
            lying: watch::Sender::new(false),
            hold,
        })
    }

    /// The true time.
    pub fn time(&self) -> guildhall_protocol::Time {
        (guildhall_testhost::START_UNIX_SECONDS + self.record.elapsed().as_secs()) as u32
    }

    /// Whether faults are striking and users are acting.
    pub fn is_stormy(&self) -> bool {
        self.stormy.load(Ordering::Relaxed)
    }

    pub fn set_stormy(&self, stormy: bool) {
        self.stormy.store(stormy, Ordering::Relaxed);
    }

    /// Whether dishonest servers are lying. Before and after, they only watch.
    pub fn is_lying(&self) -> bool {
        *self.lying.borrow()
    }

    pub fn set_lying(&self, lying: bool) {
        self.lying.send_replace(lying);
    }

    pub async fn until_lies_end(&self) {
        let _ = self.lying.subscribe().wait_for(|lying| !lying).await;
    }

    /// Keeps the calls that `hold` picks from leaving, until another hold replaces it.
    #[cfg(test)]
    pub fn hold(&self, hold: impl Fn(&Call) -> bool + Send + Sync + 'static) {
        drop(self.hold.send_replace(Box::new(hold)));
    }

    pub async fn until_free(&self, call: &Call) {
        let _ = self.hold.subscribe().wait_for(|holds| !holds(call)).await;
    }
}
