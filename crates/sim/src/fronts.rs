//! The fronts of honest servers, and what goes wrong with them.

use std::sync::Arc;

use guildhall_protocol::Hint;
use guildhall_server::{Front, FrontConfig};
use guildhall_testhost::Node;
use parking_lot::Mutex;

use crate::operator::Operator;
use crate::{Cast, Stage, wire};

/// One front's machine.
pub struct FrontHost {
    operator: Arc<Operator>,
    number: usize,
    node: Node,
    running: Mutex<Option<Arc<Front>>>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Drain,
    Pause,
    CutFromOne,
    CutFromAll,
}

impl FrontHost {
    pub fn all(stage: &Stage, operators: &[Arc<Operator>]) -> Vec<Self> {
        let host = |operator: &Arc<Operator>, number| Self {
            node: stage.world.node(&format!("{}-front{number}:1", operator.name)),
            operator: operator.clone(),
            number,
            running: Mutex::default(),
        };
        let honest = operators.iter().filter(|operator| operator.liar.is_none());
        honest.flat_map(|it| (0..stage.plan.fronts).map(move |number| host(it, number))).collect()
    }

    /// Has it run. One that does is not restarted for a change of replicas, and has to follow them.
    pub fn mend(&self, stage: &Arc<Stage>) {
        let (hint, address) = (self.operator.hint(), self.node.address().to_owned());
        self.node.resume();
        if self.running.lock().is_none() {
            self.kill();
            let host = wire::tap(stage, &address, self.node.start(Some(hint.server.0)), None);
            let replicas = hint.addresses.clone();
            let config = FrontConfig { hint, replicas, front: self.number, address };
            let front = Front::start(host, config);
            self.node.serve(front.clone());
            *self.running.lock() = Some(front);
        }
    }

    pub fn kill(&self) {
        self.node.kill();
        // It can reach nothing any more. This only ends its tasks.
        if let Some(front) = self.running.lock().take() {
            tokio::spawn(async move { front.shutdown().await });
        }
    }

    async fn strike(&self, stage: &Stage, fault: Fault) {
        let (own, replicas) = (self.node.address(), self.operator.hint().addresses);
        tracing::info!("{fault:?} at {own}");
        stage.record.count(&format!("front: {fault:?}"));
        match fault {
            Fault::Kill => self.kill(),
            Fault::Drain => {
                let Some(front) = self.running.lock().take() else { return };
                front.shutdown().await;
                self.node.kill();
            }
            Fault::Pause => self.node.pause(),
            Fault::CutFromOne => stage.world.cut(own, &stage.dice.pick(&replicas)),
            Fault::CutFromAll => replicas.iter().for_each(|replica| stage.world.cut(own, replica)),
        }
    }
}

impl Cast {
    /// Where the users of `home` call it: only at its fronts, if it has any.
    pub fn hint_for_users(&self, home: &Arc<Operator>) -> Hint {
        let fronts = self.fronts.iter().filter(|front| Arc::ptr_eq(&front.operator, home));
        let addresses = Vec::from_iter(fronts.map(|front| front.node.address().to_owned()));
        if addresses.is_empty() { home.hint() } else { Hint { addresses, ..home.hint() } }
    }

    /// Now and then, brings a fault about at one front.
    pub async fn trouble_a_front(&self) {
        use Fault::*;
        let dice = &self.stage.dice;
        if !self.fronts.is_empty() && dice.one_in(2) {
            let fault = dice.pick(&[Kill, Drain, Pause, CutFromOne, CutFromAll]);
            self.fronts[dice.index(self.fronts.len())].strike(&self.stage, fault).await;
        }
    }
}
