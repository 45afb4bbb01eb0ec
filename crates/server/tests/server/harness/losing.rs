//! A declared loss in one step.

use guildhall_protocol::{ChainPart, CopyChoice, LossOrder, Reopen, Request, Signed};

use super::Scene;

impl Scene {
    /// Has a loss take all that `meanwhile` does.
    pub async fn losing<T>(&self, meanwhile: impl Future<Output = T>) -> T {
        self.first.settle().await;
        let backup = vec![self.first.back_up().remove(2); 3];
        let outcome = meanwhile.await;
        self.first.restore(&backup).await;
        self.first.server(1).reopen(true).await.unwrap();
        outcome
    }
}

/// An order to go on from a copy, by a key that needs no phrase.
pub fn reopening(chain: ChainPart, order: Signed<LossOrder>, choice: CopyChoice) -> Request {
    Request::Reopen(Reopen { chain, order, cosignature: None, choice, risks_fork: false, clock: 0 })
}
