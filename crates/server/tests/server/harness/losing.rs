//! A declared loss in one step.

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
