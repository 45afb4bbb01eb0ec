//! A replica knows its own batches from its peers'.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::Random;
use guildhall_testhost::run;

use crate::cluster::Cluster;

struct Constant;

impl Random for Constant {
    fn fill(&self, bytes: &mut [u8]) {
        bytes.fill(7);
    }
}

#[test]
fn replicas_that_draw_the_same_numbers_keep_one_log() {
    run(async {
        let cluster = Cluster::new(1, 3, 0);
        *cluster.random.lock() = Some(Arc::new(Constant));
        cluster.start_all().await;
        cluster.leader().await;
        join_all(cluster.replicas().map(|replica| cluster.write(replica, 10))).await;
        cluster.check().await;
    });
}
