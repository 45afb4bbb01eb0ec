use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::future::join_all;

use super::*;

/// K2553. Three times as many return as a link of 2 MB/s carries.
#[test]
fn a_full_link_sends_returns_on_before_their_snapshots_are_fetched() {
    guildhall_testhost::run(async {
        let (egress, free_at) = (Arc::new(Egress::default()), Arc::new(Mutex::new(Instant::now())));
        tokio::spawn(egress.clone().run());
        let link = free_at.clone();
        let probe = Probe::new(move |slack| {
            let due = sleep(slack);
            let is_prompt = *link.lock() < due.deadline();
            Some(due.map(move |()| Some(is_prompt)).boxed())
        });
        let rank = Rank { group: GroupId::ZERO, class: Some(RETURNS), is_return: true };
        let (snapshot, fetched) = (Bytes::from(vec![0xff; 10_000]), Arc::new(AtomicU32::new(0)));
        let come_back = async |number: u32| {
            sleep(Duration::from_secs(1) * number / 600).await;
            let (snapshot, fetched) = (snapshot.clone(), fetched.clone());
            let fetch = async move { (fetched.fetch_add(1, Relaxed), snapshot).1 };
            let mut frames =
                egress.clone().pace(stream::once(fetch).boxed(), (rank, probe.clone()), || true);
            while let Some(frame) = frames.next().await {
                let (mut free_at, now) = (free_at.lock(), Instant::now());
                if *free_at < now + Duration::from_millis(100) {
                    *free_at = now.max(*free_at) + Duration::from_micros(frame.len() as u64 / 2);
                }
                if Frame::status(&frame) == Some(Status::Congested) {
                    return 0;
                }
            }
            1
        };
        let served: u32 = join_all((0..18_000).map(come_back)).await.into_iter().sum();
        let (sent_on, wasted) = (18_000 - served, fetched.load(Relaxed) - served);
        assert!(served > 4500 && sent_on > 9000 && wasted < sent_on / 2, "{served}, {wasted}");
    });
}
